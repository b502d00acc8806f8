package capture

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/proxy"
)

const (
	routeTable = 26735
	// Rules are known for this package's by their protocol. They come before those of most other programs.
	ruleProtocol                                                 = 104
	markRule, dnsRule, localRule, takeRule, refuseRule, lastRule = 70, 71, 72, 73, 74, 75
)

var (
	linkLocal = netip.MustParsePrefix("fe80::/10")
	// A listed network within these is left to the kernel. To any other, the client makes a program's connections.
	private = []netip.Prefix{
		netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"),
		netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("fc00::/7"), linkLocal,
	}
)

func isPrivate(network netip.Prefix) bool {
	return slices.ContainsFunc(private, func(p netip.Prefix) bool { return p.Overlaps(network) && p.Bits() <= network.Bits() })
}

// deadEnd is what the table still has for IPv4 when the interface has gone.
func deadEnd() *netlink.Route {
	return &netlink.Route{Table: routeTable, Type: unix.RTN_UNREACHABLE, Dst: ipNet(netip.MustParsePrefix("0.0.0.0/0")), Priority: 1 << 16}
}

func addDeadEnd() error { return netlink.RouteReplace(deadEnd()) }

// addresses returns those that the interface can have now. IPv6 can be switched off and on.
func (p *plan) addresses() []netip.Prefix {
	if off, _ := os.ReadFile("/proc/sys/net/ipv6/conf/" + Interface + "/disable_ipv6"); string(off) != "0\n" {
		return []netip.Prefix{p.own4}
	}
	return []netip.Prefix{p.own4, p.own6}
}

// addRoutes changes no route of the machine's. Its own are in a table apart.
func (p *plan) addRoutes() error {
	link, err := netlink.LinkByName(Interface)
	if err != nil {
		return err
	}
	// Answers come through the interface for the machine's other addresses too.
	os.WriteFile("/proc/sys/net/ipv4/conf/"+Interface+"/rp_filter", []byte("2"), 0)
	err = errors.Join(netlink.LinkSetUp(link), addDeadEnd())
	for _, own := range p.addresses() {
		err = errors.Join(err,
			netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(own), Flags: unix.IFA_F_NODAD}),
			netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: ipNet(netip.PrefixFrom(own.Addr(), 0)), Table: routeTable}))
	}
	return err
}

func ownRoutes() ([]netlink.Route, error) {
	return netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Table: routeTable}, netlink.RT_FILTER_TABLE)
}

// rulesFor returns those of one family, in an order in which they can be added without taking the client's own packets.
func rulesFor(own netip.Prefix, listed []netip.Prefix) (rules []*netlink.Rule) {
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
	// For IPv4 the kernel asks these rules where a packet should have come from, as if root were answering it with no mark.
	// A rule for everything would have it drop the relay's. So a socket of root's that has chosen its address is left to the firewall and the seals.
	takePrograms := func(priority int, ports *netlink.RulePortRange) {
		r := take(priority)
		if r.Dport = ports; own.Addr().Is6() {
			return
		}
		r.Src = ipNet(single(netip.IPv4Unspecified()))
		if last := lastUser(); last > 0 {
			r = take(priority)
			r.Dport, r.UIDRange = ports, netlink.NewRuleUIDRange(1, last)
		}
	}
	add(lastRule, 0, -1).Type = unix.FR_ACT_NOP
	past := leave(markRule)
	past.Mark, past.Mask = protected, new(^uint32(arrived^toCapture))
	take(markRule).Mark = captured
	leave(markRule).IifName = Interface
	for _, port := range proxy.DNSPorts {
		takePrograms(dnsRule, netlink.NewRulePortRange(port, port))
	}
	for _, network := range slices.Compact(slices.SortedFunc(slices.Values(append(slices.Clip(listed), linkLocal)), netip.Prefix.Compare)) {
		if familyOf(network) == familyOf(own) && isPrivate(network) {
			leave(localRule).Dst = ipNet(network)
		}
	}
	if takePrograms(takeRule, nil); own.Addr().Is6() {
		add(refuseRule, 0, -1).Type = unix.FR_ACT_UNREACHABLE
		return rules
	}
	take(takeRule).Src = ipNet(own)
	forwarded := take(takeRule)
	forwarded.IifName, forwarded.Invert = "lo", true
	return rules
}

// lastUser returns the highest ID that a rule may name, which is lower in a container.
func lastUser() (last uint32) {
	text, err := os.ReadFile("/proc/self/uid_map")
	if err != nil { // The kernel has no such containers.
		return 1<<32 - 2
	}
	for line := range strings.Lines(string(text)) {
		var first, outside, count uint32
		if _, err := fmt.Sscan(line, &first, &outside, &count); err == nil {
			last = max(last, first+count-1)
		}
	}
	return last
}

func single(ip netip.Addr) netip.Prefix { return netip.PrefixFrom(ip, ip.BitLen()) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Masked().Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

func ownRules() ([]netlink.Rule, error) {
	rules, err := netlink.RuleList(netlink.FAMILY_ALL)
	return slices.DeleteFunc(rules, func(r netlink.Rule) bool { return r.Protocol != ruleProtocol }), err
}

// replaceRules relies on the firewall meanwhile.
func (p *plan) replaceRules() error {
	err := removeRules()
	for _, rule := range p.rules {
		err = errors.Join(err, netlink.RuleAdd(rule))
	}
	return err
}

// removeRules leaves those that spare the client's packets until the others have gone.
func removeRules() error {
	rules, err := ownRules()
	for _, priority := range []int{refuseRule, takeRule, localRule, dnsRule, markRule, lastRule} {
		for _, listed := range rules {
			if listed.Priority == priority {
				r := netlink.NewRule()
				r.Family, r.Priority, r.Protocol = listed.Family, priority, ruleProtocol
				err = errors.Join(err, netlink.RuleDel(r))
			}
		}
	}
	return err
}
