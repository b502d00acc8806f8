package capture

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/proxy"
)

var (
	firewall    = &nftables.Table{Family: nftables.TableFamilyINet, Name: "hopscotch"}
	arpFirewall = &nftables.Table{Family: nftables.TableFamilyARP, Name: "hopscotch"}
	// The firewall refuses datagrams to probe, which is on this machine, so that anyone can tell that it stands.
	probe = netip.MustParseAddrPort("127.104.111.112:9")

	accept, drop     = verdict(expr.VerdictAccept), verdict(expr.VerdictDrop)
	tcp, udp         = meta(expr.MetaKeyL4PROTO, unix.IPPROTO_TCP), meta(expr.MetaKeyL4PROTO, unix.IPPROTO_UDP)
	fromTUN, toTUN   = named(expr.MetaKeyIIFNAME, Interface), named(expr.MetaKeyOIFNAME, Interface)
	fromSelf, toSelf = named(expr.MetaKeyIIFNAME, "lo"), named(expr.MetaKeyOIFNAME, "lo")
)

// These priorities are before and after those of other firewalls' chains, and of NAT.
const earliest, mangle, destinationNAT, filter, sourceNAT, latest = -350, -150, -100, 0, 100, 1000

// A change is one transaction.
type change struct{ *nftables.Conn }

// withoutFirewall begins one that removes the tables, if they are there.
func withoutFirewall() change {
	conn, _ := nftables.New(nftables.WithSockOptions(makeRoom)) // It opens nothing yet.
	conn.DelTable(conn.AddTable(firewall))
	conn.DelTable(conn.AddTable(arpFirewall))
	return change{conn}
}

// makeRoom lets a transaction, which is one message, hold the longest list.
func makeRoom[Socket interface {
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
}](s Socket) error {
	return errors.Join(s.SetReadBuffer(128<<20), s.SetWriteBuffer(128<<20))
}

func removeFirewall() error { return withoutFirewall().Flush() }

// firewallStands needs no privilege.
func firewallStands() bool {
	if rules, err := new(nftables.Conn).GetRules(firewall, &nftables.Chain{Name: "leaving"}); err == nil {
		return len(rules) > 0
	}
	// Another firewall may refuse the probe too, but would not spare the address beside it.
	return isRefused(probe) && !isRefused(netip.AddrPortFrom(probe.Addr().Next(), probe.Port()))
}

func isRefused(to netip.AddrPort) bool {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = conn.Write([]byte{0})
	return errors.Is(err, unix.EPERM)
}

// raiseFirewall replaces the tables in one step. "nft list ruleset" shows them.
func (p *plan) raiseFirewall() error {
	c := withoutFirewall()
	c.AddTable(firewall)
	c.AddTable(arpFirewall)
	if err := c.list(p.listed); err != nil {
		return err
	}
	c.markOwn(p)
	c.divertQueries(p)
	c.markForwarded()
	c.filterArriving(p)
	c.filterLeaving(p)
	return c.Flush()
}

func (c change) chain(chain *nftables.Chain, rules ...match) {
	c.AddChain(chain)
	for _, rule := range rules {
		c.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: rule})
	}
}

func hook(name string, kind nftables.ChainType, at *nftables.ChainHook, priority nftables.ChainPriority) *nftables.Chain {
	return &nftables.Chain{Table: firewall, Name: name, Type: kind, Hooknum: at, Priority: &priority}
}

// Each of these accepts one kind of traffic that may cross the line. toListed also marks it as protected.
var toListed, fromListed, neighbours = jump("to_listed"), jump("from_listed"), jump("neighbours")

// discoveryKinds are the types of ICMPv6 by which neighbours and routers are found.
var discoveryKinds = []byte{130, 131, 132, 133, 134, 135, 136, 143}

func (c change) list(networks []netip.Prefix) error {
	var out, in, discovery []match
	for _, port := range proxy.DNSPorts {
		query := all(transport(2, byte(port>>8), byte(port)), verdict(expr.VerdictReturn))
		out = append(out, all(tcp, query), all(udp, query))
	}
	for _, f := range []*family{ipv4, ipv6} {
		set := &nftables.Set{Table: firewall, Name: "listed_" + f.key.Name, KeyType: f.key, Interval: true}
		err := c.AddSet(set, nil)
		for edges := range slices.Chunk(f.intervals(networks), 1000) { // An attribute holds 64 KiB.
			err = errors.Join(err, c.SetAddElements(set, edges))
		}
		if err != nil {
			return err
		}
		listed := &expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID}
		out = append(out, all(f.address(f.destination, listed), setMark(protected), accept))
		in = append(in, all(f.address(f.source, listed), accept))
	}
	for _, kind := range discoveryKinds {
		discovery = append(discovery, all(meta(expr.MetaKeyL4PROTO, unix.IPPROTO_ICMPV6), transport(0, kind), accept))
	}
	c.chain(&nftables.Chain{Table: firewall, Name: "to_listed"}, out...)
	c.chain(&nftables.Chain{Table: firewall, Name: "from_listed"}, in...)
	c.chain(&nftables.Chain{Table: firewall, Name: "neighbours"}, discovery...)
	return nil
}

