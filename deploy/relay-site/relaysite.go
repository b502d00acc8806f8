// Package relaysite has the lines that put a relay behind a volunteer's own web
// server, for the relay to print. It trusts its caller with what it fills in.
package relaysite

import (
	_ "embed"
	"strings"
)

var (
	//go:embed nginx.conf
	nginx string
	//go:embed Caddyfile
	caddy string
)

// Lines returns what to add to nginx and to Caddy, for a relay that listens at addr.
func Lines(path, addr string) string {
	return strings.NewReplacer("/SECRET-PATH", path, "127.0.0.1:8471", addr).Replace(nginx + "\n" + caddy)
}
