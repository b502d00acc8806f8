package host

import (
	"context"
	"net/netip"
	"time"
)

// networkCheck is how often the routes are looked at. It is what a change of network adds to a call's stall.
const networkCheck = 250 * time.Millisecond

// Families is a set of address families.
type Families uint8

const (
	IPv4 Families = 1 << iota
	IPv6
	BothFamilies = IPv4 | IPv6
)

// FamilyOf returns that of an address, or both if it is zero.
func FamilyOf(ip netip.Addr) Families {
	switch {
	case !ip.IsValid():
		return BothFamilies
	case ip.Unmap().Is4():
		return IPv4
	}
	return IPv6
}

// WatchNetwork calls changed whenever the machine gains, loses or changes its way out for a family, until ctx ends. It sends nothing.
func (h *Host) WatchNetwork(ctx context.Context, changed func(Families)) {
	was, site := h.network(), site{}
	for site.moved(was.v6, time.Now()); Sleep(ctx, networkCheck); {
		now := h.network()
		if site.moved(now.v6, time.Now()) {
			changed(BothFamilies)
		} else if families := now.changedSince(was); families != 0 {
			changed(families)
		}
		was = now
	}
}

// movesEvery keeps a line that flips between two prefixes from ending every connection, and all evidence against a relay.
const movesEvery = time.Minute

// A site is the last public IPv6 prefix that the machine had. That tells apart two networks which give the same IPv4 address.
type site struct {
	prefix  netip.Prefix
	movedAt time.Time
}

// moved takes the present prefix, if any, and reports whether that shows another network.
func (s *site) moved(to netip.Prefix, now time.Time) (is bool) {
	if !to.Addr().IsGlobalUnicast() || to.Addr().IsPrivate() {
		return false
	}
	if is = s.prefix.IsValid() && s.prefix != to && now.Sub(s.movedAt) >= movesEvery; is {
		s.movedAt = now
	}
	s.prefix = to
	return is
}

// A network is told from others by where a new connection would leave from. IPv6 takes new addresses in one all the time.
type network struct{ v4, v6 netip.Prefix }

func (h *Host) network() network {
	v4, _ := h.source(anyIPv4).Prefix(32)
	v6, _ := h.source(anyIPv6).Prefix(64)
	return network{v4, v6}
}

// translated has the addresses of a machine whose IPv4 is carried by its IPv6 (RFC 7335).
var translated = netip.MustParsePrefix("192.0.0.0/29")

// changedSince returns the families whose way out has changed. A family that has none of its own goes by the other's, if at all.
func (n network) changedSince(was network) Families {
	switch v4, v6 := n.v4 != was.v4, n.v6 != was.v6; {
	case !v4 && !v6:
		return 0
	case !v4 && n.v4.IsValid() && !translated.Overlaps(n.v4):
		return IPv6
	case !v6 && n.v6.IsValid():
		return IPv4
	}
	return BothFamilies
}