// dhcp returns rules for a client's messages and a server's. Only a privileged program can have these ports.
func dhcp(then match) []match {
	return []match{
		all(ipv4.only(), udp, ports(68, 67), then), all(ipv4.only(), udp, ports(67, 68), then),
		all(ipv6.only(), udp, ports(546, 547), then), all(ipv6.only(), udp, ports(547, 546), then),
	}
}

// markOwn decides where the machine's own packets go.
func (c change) markOwn(p *plan) {
	c.chain(hook("own", nftables.ChainTypeRoute, nftables.ChainHookOutput, mangle), slices.Concat(
		[]match{all(udp, to(single(probe.Addr())), drop), all(toSelf, accept), all(marked(protected), accept), neighbours},
		dhcp(all(setMark(protected), accept)), p.linkLocalQueries(accept),
		[]match{setMark(captured), all(from(p.own4), accept), all(from(p.own6), accept), toListed},
	)...)
}

// markForwarded decides where the packets of containers and guests go. Another firewall may ask the routes whether a
// packet came the right way. So until that has had its turn, each has a mark that leads back to where it came from.
func (c change) markForwarded() {
	c.chain(hook("came", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, earliest),
		all(fromSelf, accept), all(fromTUN, setMark(captured), accept), setMark(arrived))

	notForAnother := match{
		&expr.Fib{Register: 1, FlagDADDR: true, ResultADDRTYPE: true},
		&expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: native(unix.RTN_LOCAL), ToData: native(unix.RTN_MULTICAST)},
	}
	rules := []match{all(fromSelf, accept), all(fromTUN, accept), all(notForAnother, accept), all(direction(reply), accept)}
	for _, network := range private { // The client must not dial these for a stranger.
		rules = append(rules, all(to(network), toListed))
	}
	c.chain(hook("forwarded", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, mangle), append(rules, setMark(toCapture))...)

	c.chain(hook("goes", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, latest),
		all(fromTUN, setMark(0)), all(marked(toCapture), setMark(captured)), all(marked(arrived), setMark(protected)))
}

// filterArriving drops what nobody may answer. Whoever sends to the machine's address, and is answered from a portal's, can link the two.
func (c change) filterArriving(p *plan) {
	c.chain(hook("forged", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, earliest),
		all(fromSelf, accept), all(fromTUN, accept), all(to(p.own4), drop), all(to(p.own6), drop))

	ofClient := match{&expr.Ct{Key: expr.CtKeyMARK, Register: 1}, equals(native(protected))}
	// A connection from before the firewall was raised has no mark until the client next sends. Nor has one that a household's device begins.
	forClient := match{&expr.Socket{Key: expr.SocketKeyMark, Register: 1}, equals(native(protected))}
	c.chain(hook("arriving", nftables.ChainTypeFilter, nftables.ChainHookInput, filter), slices.Concat(
		[]match{all(fromSelf, accept), all(fromTUN, accept), all(ofClient, accept), all(tcp, forClient, accept), all(udp, forClient, accept), fromListed, neighbours},
		dhcp(accept), []match{drop},
	)...)

	known := []match{all(fromTUN, accept), fromListed} // A neighbour on a line is no guest, and must not use the tunnel.
	for guests := range p.guests() {
		known = append(known, all(meta(expr.MetaKeyIIF, native(uint32(guests.link))...), from(guests.network), accept))
	}
	c.chain(hook("strangers", nftables.ChainTypeFilter, nftables.ChainHookForward, filter), append(known, drop)...)
	c.chain(hook("passing_from", nftables.ChainTypeFilter, nftables.ChainHookForward, filter),
		all(fromTUN, accept), all(toTUN, marked(captured), accept), fromListed, drop)
	c.chain(hook("passing_to", nftables.ChainTypeFilter, nftables.ChainHookForward, filter),
		all(fromTUN, accept), all(toTUN, accept), toListed, drop)
}

// filterLeaving comes after routing, since only then is it settled where a packet leaves.
func (c change) filterLeaving(p *plan) {
	remember := match{&expr.Immediate{Register: 1, Data: native(protected)}, &expr.Ct{Key: expr.CtKeyMARK, SourceRegister: true, Register: 1}}
	c.chain(hook("leaving", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, filter),
		all(toTUN, accept), all(toSelf, accept), all(fromTUN, setMark(protected), accept), // A guest may be behind a seal.
		all(marked(protected), remember), all(marked(protected), accept), neighbours, drop)

	// A DHCP client that has chosen no address was given the TUN's before its packet was marked.
	c.chain(hook("renewing", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, sourceNAT),
		all(toTUN, accept), all(toSelf, accept),
		all(from(p.own4), udp, ports(68, 67), match{&expr.Masq{}}), all(from(p.own6), udp, ports(546, 547), match{&expr.Masq{}}))
	c.chain(hook("telltale", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, latest),
		all(toTUN, accept), all(toSelf, accept), all(from(p.own4), drop), all(from(p.own6), drop))

	// Linux answers ARP on every interface for the addresses of all.
	const arpOutput, arpSender = 1, 14
	arp := hook("telltale", nftables.ChainTypeFilter, nftables.ChainHookRef(arpOutput), filter)
	arp.Table = arpFirewall
	c.chain(arp, all(match{&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: arpSender, Len: 4}, equals(p.own4.Addr().AsSlice())}, drop))
}
