// Package calls is a portal's part in reaching relays behind NAT. It learns each one's outside port from
// its beacons, collects clients' calls from the gateways (collect.go), and passes each to the relay whose key it names.
//
// It cannot read a call, so it learns no client's address. It trusts no gateway, and no relay.
// All of a relay's users have its secret, so that never tells one relay from another.
package calls

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/uplink"
)

const (
	// maxRinging bounds the clients' calls that await their relays. The places are shared by relay, then by tag, and then by gateway.
	maxRinging = 8192
	// maxAnswers is several seconds of a wave's calls, in about 30 MiB.
	maxAnswers = 1 << 17
	// maxPerGateway bounds those of one tag from one gateway to one relay, so that neither can crowd out the others there.
	maxPerGateway = 128
	// maxPerRelay leaves its uplink streams for the portal's own calls, however many gateways there are.
	maxPerRelay = uplink.MaxStreams / 4
	ringTimeout = 3 * time.Second
	// firstBeaconWait covers three beacons.
	firstBeaconWait = time.Second
)

var (
	errNotAttached = errors.New("the relay is not attached here")
)

// A Ring is that of a relay's uplink.
type Ring func(context.Context, *uplink.Ring) (uplink.Rung, error)

type relay struct {
	contact   record.Contact
	ring      Ring
	beaconKey record.Seed
	ringing   quota.Counter[string] // by tag and gateway
	streams   *quota.Pool           // of its uplink, that clients' calls may hold
	attached  time.Time
	heard     chan struct{} // closed at its first beacon

	// These are under the Exchange's lock.
	port   uint16
	beacon time.Time // when the newest was sent
	due    time.Time // by when the next should have come
	owed   int       // the portal's calls that it has answered since
}

// An answer is a relay's to one call, once done is closed.
type answer struct {
	done    chan struct{}
	receipt message.Receipt
	err     error
}

// An Exchange knows the attached relays that are behind NAT. It is safe for concurrent use.
type Exchange struct {
	places  *quota.Pool
	answers *lru.Cache[[16]byte, *answer] // by the call's proof
	stun    punch.Witness
	tags    tags

	mu        sync.Mutex
	byBucket  index[uint8]
	byAddress index[netip.Prefix]
	collected time.Time                // when a gateway last answered, or none was needed
	beaconed  time.Time                // when a beacon last came, or the first relay
	sentAway  map[record.Key]time.Time // see Unheard
	lost      int                      // how many have been since the last beacon
}

// An index lists relays, the newest first. Its slices are replaced, and never altered.
type index[K comparable] map[K][]*relay

func (x index[K]) add(k K, r *relay) { x[k] = append([]*relay{r}, x[k]...) }

func (x index[K]) remove(k K, r *relay) {
	if x[k] = slices.DeleteFunc(slices.Clone(x[k]), func(o *relay) bool { return o == r }); len(x[k]) == 0 {
		delete(x, k)
	}
}

// NewExchange returns one with no relays.
func NewExchange(checkSTUN func(context.Context) bool, checkPass func(*message.Call) (pass.Serial, error)) *Exchange {
	answers, _ := lru.New[[16]byte, *answer](maxAnswers) // Its size is valid.
	return &Exchange{
		answers: answers, places: quota.NewPool(maxRinging), byBucket: index[uint8]{}, byAddress: index[netip.Prefix]{},
		tags: newTags(checkPass), stun: punch.Witness{Check: checkSTUN}, collected: time.Now(), sentAway: map[record.Key]time.Time{},
	}
}

// Attach adds a relay, until detach is called. Until its first beacon, its NAT is taken to keep its port's number.
func (e *Exchange) Attach(contact record.Contact, beaconKey record.Seed, ring Ring) (detach func()) {
	r := &relay{contact: contact, ring: ring, attached: time.Now(), heard: make(chan struct{}), port: contact.Addr.Port(), due: time.Now().Add(promptWait)}
	r.beaconKey, r.streams = cmp.Or(beaconKey, contact.Secret), quota.NewPool(maxPerRelay)
	bucket, address := punch.Bucket(contact.Secret), record.HostPrefix(contact.Addr.Addr())
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.byBucket) == 0 {
		e.beaconed = time.Now()
	}
	e.byBucket.add(bucket, r)
	e.byAddress.add(address, r)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.byBucket.remove(bucket, r)
		e.byAddress.remove(address, r)
	}
}

// attachedAs returns the newest attachment of the relay that has just this contact, or nil.
func (e *Exchange) attachedAs(c record.Contact) (_ *relay, port uint16) {
	bucket := punch.Bucket(c.Secret)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.byBucket[bucket] {
		if r.contact == c {
			return r, r.port
		}
	}
	return nil, 0
}

