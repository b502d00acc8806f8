package seating

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/wire"
)

// Snapshot returns the whole state but its settings, in about 30 bytes for each
// identity. Equal states give equal bytes.
func (s *State) Snapshot() []byte {
	// Growing a buffer this large would leave several times its size in garbage.
	room := 32*len(s.identities.values) + 320*(len(s.relays.values)+len(s.homes.values))
	var pooled [MaybeBlocked + 1][]*relay
	for st := range pooled {
		pooled[st] = s.pooled(RelayState(st))
	}
	return wire.Append(make([]byte, 0, room), wire.Func(func(c *wire.Codec) { s.code(c, &pooled) }))
}

// Restore returns the state that a snapshot was taken of, which must have had
// the same settings.
func Restore(set Settings, snapshot []byte) (*State, error) {
	s := New(set, set.Genesis)
	var pooled [MaybeBlocked + 1][]*relay
	if err := wire.Unmarshal(snapshot, wire.Func(func(c *wire.Codec) { s.code(c, &pooled) })); err != nil {
		return nil, fmt.Errorf("seating: snapshot: %w", err)
	}
	if err := s.rebuild(&pooled); err != nil {
		return nil, fmt.Errorf("seating: snapshot is inconsistent, or had other settings: %w", err)
	}
	return s, nil
}

// A coder codes pointers to relays and homes as their positions in the ordered maps.
type coder struct {
	*wire.Codec
	s *State
}

func (s *State) code(codec *wire.Codec, pooled *[MaybeBlocked + 1][]*relay) {
	c := coder{codec, s}
	c.Version()
	c.long(&s.now, &s.founding)
	c.U64(&s.epoch)
	c.U64(&s.epochsSeen)
	c.Fixed(s.seed[:])
	c.U64(&s.draws)
	c.U32(&s.homesMade)
	c.U8(&s.era)
	c.bucket(&s.doubt)
	c.portals()

	codeMap(c, &s.relays, c.relay)
	codeMap(c, &s.homes, c.home)
	codeMap(c, &s.identities, c.identity)
	for st := range pooled {
		wire.ListOf(codec, &pooled[st], maxRelays, c.relayRef)
	}
	wire.ListOf(codec, &s.recent, maxRecent, c.relayRef)
	wire.ListOf(codec, &s.waiting, len(s.homes.values), func(w *wait) {
		c.homeRef(&w.home)
		c.long(&w.due)
	})
	for i := range s.rungs {
		wire.ListOf(codec, &s.rungs[i].open, openPerWidth*s.set.Width, c.homeRef)
		c.bucket(&s.rungs[i].credit)
	}
	c.evidence()
}

// evidence codes the moves that wait, and the homes that have excused any. The first rules have neither.
func (c coder) evidence() {
	s := c.s
	var excused []*home
	for _, h := range s.homes.values {
		if h.excuses.debt > 0 {
			excused = append(excused, h)
		}
	}
	if len(s.suspicions)+len(excused) == 0 && !(c.Reading() && c.More()) {
		return
	}
	wire.ListOf(c.Codec, &s.suspicions, maxSuspicions, func(x *suspicion) {
		c.U64((*uint64)(&x.home))
		c.Fixed(x.relay[:])
		c.long(&x.wait)
	})
	last := -1
	wire.ListOf(c.Codec, &excused, len(s.homes.values), func(p **home) {
		if c.homeRef(p); *p == nil {
			return
		}
		i := int(s.homes.index[(*p).id])
		if c.bucket(&(*p).excuses); (*p).excuses.debt <= 0 || i <= last {
			c.Fail("only homes that have excused a move are listed, in order")
		}
		last = i
	})
	if len(s.suspicions)+len(excused) == 0 {
		c.Fail("evidence that is empty is left out")
	}
}

// codeMap codes the entries of an orderedMap, in order.
func codeMap[Name comparable, V any](c coder, l *orderedMap[Name, V], each func(*Name, *V)) {
	n := len(l.values)
	c.int(&n)
	for i := range n {
		if !c.Reading() {
			each(&l.names[i], &l.values[i])
			continue
		}
		var name Name
		var v V
		// After an error every name is zero, so this also ends the loop.
		if each(&name, &v); l.find(name) != nil {
			c.Fail("an entry is listed twice")
			return
		}
		l.add(name, v)
	}
}

func (c coder) relay(key *Key, p **relay) {
	c.Fixed(key[:])
	if c.Reading() {
		*p = &relay{Relay: Relay{Key: *key}}
	}
	r := *p
	c.Fixed(r.Address[:])
	c.Fixed(r.Prefix[:])
	c.Fixed(r.WidePrefix[:])
	c.Fixed(r.Portal[:])
	c.Fixed(r.enroller[:])
	c.Fixed(r.Operator[:])
	wire.Enum(c.Codec, &r.Carrier, MaxCarrier)
	c.int(&r.MaxUsers)
	wire.Enum(c.Codec, &r.absence, orphaned)
	c.long(&r.goneAt, &r.provenAt, &r.seatedAt)
	c.Bool(&r.exposed)
	c.Bool(&r.maybeBlocked)
}

func (c coder) home(id *HomeID, p **home) {
	c.U64((*uint64)(id))
	if c.Reading() {
		*p = &home{id: *id}
	}
	h := *p
	c.long(&h.closedIn)
	c.int(&h.rung, &h.joined, &h.left)
	c.Bool(&h.restored)
	c.bucket(&h.refills)
	c.U32(&h.term)
	wire.ListOf(c.Codec, &h.held, maxRelays, c.relayRef)
	for i := range h.seats {
		st := &h.seats[i]
		if c.U32(&st.term); st.term != 0 {
			c.relayRef(&st.relay)
			c.U64(&st.until)
			c.Bool(&st.unused)
		}
	}
}

func (c coder) identity(key *shortKey, who *identity) {
	c.Fixed(key[:])
	c.U64((*uint64)(&who.home))
	c.U32(&who.seen)
	wire.Enum(c.Codec, &who.status, given)
}

func (c coder) relayRef(p **relay) { codeRef(c, &c.s.relays, p, func(r *relay) Key { return r.Key }) }

func (c coder) homeRef(p **home) { codeRef(c, &c.s.homes, p, func(h *home) HomeID { return h.id }) }

func codeRef[Name comparable, V any](c coder, l *orderedMap[Name, *V], p **V, name func(*V) Name) {
	var i int
	if !c.Reading() {
		i = int(l.index[name(*p)])
	}
	if c.int(&i); i >= len(l.values) {
		c.Fail("a reference leads nowhere")
	} else if c.Reading() {
		*p = l.values[i]
	}
}

func (c coder) portals() {
	keys := slices.SortedFunc(maps.Keys(c.s.heard), func(a, b Key) int { return slices.Compare(a[:], b[:]) })
	wire.ListOf(c.Codec, &keys, maxRelays, func(key *Key) {
		c.Fixed(key[:])
		turn := c.s.heard[*key]
		if c.U64(&turn); c.Reading() {
			c.s.heard[*key] = turn
		}
	})
}

func (c coder) bucket(k *bucket) { c.long(&k.debt, &k.at) }

// int codes counts, which fit in 31 bits.
func (c coder) int(fields ...*int) {
	for _, p := range fields {
		v := uint32(*p)
		if c.U32(&v); v > math.MaxInt32 {
			c.Fail("a count is too large")
		} else if c.Reading() {
			*p = int(v)
		}
	}
}

func (c coder) long(fields ...*int64) {
	for _, p := range fields {
		v := uint64(*p)
		if c.U64(&v); c.Reading() {
			*p = int64(v)
		}
	}
}
