package capture

import (
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func allRoutes() ([]netlink.Route, error) {
	return netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
}

// findLines returns, in order, the indices of the interfaces that lead to the internet.
func findLines() ([]int, error) {
	routes, err := allRoutes()
	return linesOf(routes), err
}

func linesOf(routes []netlink.Route) (lines []int) {
	for _, route := range routes {
		if leadsOut(route) {
			lines = append(lines, linksOf(route)...)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func linksOf(route netlink.Route) (links []int) {
	if route.LinkIndex != 0 {
		links = append(links, route.LinkIndex)
	}
	for _, hop := range route.MultiPath {
		links = append(links, hop.LinkIndex)
	}
	return links
}

// leadsOut reports whether a route is for public addresses, and is wider than any network of guests.
func leadsOut(route netlink.Route) bool {
	if route.Type != unix.RTN_UNICAST || route.Table == routeTable {
		return false
	}
	to, err := netip.ParsePrefix(route.Dst.String())
	return err == nil && !isPrivate(to) && !to.Addr().IsMulticast() && to.Bits() <= 8
}

// waysOut returns the interfaces by which a frame can leave the machine: lines, the ports of those that are bridges, and all hardware.
func waysOut(lines []int) ([]netlink.Link, error) {
	links, err := netlink.LinkList()
	return slices.DeleteFunc(links, func(link netlink.Link) bool {
		a := link.Attrs()
		return a.Flags&net.FlagLoopback != 0 || a.Name == Interface ||
			link.Type() != "device" && !slices.Contains(lines, a.Index) && !slices.Contains(lines, a.MasterIndex)
	}), err
}
