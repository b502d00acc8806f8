package progress

import (
	"fmt"
	"net"
)

// BrowserCommand returns the command that starts a browser which has no way out but the proxy. With only a proxy
// set, a page can send datagrams past it, and have names looked up. A profile that is already open would ignore the flags.
func BrowserCommand(system, proxy string) string {
	ip, port, _ := net.SplitHostPort(proxy)
	if net.ParseIP(ip).IsUnspecified() {
		ip = "127.0.0.1"
	}
	program, profile := "chromium", "$HOME/hopscotch-browser"
	switch system {
	case "darwin":
		program = `open -na "Google Chrome" --args`
	case "windows":
		program, profile = "cmd /c start msedge", `%LOCALAPPDATA%\hopscotch-browser`
	}
	return fmt.Sprintf(`%s --proxy-server="http://%s" --webrtc-ip-handling-policy=disable_non_proxied_udp --host-resolver-rules="MAP * ^NOTFOUND, EXCLUDE %s" --user-data-dir="%s"`,
		program, net.JoinHostPort(ip, port), ip, profile)
}
