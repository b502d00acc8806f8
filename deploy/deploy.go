// Package deploy has the files for other programs that "hopscotchd join" and "hopscotchd monitor" install.
// It trusts its caller with what it fills in.
package deploy

import (
	_ "embed"
	"strings"
)

var (
	//go:embed nginx.conf
	gateway string
	//go:embed nginx-lifeline.conf
	lifeline string

	// Alerts are rules for Prometheus.
	//
	//go:embed alerts.yml
	Alerts []byte
	// Dashboard is for Grafana.
	//
	//go:embed dashboard.json
	Dashboard []byte
)

// Nginx returns the site that serves a gateway or a lifeline under the given names, and where the role must listen for it.
func Nginx(role string, names []string) (site, listen string) {
	if site, listen = gateway, "127.0.0.1:8080"; role == "lifeline" {
		site, listen = lifeline, "127.0.0.1:8081"
	}
	return strings.ReplaceAll(site, role+".example.org", strings.Join(names, " ")), listen
}
