package punch

import (
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/record"
)

// A Tag stands for the pass that came with a call. It is zero if none did.
type Tag [8]byte

// An allowance is of datagrams that bring no flight: so many at once, and then one in each gap.
type allowance struct {
	atOnce time.Duration
	gap    time.Duration
}

// A call may name anyone's address. Calls with no pass have room for a whole home that is finding itself
// blocked. Whoever uses that up, for all or for a network, only makes the others show their passes.
var (
	forAllWithout = allowance{holesAtOnce, 100 * time.Millisecond}
	forANetwork   = allowance{96, 200 * time.Millisecond}
	forAPass      = allowance{32, time.Second}
)

// mostPending is how many holes of one address, or flights that came before theirs, are remembered. A braid dials so many at once.
const mostPending = 16

// unanswered counts by a secret hash, so it holds no address, and nobody can choose whose count to share.
type unanswered struct {
	seed maphash.Seed

	mu      sync.Mutex
	without debt
	debts   [4096]debt // by network or tag
	pending [4096]struct {
		tag   Tag // of the latest
		holes int // less its flights
	}
}

// A debt is the time by which an allowance will have made up for what was sent.
type debt struct{ paid time.Time }

type account struct {
	*debt
	allowance
}

func (a account) owed() time.Duration { return max(time.Until(a.paid), 0) }

func slot[K comparable](u *unanswered, key K) int {
	return int(maphash.Comparable(u.seed, key) % uint64(len(u.debts)))
}

func (u *unanswered) accounts(tag Tag, ip netip.Addr) []account {
	if tag != (Tag{}) {
		return []account{{&u.debts[slot(u, tag)], forAPass}}
	}
	network := carrier.NetworkOf(&net.UDPAddr{IP: ip.AsSlice()})
	return []account{{&u.without, forAllWithout}, {&u.debts[slot(u, network)], forANetwork}}
}

// allow reports whether a caller may have a datagram sent to ip, and counts that.
func (u *unanswered) allow(tag Tag, ip netip.Addr) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	p := &u.pending[slot(u, record.HostPrefix(ip))]
	if p.holes >= 0 { // Some NATs let a flight in before its call has come.
		accounts := u.accounts(tag, ip)
		for _, a := range accounts {
			if a.owed()+a.gap > a.atOnce*a.gap {
				return false
			}
		}
		for _, a := range accounts {
			a.paid = time.Now().Add(a.owed() + a.gap)
		}
	}
	p.tag, p.holes = tag, min(p.holes+1, mostPending)
	return true
}

// forgive takes back the count of one datagram. If it took back all, a flood would only need to answer now and then.
func (u *unanswered) forgive(ip netip.Addr) {
	u.mu.Lock()
	defer u.mu.Unlock()
	p := &u.pending[slot(u, record.HostPrefix(ip))]
	if p.holes > 0 {
		for _, a := range u.accounts(p.tag, ip) {
			a.paid = a.paid.Add(-a.gap)
		}
	}
	p.holes = max(p.holes-1, -mostPending)
}
