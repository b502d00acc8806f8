package relay

import (
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// doorwayTime is how long a connection may wait in the doorway. It suits a handshake on a slow line.
	doorwayTime = 10 * time.Second
	// doorwayRest is how long the doorway stays shut after a wait in vain, so that whoever is one too many hears "no room".
	doorwayRest = 20 * time.Second
)

// places holds a relay to its cap on connections.
//
// A connection that dies silently keeps its place, and only the portal can tell that a new one resumes its
// session. The portal then closes the old. So a full relay may have a doorway, in which one connection, from an
// address that has a place, carries no more than a handshake. It gets the next place that comes free, and evicts nobody.
type places struct {
	pool *quota.Pool
	// hasDoorway is for private relays. A public relay's client would take a wait in vain for a block.
	hasDoorway bool

	mu        sync.Mutex
	held      map[string]int // by address
	waiting   *place         // in the doorway, or nil
	shutUntil time.Time
}

// A place is one connection's. The mutex of its places guards owner and claim.
type place struct {
	of      *places
	address string
	owner   quota.Owner
	evict   func()
	claim   *quota.Claim  // nil in the doorway
	inside  chan struct{} // closed once it has a claim
}

func newPlaces(limit int64) *places {
	return &places{pool: quota.NewPool(limit), held: make(map[string]int)}
}

// hasRoom reports whether take would succeed now.
func (ps *places) hasRoom(client quota.Owner) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.pool.HasRoom(client) || ps.mayWait(client[len(client)-1])
}

// mayWait reports whether the doorway is open to an address. The caller holds mu.
func (ps *places) mayWait(address string) bool {
	return ps.hasDoorway && ps.waiting == nil && ps.held[address] > 0 && !time.Now().Before(ps.shutUntil)
}

// take returns a place, which may be in the doorway, or nil. The owner ends with the address, and evict must not block.
func (ps *places) take(owner quota.Owner, evict func()) *place {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := &place{of: ps, address: owner[len(owner)-1], owner: owner, evict: evict, inside: make(chan struct{})}
	if p.enter() {
		return p
	}
	if !ps.mayWait(p.address) {
		return nil
	}
	ps.waiting = p
	time.AfterFunc(doorwayTime, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if ps.waiting == p {
			evict()
		}
	})
	return p
}

// enter reports whether p got a claim. The caller holds mu.
func (p *place) enter() bool {
	if p.claim = p.of.pool.Take(p.owner, p.evict); p.claim == nil {
		return false
	}
	p.of.held[p.address]++
	close(p.inside)
	return true
}

// move charges the place to another owner, at the same address.
func (p *place) move(owner quota.Owner) {
	p.of.mu.Lock()
	defer p.of.mu.Unlock()
	if p.owner = owner; p.claim != nil {
		p.claim.Move(owner)
	}
}

// leave gives the place to whoever waits in the doorway, before anybody else can take it. Call it once.
func (p *place) leave() {
	ps := p.of
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.claim == nil {
		ps.waiting, ps.shutUntil = nil, time.Now().Add(doorwayRest)
		return
	}
	p.claim.Close()
	if ps.held[p.address]--; ps.held[p.address] == 0 {
		delete(ps.held, p.address)
	}
	if ps.waiting != nil && ps.waiting.enter() {
		ps.waiting = nil
	}
}

// allow reports whether the connection may have moved so many bytes. One that is still in the doorway with more
// than a handshake is ended, and not left waiting: its client would take that for a network that freezes connections.
func (p *place) allow(moved int64) bool {
	if moved < handshakeBytes {
		return true
	}
	select {
	case <-p.inside:
		return true
	default:
	}
	select {
	case <-p.inside:
		return true
	case <-time.After(maxQueue):
		p.evict()
		return false
	}
}
