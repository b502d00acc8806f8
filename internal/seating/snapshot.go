package seating

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating/table"
)

// earlierFormat is that of a snapshot under FirstRules, and each later set of rules has the next. See migrate.go for the one before.
const earlierFormat = 2

// identitySize is what an identity takes in a snapshot.
const identitySize = 29

// Size is about the length of a snapshot. It is the same for equal states.
func (s *State) Size() int {
	return identitySize*s.identities.Len() + armingSize*s.armed.Len() + knownSize*s.known.Len() + s.sizeOfSeats()
}

func (s *State) sizeOfSeats() int {
	return 260*len(s.relays.values) + s.sizeOfHome()*len(s.homes.values)
}

func (s *State) sizeOfHome() int {
	if s.rules >= Revision5Rules {
		return 160
	}
	return 128
}

// Snapshot returns the whole state but its settings. Equal states give equal bytes.
func (s *State) Snapshot() []byte {
	b := bytes.NewBuffer(make([]byte, 0, s.Size()+4096))
	_ = s.Save(b) // a Buffer does not fail
	return b.Bytes()
}

// Save writes what Snapshot returns.
func (s *State) Save(w io.Writer) error {
	return s.saver(&s.identities.Rows, &s.armed.Rows, &s.known.Rows)(w)
}

// Freeze returns a Save for the state as it stands, which may run while the state changes.
// It takes no time for each identity.
func (s *State) Freeze() func(io.Writer) error {
	return s.saver(s.identities.Freeze(), s.armed.Freeze(), s.known.Freeze())
}

func (s *State) saver(identities *table.Rows[identity], armed *table.Rows[arming], known *table.Rows[uint32]) func(io.Writer) error {
	var pooled [MaybeBlocked + 1][]*relay
	for st := range pooled {
		pooled[st] = s.pooled(RelayState(st))
	}
	head := wire.Append(make([]byte, 0, s.sizeOfSeats()), wire.Func(func(c *wire.Codec) { coder{c, s}.head() }))
	tail := wire.Marshal(wire.Func(func(c *wire.Codec) { coder{c, s}.tail(&pooled) }))
	rules := s.rules
	return func(w io.Writer) error {
		if err := saveRows(w, head, identities, coder.identity); err != nil {
			return err
		}
		if rules < Revision4Rules {
			_, err := w.Write(tail)
			return err
		}
		if err := saveRows(w, tail, armed, coder.arming); err != nil || rules < Revision5Rules {
			return err
		}
		return saveRows(w, nil, known, coder.known)
	}
}

// saveRows writes what comes before a table, and then the table.
func saveRows[V any](w io.Writer, before []byte, rows *table.Rows[V], each func(coder, *shortKey, *V)) error {
	const batch = 2048
	_, err := w.Write(binary.BigEndian.AppendUint32(before, uint32(rows.Len())))
	var part []byte
	var key shortKey
	var value V
	for first := 0; first < rows.Len() && err == nil; first += batch {
		part = wire.Append(part[:0], wire.Func(func(c *wire.Codec) {
			for i := first; i < min(first+batch, rows.Len()); i++ {
				key, value = rows.At(i)
				each(coder{Codec: c}, &key, &value)
			}
		}))
		_, err = w.Write(part)
	}
	return err
}

