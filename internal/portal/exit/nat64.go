package exit

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
)

const (
	translatorsLife    = time.Minute
	translatorsTimeout = 3 * time.Second
)

// wellKnownTranslator is the example of the prefix that any network may use.
var wellKnownTranslator = netip.MustParseAddr("64:ff9b::192.0.0.170")

// translators are the NAT64 prefixes of the portal's network, each as its example: see [host.Translate].
type translators struct {
	mu       sync.Mutex
	due      time.Time     // of the next question
	known    chan struct{} // closed once the first question has ended
	examples []netip.Addr
	answered bool // the name server has said whether there are any
}

// translators waits only for the first answer. Later ones are fetched in passing, and a failure forgets nothing.
func (e *Exit) translators() []netip.Addr {
	t := &e.nat64
	t.mu.Lock()
	if time.Now().After(t.due) {
		answered := make(chan struct{})
		if t.due = time.Now().Add(translatorsLife); t.known == nil {
			t.known = answered
		}
		go func() {
			defer close(answered)
			ctx, cancel := context.WithTimeout(context.Background(), translatorsTimeout)
			defer cancel()
			examples, err := e.resolve(ctx, "ipv4only.arpa", dnsmessage.TypeAAAA)
			t.mu.Lock()
			defer t.mu.Unlock()
			if err != nil {
				t.due = time.Now().Add(translatorsTimeout)
				return
			}
			if len(examples) > 0 {
				t.examples = examples
			}
			t.answered = true
		}()
	}
	t.mu.Unlock()
	<-t.known
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.examples
}

// plain returns the address that ip stands for, which is the one to be judged.
func (e *Exit) plain(ip netip.Addr) netip.Addr {
	if ip = ip.Unmap().WithZone(""); ip.Is4() || !ip.IsGlobalUnicast() {
		return ip
	}
	for _, example := range append([]netip.Addr{wellKnownTranslator}, e.translators()...) {
		if inner, ok := host.Untranslate(ip, example); ok {
			return inner
		}
	}
	return ip
}

// providerBits is the length of the blocks of IPv6 that providers are given, at their largest but for a few.
const providerBits = 29

// mayLeadInside reports whether ip looks like a private IPv4 address behind a translator that is not known. That may ignore the
// bytes that should be zero, but so do one in twenty of real sites' addresses. So once the name server has answered, only the exact
// forms of RFC 6052 count, except in the blocks that the exit dials from. A translator elsewhere leads to another's network.
func (e *Exit) mayLeadInside(ip netip.Addr) bool {
	block, _ := ip.Prefix(providerBits)
	b, onlyExact := ip.As16(), e.nat64.areAnnounced() && !slices.ContainsFunc(e.sources, block.Overlaps)
	if !ip.Is6() || onlyExact && b[8] != 0 {
		return false
	}
	rest := slices.Delete(b[:], 8, 9)
	return slices.ContainsFunc([]int{4, 5, 6, 7, 8, 11}, func(at int) bool {
		inner, exact := netip.AddrFrom4([4]byte(rest[at:])), len(bytes.Trim(rest[at+4:], "\x00")) == 0
		// Many sites' addresses have bytes that read as 0/8, 224/3 or 10.0.0.0, and those lead to no machine.
		return (exact || !onlyExact) && inner.As4() != [4]byte{10} && 0 < rest[at] && rest[at] < 224 && !host.IsPublic(inner)
	})
}

func (t *translators) areAnnounced() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.answered
}
