package proxy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/hopscotch/internal/carrier"
)

// Direct lists the destinations that are reached without the tunnel. Its zero value lists none.
//
// A name is compared only with the domains, and an address only with the networks. To
// compare a name with a network it would have to be resolved here, where the censor can see.
type Direct struct {
	domains  []string // each begins with a dot
	networks []netip.Prefix
}

var (
	comment = regexp.MustCompile(`#.*`)
	// The last label has a letter, so that a mistyped address is not taken for a domain.
	domain = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9-]*[a-z][a-z0-9-]*$`)
)

// Add lists domains, addresses and networks, which are separated by commas or white
// space. A # begins a comment. A domain includes all names below it.
func (d *Direct) Add(list string) error {
	separates := func(r rune) bool { return r == ',' || unicode.In(r, unicode.White_Space, unicode.Cf) } // such as a byte-order mark
	for entry := range strings.FieldsFuncSeq(comment.ReplaceAllString(list, ""), separates) {
		name := strings.Trim(strings.TrimPrefix(strings.ToLower(entry), "*."), ".")
		if network, err := netip.ParsePrefix(entry); err == nil {
			d.networks = append(d.networks, network)
		} else if ip, err := netip.ParseAddr(entry); err == nil {
			d.networks = append(d.networks, netip.PrefixFrom(ip, ip.BitLen()))
		} else if domain.MatchString(name) {
			d.domains = append(d.domains, "."+name)
		} else {
			return fmt.Errorf("%q is not a domain, such as bank.example (in ASCII), or a network, such as 192.168.0.0/16", entry)
		}
	}
	return nil
}

// PrivateNetworks returns those of the listed networks that are not on the internet.
func (d *Direct) PrivateNetworks() (private []netip.Prefix) {
	for _, n := range d.networks {
		if n = n.Masked(); n.Addr().IsPrivate() || n.Addr().IsLinkLocalUnicast() {
			private = append(private, n)
		}
	}
	return private
}

func (d *Direct) lists(target string) bool {
	host, _, _ := net.SplitHostPort(target)
	if ip, err := netip.ParseAddr(host); err == nil {
		return slices.ContainsFunc(d.networks, func(n netip.Prefix) bool { return n.Contains(ip.Unmap()) })
	}
	name := "." + strings.TrimSuffix(strings.ToLower(host), ".")
	return slices.ContainsFunc(d.domains, func(domain string) bool { return strings.HasSuffix(name, domain) })
}

// Route returns a DialFunc that uses sockets for the listed destinations, and tunnel for all others.
// Neither is ever tried in place of the other.
func (d *Direct) Route(sockets carrier.Sockets, tunnel DialFunc) DialFunc {
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		switch {
		case !d.lists(target):
			return tunnel(ctx, network, target)
		case network == "tcp":
			return sockets.DialTCP(ctx, target)
		case sockets.DialUDP == nil:
			return nil, carrier.ErrNoSocket
		}
		return sockets.DialUDP(ctx, target)
	}
}
