// Package quota shares something scarce among owners who do not trust each
// other. Owners form a tree, such as portal > relay > client. While there is
// enough, anyone may have any amount. When there is not, the owner that holds
// the most gives way, at each level of the tree in turn. So nobody can take
// more than an equal share from its siblings, however many children it invents.
//
// It trusts its caller to name owners by something that costs them.
package quota

import (
	"container/heap"
	"net/netip"
	"sync"
)

// An Owner is a path down the tree, the widest group first.
type Owner []string

// Idle names a group that gives way before any of its siblings, whatever it
// holds. It is for what is kept only in case it is wanted again.
const Idle = "idle"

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

	mu     sync.Mutex
	root   account
	serial uint64
}

// NewPool returns a pool of the given size.
func NewPool(limit int64) *Pool { return &Pool{limit: limit} }

// Held returns what all claims hold together.
func (p *Pool) Held() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.root.held
}

// A Claim is one holding: the least that can be made to give way.
type Claim struct {
	pool *Pool
	leaf account // has no parent once the claim is closed
}

// Open returns a claim that holds nothing yet. If it has to give way, the pool
// closes it and calls revoke, which must not block: a context's cancel will do.
func (p *Pool) Open(owner Owner, revoke func()) *Claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &Claim{pool: p, leaf: account{revoke: revoke}}
	p.attach(&c.leaf, p.find(owner))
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
	if p.root.held < p.limit {
		return true
	}
	trial := new(account)
	p.attach(trial, p.find(owner))
	defer trial.detach()
	return trial.victim(1) != nil
}

// Grow adds n to the claim, revoking others if the pool is full. It reports
// false, and adds nothing, if the claim is closed or nobody holds more than it
// would. Claims that it revoked before it found that out stay revoked. Their revoke
// functions run on the caller's goroutine, without the pool's lock.
func (c *Claim) Grow(n int64) bool {
	grown, revoked := c.grow(n)
	for _, a := range revoked {
		a.revoke()
	}
	return grown
}

func (c *Claim) grow(n int64) (grown bool, revoked []*account) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.leaf.parent == nil {
		return false, nil
	}
	for p.root.held+n > p.limit {
		victim := c.leaf.victim(n)
		if victim == nil {
			return false, revoked
		}
		victim.detach()
		revoked = append(revoked, victim)
	}
	c.leaf.add(n)
	return true, revoked
}

// Shrink gives back n, which must be no more than the claim holds.
func (c *Claim) Shrink(n int64) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.leaf.parent != nil {
		c.leaf.add(-n)
	}
}

// Move charges the claim to another owner.
func (c *Claim) Move(owner Owner) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.leaf.parent == nil {
		return
	}
	held := c.leaf.held
	c.leaf.detach()
	p.attach(&c.leaf, p.find(owner))
	c.leaf.add(held)
}

// Close gives back all that the claim holds. It may be called again.
func (c *Claim) Close() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.leaf.parent != nil {
		c.leaf.detach()
	}
}

// An account is a node of the tree: an owner, or at a leaf a claim. An owner's
// account exists only while there is a claim below it.
type account struct {
	parent *account
	name   string
	held   int64  // here and below
	serial uint64 // orders accounts by age
	index  int    // in parent.children

	children ranking
	byName   map[string]*account
	revoke   func()
}

// find returns an owner's account, which it makes if need be.
func (p *Pool) find(owner Owner) *account {
	a := &p.root
	for _, name := range owner {
		child := a.byName[name]
		if child == nil {
			if a.byName == nil {
				a.byName = make(map[string]*account)
			}
			child = &account{name: name}
			a.byName[name] = child
			p.attach(child, a)
		}
		a = child
	}
	return a
}

// attach makes a, which must hold nothing, the newest child of parent.
func (p *Pool) attach(a, parent *account) {
	p.serial++
	a.parent, a.serial = parent, p.serial
	heap.Push(&parent.children, a)
}

// detach removes a leaf, and the owners that it leaves with no claim.
func (a *account) detach() {
	a.add(-a.held)
	for a.parent != nil && len(a.children) == 0 {
		parent := a.parent
		heap.Remove(&parent.children, a.index)
		if parent.byName[a.name] == a {
			delete(parent.byName, a.name)
		}
		a.parent = nil
		a = parent
	}
}

// add changes what a and all the groups above it hold.
func (a *account) add(n int64) {
	for ; a != nil; a = a.parent {
		a.held += n
		if a.parent != nil {
			heap.Fix(&a.parent.children, a.index)
		}
	}
}

// victim returns the claim that must give way for a to have n more, or nil. It
// looks first among the widest groups. A tie goes to whoever is there already,
// or equals would turn each other out for ever.
func (a *account) victim(n int64) *account {
	if a.parent == nil {
		return nil
	}
	if victim := a.parent.victim(n); victim != nil {
		return victim
	}
	first := a.parent.children[0]
	givesWay := first.idle() || first.held > a.held+n
	if first == a || !givesWay {
		return nil
	}
	for len(first.children) > 0 {
		first = first.children[0]
	}
	return first
}

func (a *account) idle() bool { return a.name == Idle && a.held > 0 }

// A ranking is a heap of siblings, whose first is the first to give way.
type ranking []*account

func (r ranking) Less(i, j int) bool {
	a, b := r[i], r[j]
	switch {
	case a.idle() != b.idle():
		return a.idle()
	case a.held != b.held:
		return a.held > b.held
	case a.parent.name == Idle: // the longest idle is the least likely to be wanted
		return a.serial < b.serial
	}
	return a.serial > b.serial // the newest has the least to lose
}

func (r ranking) Len() int { return len(r) }

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].index, r[j].index = i, j
}

func (r *ranking) Push(x any) {
	a := x.(*account)
	a.index = len(*r)
	*r = append(*r, a)
}

func (r *ranking) Pop() any {
	last := len(*r) - 1
	a := (*r)[last]
	(*r)[last] = nil
	*r = (*r)[:last]
	return a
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
