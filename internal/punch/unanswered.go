package punch

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// A call may name anyone's address. One from which no flight comes is sent so many datagrams
// at once, and then one in each gap. That leaves room for a household that is finding itself blocked.
const unansweredAtOnce, unansweredGap = 96, 200 * time.Millisecond

// unanswered counts by a secret hash, so it holds no address, and nobody can choose whose count to share.
type unanswered struct {
	seed maphash.Seed
	mu   sync.Mutex
	paid [4096]time.Time // when each will have made up for what it was sent
}

func (u *unanswered) of(ip netip.Addr) *time.Time {
	return &u.paid[maphash.Comparable(u.seed, record.HostPrefix(ip))%uint64(len(u.paid))]
}

func (u *unanswered) allow(ip netip.Addr) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	owed := max(time.Until(*u.of(ip)), 0) + unansweredGap
	if owed > unansweredAtOnce*unansweredGap {
		return false
	}
	*u.of(ip) = time.Now().Add(owed)
	return true
}

func (u *unanswered) forgive(ip netip.Addr) {
	u.mu.Lock()
	defer u.mu.Unlock()
	*u.of(ip) = time.Time{}
}
