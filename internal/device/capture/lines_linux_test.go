package capture

import (
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestARouteToGuestsMakesNoLine(t *testing.T) {
	for to, want := range map[string]bool{
		"0.0.0.0/0": true, "128.0.0.0/1": true, "11.0.0.0/8": true, "::/0": true, "2000::/3": true,
		"224.0.0.0/4": false, "ff00::/8": false, "100.64.5.0/24": false, "10.0.0.0/8": false, "2001:db8:1::/64": false, "fd00::/8": false,
	} {
		if leadsOut(netlink.Route{Type: unix.RTN_UNICAST, Dst: ipNet(netip.MustParsePrefix(to)), Gw: net.IPv4(172, 17, 0, 2)}) != want {
			t.Errorf("a route to %s leads out: %v", to, !want)
		}
	}
}
