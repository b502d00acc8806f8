// Package quota shares a scarce resource, such as memory, sessions or bandwidth, among
// owners who do not trust each other. Owners form a tree, such as relay > client. While
// there is enough, anyone may have any amount. When there is not, the owner that holds
// the most is evicted, at each level of the tree in turn. So nobody can take more than
// an equal share from its siblings, however many children it invents.
//
// It trusts its caller to name owners by something that is costly to get many of,
// such as an IP prefix or a relay in service.
package quota

import (
	"container/heap"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// An Owner is a path down the tree, the widest group first.
type Owner []string

// Idle names a group that is evicted before any of its siblings, whatever it holds.
// It is for what is kept only in case it is wanted again.
const Idle = "idle"

// Queue names a group that is also evicted first, and whose members make room for one another, the oldest first.
// It is for what an honest holder soon gives back.
const Queue = "queue"

// Levels is the length of the Owner of an address.
const Levels = 3

// ByAddress returns the owner that stands for an IP address: its provider's
// network, its site's, and the host. Many addresses in one network are thus
// worth no more, against other networks, than one.
func ByAddress(ip netip.Addr) Owner {
	ip = ip.Unmap()
	lengths := [Levels]int{16, 24, 32}
	if ip.Is6() {
		lengths = [Levels]int{32, 48, 64}
	}
	owner := make(Owner, Levels)
	for i, bits := range lengths {
		prefix, _ := ip.Prefix(bits) // All invalid addresses are one owner.
		owner[i] = prefix.String()
	}
	return owner
}

// A Pool is a fixed amount of something that is held, such as sessions or
// bytes of memory. It and its claims are safe for concurrent use.
type Pool struct {
	limit int64

	mu   sync.Mutex
	root account
}

// An account is an owner, or at a leaf a claim. An owner's exists only while there is a claim below it.
type account = Node[holding]

type holding struct {
	held    int64   // here and below
	ranking ranking // the children that hold anything
	index   int     // in the parent's ranking
	since   uint64  // when it began to hold anything, by arrivals
	revoke  func()
}

// NewPool returns a pool of the given size.
func NewPool(limit int64) *Pool { return &Pool{limit: limit} }

// Held returns what all claims hold together.
func (p *Pool) Held() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.root.Value.held
}

// SharesIfNearlyFull returns what each of the widest groups holds, or nil if over an eighth of the pool is free. What is [Idle] counts as free.
func (p *Pool) SharesIfNearlyFull() map[string]int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	free, groups := p.limit-p.root.Value.held, p.root.Value.ranking
	if len(groups) > 0 && groups[0].Name == Idle {
		free, groups = free+groups[0].Value.held, groups[1:]
	}
	if free > p.limit/8 {
		return nil
	}
	shares := map[string]int64{}
	for _, a := range groups {
		shares[a.Name] += a.Value.held
	}
	return shares
}

// A Claim is one holding, which is evicted whole or not at all.
type Claim struct {
	pool *Pool
	leaf *account // has no parent once the claim is closed
}

// Open returns a claim that holds nothing yet. To evict it, the pool closes it
// and calls revoke, which must not block: a context's cancel will do.
func (p *Pool) Open(owner Owner, revoke func()) *Claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &Claim{p, p.root.Find(owner).AddLeaf()}
	c.leaf.Value.revoke = revoke
	return c
}

// Take opens a claim on one unit. It returns nil if Grow would refuse.
func (p *Pool) Take(owner Owner, revoke func()) *Claim {
	c := p.Open(owner, revoke)
	if !c.Grow(1) {
		c.Close()
		return nil
	}
	return c
}

// HasRoom reports whether Take would succeed now. It revokes nothing.
func (p *Pool) HasRoom(owner Owner) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	trial := p.root.Find(owner).AddLeaf()
	defer trial.Prune()
	return p.root.Value.held < p.limit || victim(trial, 1) != nil
}

// Grow adds n to the claim, revoking others if the pool is full. It reports
// false, and adds nothing, if the claim is closed or nobody holds more than it
// would. Claims that it revoked before it found that out stay revoked. Their revoke
// functions run on the caller's goroutine, without the pool's lock.
func (c *Claim) Grow(n int64) bool {
	grown, revoked := c.grow(n)
	for _, a := range revoked {
		a.Value.revoke()
	}
	return grown
}

