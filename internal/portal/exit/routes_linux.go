package exit

import (
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// isRoutedLocally asks the kernel, which can answer at whole blocks of addresses that no interface lists.
func isRoutedLocally(ip netip.Addr) (bool, error) {
	routes, err := netlink.RouteGet(ip.AsSlice())
	if len(routes) == 0 {
		return false, err
	}
	kind := routes[0].Type
	return kind == unix.RTN_LOCAL || kind == unix.RTN_BROADCAST || kind == unix.RTN_ANYCAST, err
}
