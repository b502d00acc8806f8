package capture

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/device"
)

const (
	routeTable = 26735
	// Rules are known for this package's by their protocol. They come before those of most other programs.
	ruleProtocol                             = 104
	firstRule, localRule, openRule, lastRule = 70, 71, 72, 74
)

var addresses = []netip.Prefix{netip.MustParsePrefix(device.IPv4 + "/32"), netip.MustParsePrefix(device.IPv6 + "/128")}

// addRoutes changes no route of the machine's. Its own are in a table that empties when the interface goes.
// It returns how many routes and rules it has made.
func addRoutes(local []netip.Prefix) (made int, _ error) {
	link, err := netlink.LinkByName(Interface)
	if err != nil {
		return 0, err
	}
	// Answers come through the interface for the machine's other addresses too.
	os.WriteFile("/proc/sys/net/ipv4/conf/"+Interface+"/rp_filter", []byte("2"), 0)
	if err := errors.Join(netlink.LinkSetUp(link), removeRules()); err != nil {
		return 0, err
	}
	for _, own := range addresses {
		err := netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(own), Flags: unix.IFA_F_NODAD})
		if err != nil && own.Addr().Is6() {
			break // The machine has turned IPv6 off. The firewall covers it anyway.
		}
		everywhere := ipNet(netip.PrefixFrom(own.Addr(), 0))
		err = errors.Join(err, netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: everywhere, Table: routeTable}))
		rules := rulesFor(own, local)
		for _, rule := range rules {
			err = errors.Join(err, netlink.RuleAdd(rule))
		}
		if err != nil {
			return 0, err
		}
		made += 1 + len(rules)
	}
	return made, nil
}

// countRoutes counts the routes and rules that addRoutes has made, and that are still there.
func countRoutes() (int, error) {
	rules, err := ownRules()
	routes, routesErr := netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: routeTable}, netlink.RT_FILTER_TABLE)
	return len(rules) + len(routes), errors.Join(err, routesErr)
}

// rulesFor returns those of one family. A socket that has no address yet gets the interface's, and so outlives a change
// of network. One that has another is led there by its packets' mark. A plainer rule for all that is not protected
// would also answer the kernel's question of where a packet should have come from, and a strict one would drop the relay's.
func rulesFor(own netip.Prefix, local []netip.Prefix) (rules []*netlink.Rule) {
	add := func(priority, table, skipTo int) *netlink.Rule {
		r := netlink.NewRule()
		r.Family, r.Protocol, r.Priority, r.Table, r.Goto = netlink.FAMILY_V4, ruleProtocol, priority, table, skipTo
		if own.Addr().Is6() {
			r.Family = netlink.FAMILY_V6
		}
		rules = append(rules, r)
		return r
	}
	take := func(priority int) *netlink.Rule { return add(priority, routeTable, -1) }
	leave := func(priority int) *netlink.Rule { return add(priority, 0, lastRule) }
	add(lastRule, 0, -1).Type = unix.FR_ACT_NOP
	leave(firstRule).Mark = protected
	take(firstRule).Mark = captured
	for i, network := range local {
		if network.Addr().Is4() == own.Addr().Is4() && !slices.Contains(local[:i], network) {
			leave(localRule).Dst = ipNet(network)
		}
	}
	take(openRule).Src = ipNet(own)
	if own.Addr().Is4() {
		take(openRule).Src = ipNet(netip.MustParsePrefix("0.0.0.0/32"))
	} else { // Here no prefix matches a source that is still open.
		leave(openRule).Src = ipNet(netip.MustParsePrefix("::/1"))
		leave(openRule).Src = ipNet(netip.MustParsePrefix("8000::/1"))
		take(openRule + 1)
	}
	return rules
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Masked().Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

func ownRules() ([]netlink.Rule, error) {
	rules, err := netlink.RuleList(netlink.FAMILY_ALL)
	return slices.DeleteFunc(rules, func(r netlink.Rule) bool { return r.Protocol != ruleProtocol }), err
}

func removeRules() error {
	rules, err := ownRules()
	for _, listed := range rules {
		r := netlink.NewRule()
		r.Family, r.Priority, r.Protocol = listed.Family, listed.Priority, ruleProtocol
		err = errors.Join(err, netlink.RuleDel(r))
	}
	return err
}