func (e *Exchange) callee(call *message.Call) (_ *relay, port uint16) {
	e.mu.Lock()
	candidates := e.byBucket[call.Bucket]
	e.mu.Unlock()
	for _, r := range candidates {
		if punch.IsFor(call, r.contact) {
			return e.attachedAs(r.contact)
		}
	}
	return nil, 0
}

// Present returns a relay's contact with the port at which it was last seen.
func (e *Exchange) Present(c record.Contact) record.Contact {
	if r, port := e.attachedAs(c); r != nil {
		c.Addr = netip.AddrPortFrom(c.Addr.Addr(), port)
	}
	return c
}

// SendTo returns the [punch.Caller.Send] of the portal's own dials. They take no place, so no flood of calls can fail them here.
func (e *Exchange) SendTo(c record.Contact) func(context.Context, *punch.Call) (message.Receipt, error) {
	return func(ctx context.Context, call *punch.Call) (message.Receipt, error) { return e.send(ctx, c, call) }
}

func (e *Exchange) send(ctx context.Context, to record.Contact, call *punch.Call) (message.Receipt, error) {
	r, _ := e.attachedAs(to)
	if r == nil {
		return message.Receipt{}, errNotAttached
	}
	// The first probe would overtake the first beacon, and fail at a port that the router has not kept.
	host.Await(ctx, firstBeaconWait-time.Since(r.attached), r.heard, nil)
	rung, err := r.ring(ctx, &uplink.Ring{Sealed: call.Sealed, Port: e.Present(r.contact).Addr.Port(), Own: true})
	if err == nil {
		e.expectBeacon(r)
	}
	return rung.Receipt, err
}

// pass gives r a client's call that came through a gateway.
func (e *Exchange) pass(ctx context.Context, gateway string, r *relay, call *message.Call, port uint16) (none message.Receipt, _ error) {
	ctx, cancel := context.WithTimeout(ctx, ringTimeout)
	defer cancel()
	tag := e.tags.of(ctx, call, r.contact.Public, gateway)
	share := string(tag[:])
	defer r.ringing.Add(share+gateway, -1)
	if r.ringing.Add(share+gateway, +1) > maxPerGateway {
		return none, punch.ErrCrowded
	}
	for _, pool := range []*quota.Pool{r.streams, e.places} {
		place := pool.Take(quota.Owner{string(r.contact.Public[:]), share, gateway}, cancel)
		if place == nil {
			return none, punch.ErrCrowded
		}
		defer place.Close()
	}

	// A relay answers a call once. But a client sends it through several gateways, and the first may keep the receipt, or strip the pass.
	a, ring := &answer{done: make(chan struct{})}, &uplink.Ring{Sealed: call.Sealed, Port: port, Tag: tag}
	if first, repeated, _ := e.answers.PeekOrAdd(call.Proof, a); repeated {
		select {
		case <-first.done:
		case <-ctx.Done():
			return none, ctx.Err()
		}
		if first.err != punch.ErrCrowded || tag == (punch.Tag{}) {
			return first.receipt, first.err
		}
		e.answers.Add(call.Proof, a)
	}
	defer close(a.done)
	a.receipt, a.err = e.ring(ctx, r, ring)
	return a.receipt, a.err
}

// ring keeps the receipt for a blind call unless STUN works, since the client will take that for evidence.
func (e *Exchange) ring(ctx context.Context, r *relay, ring *uplink.Ring) (message.Receipt, error) {
	rung, err := r.ring(ctx, ring)
	if err == nil && rung.Crowded {
		return message.Receipt{}, punch.ErrCrowded
	}
	if err == nil && rung.Blind && !e.stun.Hears(ctx) {
		return message.Receipt{}, punch.ErrNoSTUN
	}
	return rung.Receipt, err
}

// Hear reads beacons until ctx ends, and then closes the socket. It sends nothing.
func (e *Exchange) Hear(ctx context.Context, socket net.PacketConn) {
	context.AfterFunc(ctx, func() { socket.Close() })
	for buf := make([]byte, 256); ctx.Err() == nil; {
		n, from, err := socket.ReadFrom(buf)
		if udp, ok := from.(*net.UDPAddr); ok && err == nil {
			e.hear(buf[:n], udp.AddrPort())
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (e *Exchange) hear(datagram []byte, from netip.AddrPort) {
	e.mu.Lock()
	candidates := e.byAddress[record.HostPrefix(from.Addr().Unmap())]
	e.mu.Unlock()
	for _, r := range candidates {
		if sent, ok := punch.ReadBeacon(datagram, r.beaconKey); ok {
			e.mu.Lock()
			defer e.mu.Unlock()
			if r.beacon.IsZero() {
				close(r.heard)
			}
			if sent.After(r.beacon) {
				r.beacon, r.port, r.due, r.owed = sent, from.Port(), time.Now().Add(beaconWait), 0
				e.beaconed, e.lost = time.Now(), 0
			}
			return
		}
	}
}
