package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/publicsuffix"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// Direct lists the destinations that are reached without the tunnel. Its zero value lists none.
//
// A name is compared only with the domains, and an address only with the networks. To
// compare a name with a network it would have to be resolved here, where the censor can see.
type Direct struct {
	domains  []string // each begins with a dot
	networks []netip.Prefix
}

// DNSPorts are those of plain DNS, and of DNS over TLS or QUIC. They are never reached
// directly, since a network that a person lists may well have their provider's name server.
var DNSPorts = []uint16{53, 853}

var (
	comment = regexp.MustCompile(`#[^\r\n]*`)
	// The last label has a letter, so that a mistyped address is not taken for a domain.
	domain = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9-]*[a-z]([a-z0-9-]*[a-z0-9])?$`)
)

// Add lists domains, addresses and networks, which are separated by commas or white
// space. A # begins a comment. A domain includes all names below it.
//
// A piece of an entry lists far more than the whole did. So invisible marks
// separate nothing, and what looks like a piece is refused.
func (d *Direct) Add(list string) error {
	list = comment.ReplaceAllString(record.Visible(list), "")
	for entry := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		if err := d.add(entry); err != nil {
			return fmt.Errorf("%+q %w", entry, err)
		}
	}
	return nil
}

func (d *Direct) add(entry string) error {
	if network, err := netip.ParsePrefix(entry); err == nil {
		return d.addNetwork(network)
	}
	if ip, err := netip.ParseAddr(entry); err == nil {
		return d.addNetwork(netip.PrefixFrom(ip, ip.BitLen()))
	}
	name, starred := strings.CutPrefix(strings.ToLower(entry), "*.")
	if name = strings.Trim(name, "."); !domain.MatchString(name) {
		return errors.New("is not a domain, such as bank.example (in ASCII), or a network, such as 192.168.0.0/16")
	}
	if suffix, _ := publicsuffix.PublicSuffix(name); suffix == name && !starred && name != "localhost" {
		return fmt.Errorf("would list everyone's sites that end in .%s: look for a space or a line break inside an entry, or write *.%[1]s if you mean that", name)
	}
	d.domains = append(d.domains, "."+name)
	return nil
}

func (d *Direct) addNetwork(n netip.Prefix) error {
	if n.Addr().Is4In6() {
		if n.Bits() < 96+8 { // Lists of reserved networks have ::ffff:0:0/96.
			return errors.New("would list much or all of IPv4: leave it out, or write the network that you mean in IPv4's own form")
		}
		n = netip.PrefixFrom(n.Addr().Unmap(), n.Bits()-96)
	}
	// People write a machine's address for its network, but none is on a network as wide as this.
	if n != n.Masked() && n.Bits() < n.Addr().BitLen()/4 {
		return fmt.Errorf("would list all of %v: see whether a digit is missing, or write that if you mean it", n.Masked())
	}
	d.networks = append(d.networks, n.Masked())
	return nil
}

// Networks returns the listed networks.
func (d *Direct) Networks() []netip.Prefix { return d.networks }

func (d *Direct) lists(target string) bool {
	site, service, _ := net.SplitHostPort(target)
	if port, err := strconv.ParseUint(service, 10, 16); err != nil || slices.Contains(DNSPorts, uint16(port)) {
		return false
	}
	if ip, err := netip.ParseAddr(site); err == nil {
		return d.listsAddress(ip.Unmap())
	}
	name := "." + strings.TrimSuffix(strings.ToLower(site), ".")
	return slices.ContainsFunc(d.domains, func(domain string) bool { return strings.HasSuffix(name, domain) })
}

func (d *Direct) listsAddress(ip netip.Addr) bool {
	return slices.ContainsFunc(d.networks, func(n netip.Prefix) bool { return n.Contains(ip) })
}

var (
	errUnlistedHome = errors.New("that name leads to this machine or a private network: list the network too, if you mean to reach it")
	errHome         = errors.New("this browser cannot reach this machine or a private network")
)

// Route returns a DialFunc that uses h for the listed destinations, and others for the rest.
// Neither is ever tried in place of the other.
//
// A site's owner, or the provider's resolver, can point a listed name anywhere. So one that leads
// to this machine or its network is refused, unless that address is listed too.
func (d *Direct) Route(h *host.Host, others DialFunc) DialFunc {
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		if !d.lists(target) {
			return others(ctx, network, target)
		}
		site, _, _ := net.SplitHostPort(target)
		return dialAdmitted(ctx, h, network, target, func(ip netip.Addr) error {
			if d.listsAddress(ip) || ip.IsLoopback() && strings.EqualFold(site, "localhost") || host.IsAway(ip) {
				return nil
			}
			return errUnlistedHome
		})
	}
}

// RouteAway is Route for a browser in which any site may run. It never reaches this machine or its network, whatever is listed.
// A proxy at home does not tell where it connects, so with one of those nothing goes direct.
func (d *Direct) RouteAway(h *host.Host, others DialFunc) DialFunc {
	if h.Proxy != nil {
		if ip, _ := netip.ParseAddr(h.Proxy.Hostname()); !host.IsAway(ip.Unmap()) {
			return others
		}
	}
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		if !d.lists(target) {
			return others(ctx, network, target)
		}
		return dialAdmitted(ctx, h, network, target, func(ip netip.Addr) error {
			if host.IsAway(ip) {
				return nil
			}
			return errHome
		})
	}
}

func dialAdmitted(ctx context.Context, h *host.Host, network, target string, admit func(netip.Addr) error) (net.Conn, error) {
	var guarded host.Host
	if h != nil {
		guarded = *h
	}
	guarded.Admit = admit
	if network == "tcp" {
		return dialSite(ctx, &guarded, target)
	}
	dialUDP := socksudp.Sockets(&guarded).DialUDP
	if dialUDP == nil {
		return nil, carrier.ErrNoSocket
	}
	return host.PastICMP(dialUDP(ctx, target))
}

func dialSite(ctx context.Context, h *host.Host, target string) (net.Conn, error) {
	conn, err := h.DialResetting(ctx, target)
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetKeepAlive(false) // Go's, every 15 s, would show the provider that this is no browser.
	}
	return tunnel.Guard(conn), err
}