func (c *Claim) grow(n int64) (grown bool, revoked []*account) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.leaf.Parent == nil {
		return false, nil
	}
	for p.root.Value.held+n > p.limit {
		evicted := victim(c.leaf, n)
		if evicted == nil {
			return false, revoked
		}
		remove(evicted)
		revoked = append(revoked, evicted)
	}
	add(c.leaf, n)
	return true, revoked
}

// Shrink gives back n, which must be no more than the claim holds.
func (c *Claim) Shrink(n int64) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.leaf.Parent != nil {
		add(c.leaf, -n)
	}
}

// Move charges the claim to another owner, unless it is closed.
func (c *Claim) Move(owner Owner) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if old := c.leaf; old.Parent != nil {
		c.leaf = c.pool.root.Find(owner).AddLeaf()
		c.leaf.Value.revoke = old.Value.revoke
		add(c.leaf, old.Value.held)
		remove(old)
	}
}

// Close gives back all that the claim holds. It may be called again.
func (c *Claim) Close() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	remove(c.leaf)
}

// add changes what a and all the groups above it hold.
func add(a *account, n int64) {
	for ; a != nil && n != 0; a = a.Parent {
		a.Value.held += n
		switch {
		case a.Parent == nil:
		case a.Value.held == n:
			a.Value.since = arrivals.Add(1)
			heap.Push(&a.Parent.Value.ranking, a)
		case a.Value.held == 0:
			heap.Remove(&a.Parent.Value.ranking, a.Value.index)
		default:
			heap.Fix(&a.Parent.Value.ranking, a.Value.index)
		}
	}
}

func remove(leaf *account) {
	add(leaf, -leaf.Value.held)
	leaf.Prune()
}

// victim returns the claim to evict so that a can have n more, or nil. It looks first
// among the widest groups. Equals are not evicted, or they would evict each other for ever.
func victim(a *account, n int64) *account {
	if a.Parent == nil {
		return nil
	}
	if found := victim(a.Parent, n); found != nil || len(a.Parent.Value.ranking) == 0 {
		return found
	}
	rival := a.Parent.Value.ranking[0]
	if evictable := rival.Name == Idle || rival.Name == Queue || a.Parent.Name == Queue || rival.Value.held > a.Value.held+n; rival == a || !evictable {
		return nil
	}
	for len(rival.Value.ranking) > 0 {
		rival = rival.Value.ranking[0]
	}
	return rival
}

// arrivals orders accounts by age.
var arrivals atomic.Uint64

// A ranking is a heap of siblings, with the first to be evicted on top.
type ranking []*account

func (r ranking) Less(i, j int) bool {
	a, b := r[i], r[j]
	switch {
	case a.Name == Idle || b.Name == Idle:
		return a.Name == Idle
	case a.Name == Queue || b.Name == Queue:
		return a.Name == Queue
	case a.Parent.Name == Queue:
		return a.Value.since < b.Value.since
	case a.Value.held != b.Value.held:
		return a.Value.held > b.Value.held
	case a.Parent.Name == Idle: // the longest idle is the least likely to be wanted
		return a.Value.since < b.Value.since
	}
	return a.Value.since > b.Value.since // the newest has the least to lose
}

func (r ranking) Len() int { return len(r) }

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].Value.index, r[j].Value.index = i, j
}

func (r *ranking) Push(x any) {
	x.(*account).Value.index = len(*r)
	*r = append(*r, x.(*account))
}

func (r *ranking) Pop() any {
	*r = slices.Delete(*r, len(*r)-1, len(*r))
	return nil // no caller wants it
}

// A Counter counts what each key has in progress. It holds no memory for a key whose
// count is zero. The zero Counter is ready, and is safe for concurrent use.
type Counter[K comparable] struct {
	mu     sync.Mutex
	counts map[K]int
}

// Add changes a key's count, and returns the new one.
func (c *Counter[K]) Add(key K, change int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = make(map[K]int)
	}
	c.counts[key] += change
	count := c.counts[key]
	if count == 0 {
		delete(c.counts, key)
	}
	return count
}
