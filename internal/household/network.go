package household

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A Network is a private one that this machine is on. It may be the home's.
type Network struct {
	Interface string
	Index     int
	Prefix    netip.Prefix // with this machine's address
	stay      stay
}

// Own returns this machine's address.
func (n Network) Own() netip.Addr { return n.Prefix.Addr() }

func (n Network) String() string { return n.Own().String() + " (" + n.Interface + ")" }

// homeNetworks leaves out public addresses, providers' shared ones, and links with one other end, such as PPP and VPNs.
func homeNetworks() (found []Network) {
	links, _ := net.Interfaces()
	stayOn := stays()
	for _, link := range links {
		if link.Flags&(net.FlagUp|net.FlagBroadcast|net.FlagLoopback|net.FlagPointToPoint) != net.FlagUp|net.FlagBroadcast {
			continue
		}
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			prefix, _ := netip.ParsePrefix(address.String())
			if prefix.Addr().Is4() && prefix.Masked().Addr().IsPrivate() && !prefix.IsSingleIP() {
				found = append(found, Network{link.Name, link.Index, prefix, stayOn(link.Index, prefix.Addr())})
			}
		}
	}
	return found
}

// A survey remembers the machine's networks for a moment. It is safe for concurrent use.
type survey struct {
	look func() []Network

	mu     sync.Mutex
	found  []Network
	looked time.Time
}

// fresh looks again. The caller must not change what it returns.
func (s *survey) fresh() []Network {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.looked, s.found = time.Now(), s.look()
	return s.found
}

// recent is fresh, unless that has just been called.
func (s *survey) recent() []Network {
	s.mu.Lock()
	found, looked := s.found, s.looked
	s.mu.Unlock()
	if isStale(looked) {
		return s.fresh()
	}
	return found
}

// isStale goes by the wall clock, since the other stands still while the machine sleeps.
func isStale(looked time.Time) bool { return time.Since(looked.Round(0)).Abs() > staleAfter }

// A WhichNetwork is the error that the person must choose among these.
type WhichNetwork struct{ Networks []Network }

func (*WhichNetwork) Error() string { return "say which network the device is on" }

var errNoNetwork = errors.New("this computer is on no home network: connect it to your own wifi or router first")

// widestHome is the shortest prefix that home routers give out. A wider network may be a provider's, or a campus's.
const widestHome = 22

// choose never guesses among several, since on a router one of them may be the provider's line.
func choose(networks []Network, typed string, earlier []entry) (Network, error) {
	if len(networks) == 0 {
		return Network{}, errNoNetwork
	}
	keep := func(wanted func(Network) bool) []Network {
		return slices.DeleteFunc(slices.Clone(networks), func(n Network) bool { return !wanted(n) })
	}
	if fold(typed) != "" {
		named := keep(func(n Network) bool {
			return slices.ContainsFunc([]string{n.Own().String(), n.Prefix.String(), n.Prefix.Masked().String(), n.Interface, n.String()}, func(name string) bool { return fold(name) == fold(typed) })
		})
		if len(named) != 1 {
			return Network{}, &WhichNetwork{networks}
		}
		return named[0], nil
	}
	for _, e := range slices.Backward(earlier) {
		if same := keep(func(n Network) bool { return n.Own() == e.At }); len(same) > 0 {
			return same[0], nil
		}
	}
	// Someone whose machine has left their home's network may be on a café's.
	if len(networks) > 1 || networks[0].Prefix.Bits() < widestHome || len(earlier) > 0 {
		return Network{}, &WhichNetwork{networks}
	}
	return networks[0], nil
}
