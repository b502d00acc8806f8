package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// Save writes the format of the revision whose rules are in force. Load also reads format 1, which revision 2 wrote.
const formatOf3, formatOf4, formatOf5 = 2, 3, 4

// Save writes the state: a u64 length, all but the seating, and the seating.
// Equal states give equal bytes.
func (s *State) Save(w io.Writer) error { return saver(s.head(), s.seating.Save)(w) }

// Freeze returns a Save for the state as it stands, which may run while later blocks are applied.
func (s *State) Freeze() func(io.Writer) error {
	head := make(chan []byte)
	go func() { head <- s.head() }()
	seats := s.seating.Freeze()
	return saver(<-head, seats)
}

// Size is about the length of what Save writes. It is the same for equal states.
func (s *State) Size() int { return s.seating.Size() + relaySize*len(s.relays) }

// relaySize is about what a relay adds to the head.
const relaySize = 256

func (s *State) head() []byte {
	head := wire.Append(make([]byte, 8, 8+relaySize*len(s.relays)), wire.Func(func(c *wire.Codec) { s.code(c, s.network) }))
	binary.BigEndian.PutUint64(head, uint64(len(head)-8))
	return head
}

func saver(head []byte, seats func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		if _, err := w.Write(head); err != nil {
			return err
		}
		return seats(w)
	}
}

// Load reverses Save. Known must have the roster that began the state's era.
func Load(known *record.Network, data []byte) (*State, error) {
	s, err := New(known.Rosters(0)[0])
	if err != nil {
		return nil, err
	}
	if len(data) < 8 || binary.BigEndian.Uint64(data) > uint64(len(data)-8) {
		return nil, wire.ErrMalformed
	}
	end := 8 + binary.BigEndian.Uint64(data)
	if err := wire.Unmarshal(data[8:end], wire.Func(func(c *wire.Codec) { s.code(c, known) })); err != nil {
		return nil, err
	}
	if s.seating, err = seating.Restore(s.seating.Settings(), data[end:]); err != nil {
		return nil, err
	}
	for r := range s.seating.Relays() {
		if s.relays[r.Key] == nil {
			return nil, errors.New("the snapshot seats a relay that it has no commitment for")
		}
	}
	for _, d := range s.directories {
		if d.Drawn && len(d.Nodes) > 0 {
			if err := d.layOut(); err != nil {
				return nil, err
			}
		}
	}
	s.beginLog()
	s.countPrefixes()
	s.gradePortals()
	return s, nil
}

// codeRosters leaves out the rosters up to the one that began the era. That one was signed
// outside the ledger, so members may hold different signatures for it.
func (s *State) codeRosters(c *wire.Codec, known *record.Network) {
	first := s.network.AtEraStart().Roster().Version
	later := s.network.Rosters(first + 1)
	c.U32(&first)
	wire.List(c, &later, record.MaxRosters)
	if !c.Reading() {
		return
	}
	if first > known.Roster().Version {
		c.Fail("the state is from an era that began with roster %d, which is not known", first)
	} else if err := s.network.Extend(append(known.Rosters(0)[:first+1], later...)...); err != nil {
		c.Fail("%v", err)
	}
}

func (s *State) code(c *wire.Codec, known *record.Network) {
	switch {
	case c.Reading(), s.Follows(seating.Revision5Rules):
		c.Format(formatOf5)
	case s.Follows(seating.Revision4Rules):
		c.Format(formatOf4)
	default:
		c.Format(formatOf3)
	}
	s.codeRosters(c, known)
	c.U64(&s.height)
	c.Time(&s.now)
	s.secret.Code(c)
	if wire.Option(c, &s.amendment); s.amendment != nil {
		s.progress.Code(c)
	}
	for i := range s.keys {
		s.keys[i].Code(c)
	}
	codeKey := func(k *record.Key) { k.Code(c) }
	codeMap(c, s.members, cmp.Compare[uint16], c.U16)
	codeMap(c, s.nodes, compareBytes, codeKey)
	codeMap(c, s.directories, cmp.Compare[uint32], c.U32)
	codeMap(c, s.relays, compareBytes, codeKey)
	if !c.Before(formatOf4) {
		s.bundled.Code(c)
		for _, id := range slices.Sorted(maps.Keys(s.members)) {
			s.members[id].CutOff.Code(c)
		}
	}
	if !c.Before(formatOf5) {
		c.Bool(&s.resuming)
		s.succession.Code(c)
		codeMap(c, s.revoked, compareBytes, codeKey)
		for _, id := range slices.Sorted(maps.Keys(s.members)) {
			s.members[id].Unconfirmed.Code(c)
		}
		s.fronts.Code(c)
	}
	if c.More() {
		s.skipConsents(c)
	}
}

func compareBytes[T ~[32]byte](a, b T) int { return bytes.Compare(a[:], b[:]) }

// codeMap codes a map in the order of its keys.
func codeMap[K comparable, V any, P interface {
	*V
	wire.Coder
}](c *wire.Codec, m map[K]*V, compare func(a, b K) int, key func(*K)) {
	keys := slices.SortedFunc(maps.Keys(m), compare)
	wire.ListOf(c, &keys, math.MaxInt32, func(k *K) {
		if key(k); c.Reading() {
			m[*k] = new(V)
		}
		P(m[*k]).Code(c)
	})
}

func (m *member) Code(c *wire.Codec) {
	c.U64(&m.Sequence)
	c.Time(&m.Clock)
	m.Salt.Code(c)
	m.Approves.Code(c)
	wire.List(c, &m.Candidates, maxCandidates)
	m.Silent.Code(c)
}

func (n *node) Code(c *wire.Codec) {
	n.Peer.Code(c)
	c.Bool(&n.Listed)
	c.U32(&n.Proven)
	c.Bool(&n.Down)
	c.U32(&n.Since)
	wire.ListOf(c, &n.Doubters, record.MaxMembers, c.U16)
}

func (d *directory) Code(c *wire.Codec) {
	d.Header.Code(c)
	wire.List(c, &d.Nodes, keyspace.MaxNodes)
	c.U8(&d.Prefix4)
	c.U8(&d.Prefix6)
	d.Draw.Code(c)
	c.Bool(&d.Drawn)
	c.Bool(&d.Issued)
}

func (r *relay) Code(c *wire.Codec) {
	r.Commitment.Code(c)
	c.Bytes(&r.ContactBackup, message.MaxToken)
	r.Operator.Code(c)
	c.U64(&r.Attachment)
	c.Time(&r.Reported)
}