// Restore returns the state that a snapshot was taken of, which must have had
// the same settings.
func Restore(set Settings, snapshot []byte) (*State, error) {
	s := New(set, set.Genesis)
	var pooled [MaybeBlocked + 1][]*relay
	read := func(codec *wire.Codec) {
		c := coder{codec, s}
		c.head()
		readRows(c, &s.identities, coder.identity)
		c.tail(&pooled)
		if s.rules >= Revision4Rules {
			readRows(c, &s.armed, coder.arming)
		}
		if s.rules >= Revision5Rules {
			readRows(c, &s.known, coder.known)
		}
	}
	if err := wire.Unmarshal(snapshot, wire.Func(read)); err != nil {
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

// head codes what comes before the identities.
func (c coder) head() {
	s := c.s
	c.Format(earlierFormat + uint8(s.rules)) // Restore begins with PresentRules, so it reads every format.
	for s.rules > FirstRules && c.Before(earlierFormat+uint8(s.rules)) {
		s.rules--
	}
	c.long(&s.now, &s.founding)
	c.U64(&s.epoch)
	c.U64(&s.epochsSeen)
	c.Fixed(s.seed[:])
	c.U64(&s.draws)
	c.U32(&s.homesMade)
	c.U8(&s.era)
	c.bucket(&s.doubt)
	codeByPortal(c, s.heard, c.U64)

	codeMap(c, &s.relays, c.relay)
	codeMap(c, &s.homes, c.home)
}

func readRows[V any](c coder, t *table.Table[V], each func(coder, *shortKey, *V)) {
	var n int
	var key shortKey
	var value V
	c.int(&n)
	for range n {
		each(c, &key, &value)
		if t.Has(key) { // After an error every key is zero, so this also ends the loop.
			c.Fail("a key is listed twice")
			return
		}
		t.Add(key, value)
	}
}

// tail codes what comes after the identities.
func (c coder) tail(pooled *[MaybeBlocked + 1][]*relay) {
	s, codec := c.s, c.Codec
	for st := range pooled {
		wire.ListOf(codec, &pooled[st], maxRelays, c.relayRef)
	}
	wire.ListOf(codec, &s.recent, maxRecent, c.relayRef)
	wire.ListOf(codec, &s.waiting, len(s.homes.values), func(w *wait) {
		c.homeRef(&w.home)
		c.long(&w.due)
	})
	if c.lanes(s.lanes[:portLanes]); c.Before(earlierFormat) {
		c.endFirstFormat()
		return
	}
	c.lanes(s.lanes[portLanes:])
	for _, r := range s.relays.values {
		c.Bool(&r.PartTime)
		c.Bool(&r.shift)
	}
	if c.prospects(); !s.earlier() {
		c.U64(&s.restoredAt)
		codeByPortal(c, s.troubles, func(t *trouble) { c.long(&t.began, &t.lastSilent) })
	}
	if s.rules >= Revision4Rules {
		c.U64(&s.lostUntil)
		wire.ListOf(codec, &s.gaps, int(s.set.Spent)+1, func(g *gap) {
			c.U64(&g.from)
			c.U64(&g.until)
		})
		wire.ListOf(codec, &s.prepared, preparedPerWidth*s.set.Width, c.homeRef)
	}
	if s.rules >= Revision5Rules {
		for _, h := range s.homes.values {
			for way := range h.objections {
				c.U32(&h.objections[way])
			}
		}
	}
}

func (c coder) lanes(lanes []lane) {
	for i := range lanes {
		wire.ListOf(c.Codec, &lanes[i].open, openPerWidth*c.s.set.Width, c.homeRef)
		c.bucket(&lanes[i].credit)
		if c.s.rules >= Revision4Rules {
			wire.ListOf(c.Codec, &lanes[i].trials, triedPerWidth*c.s.set.Width, func(t *trial) {
				c.U64((*uint64)(&t.home))
				if c.long(&t.began); c.s.rules >= Revision5Rules {
					wire.ListOf(c.Codec, &t.doubters, maxDoubters, c.U16)
				}
			})
		}
	}
}

// prospects codes what decides whether a successor will come, besides the homes' own budgets.
func (c coder) prospects() {
	c.long(&c.s.awake)
	for _, h := range c.s.homes.values {
		c.Bool(&h.needsIPv4)
		c.Bool(&h.needsPort)
		c.long(&h.deniedAt)
	}
	codeByPortal(c, c.s.silentSince, func(since *int64) { c.long(since) })
	codeByPortal(c, c.s.givenUp, c.bucket)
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
	wire.Enum(c.Codec, &r.absence, drained)
	c.long(&r.goneAt, &r.provenAt, &r.seatedAt)
	c.Bool(&r.exposed)
	c.Bool(&r.maybeBlocked)
	if c.s.rules >= Revision4Rules {
		c.times(r.sent[:])
		c.times(r.left[:])
	}
}

func (c coder) times(list []int64) {
	for i := range list {
		c.long(&list[i])
	}
}

func (c coder) home(id *HomeID, p **home) {
	c.U64((*uint64)(id))
	if c.Reading() {
		*p = &home{id: *id}
	}
	h := *p
	c.long(&h.closedIn)
	c.int(&h.lane, &h.joined, &h.left)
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
	both := uint8(who.sign)<<2 | uint8(who.status)
	wire.Enum(c.Codec, &both, uint8(negative)<<2|uint8(given))
	who.sign, who.status = sign(both>>2), status(both&3)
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

// codeByPortal codes a map in the order of its keys.
func codeByPortal[V any](c coder, m map[Key]V, each func(*V)) {
	keys := slices.SortedFunc(maps.Keys(m), func(a, b Key) int { return slices.Compare(a[:], b[:]) })
	wire.ListOf(c.Codec, &keys, maxRelays, func(key *Key) {
		c.Fixed(key[:])
		v := m[*key]
		if each(&v); c.Reading() {
			m[*key] = v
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
