package punch

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

// A quorum is how many STUN servers of one family, at different addresses, must name a client's: three, so that two liars
// learn nothing, unless the roster has no more than two. A liar that points its name at another's address gives up its own say.
// Clients and witnesses must count alike, or people pay for an outage. It is safe for concurrent use.
type quorum struct {
	listed int

	mu    sync.Mutex
	addrs []netip.Addr
}

// found takes the address of one of those that are listed.
func (q *quorum) found(ip netip.Addr) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.Contains(q.addrs, ip) {
		q.listed--
	}
	q.addrs = append(q.addrs, ip)
}

func (q *quorum) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return min(max(q.listed, 2), 3)
}

// isOnIPv6 is false for a name, since many have no such address.
func isOnIPv6(server string) bool {
	addr, _ := netip.ParseAddrPort(server)
	return addr.Addr().Is6()
}

// listed counts the servers in the family of like.
func listed(servers []string, like netip.Addr) int {
	return len(slices.DeleteFunc(slices.Clone(servers), func(s string) bool { return isOnIPv6(s) != like.Is6() }))
}

// CanLocate reports whether enough of the servers are in the family of like.
func CanLocate(servers []string, like netip.Addr) bool { return listed(servers, like) >= 2 }

// CheckList returns an error if two of the servers could learn relays.
func CheckList(servers []string) error {
	hosts := map[bool]map[string]bool{false: {}, true: {}}
	for _, server := range servers {
		name, _, _ := net.SplitHostPort(server)
		hosts[isOnIPv6(server)][strings.ToLower(name)] = true
	}
	if len(hosts[false]) == 2 || len(hosts[true]) == 2 {
		return errors.New("just two STUN servers are listed for IPv4, or for IPv6, so together they can learn relays behind NAT: list five")
	}
	return nil
}
