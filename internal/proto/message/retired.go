package message

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// What is here is sent by nothing, and goes with its last user.

// A Complaint says that a home's relays do not work for one of its clients.
type Complaint struct {
	Time  time.Time    // when the latest dials that failed should have reached them
	Tried []record.Key // the relays that the client knows
	// Hasty says that the dials waited only a round trip, so a busy relay might still have
	// answered. It proves no block.
	Hasty bool
}

// MaxTried bounds Complaint.Tried.
const MaxTried = 2 * record.Seats

func (k *Complaint) Code(c *wire.Codec) {
	c.Time(&k.Time)
	wire.List(c, &k.Tried, MaxTried)
	c.Bool(&k.Hasty)
}

// SetFull names the relays that a moving client has reached, and that had no room for it.
func (m *HomeRequest) SetFull(relays []record.Key) {
	if relays = relays[:min(len(relays), record.Seats)]; len(relays) == 0 {
		return
	}
	field := []byte{byte(len(relays))}
	for _, key := range relays {
		field = append(field, key[:]...)
	}
	m.Extension = record.Extension(field)
}

// Full returns what SetFull was given. An extension that is too short for its count names none.
func (m *HomeRequest) Full() (relays []record.Key) {
	const size = len(record.Key{})
	field := []byte(m.Extension)
	if len(field) == 0 || len(field) < 1+size*int(field[0]) {
		return nil
	}
	for i := range int(field[0]) {
		relays = append(relays, record.Key(field[1+size*i:]))
	}
	return relays
}

// Leaving is what a moving client says, so that members do not spend its voucher when it would no longer want that.
type Leaving struct {
	Time time.Time // when it asked
	// Insists says that the council has just named a relay that it could not use. Otherwise it
	// would rather stay, if its home has a relay that is not in Tried.
	Insists bool
	Tried   []ShortKey
}

// A ShortKey is the start of a relay's key. Whole ones would not fit in an extension.
type ShortKey [8]byte

// Short returns the start of a key.
func Short(key record.Key) ShortKey { return ShortKey(key[:]) }

// SetLeaving must follow SetFull.
func (m *HomeRequest) SetLeaving(l Leaving) {
	field := binary.BigEndian.AppendUint64([]byte(cmp.Or(m.Extension, "\x00")), uint64(l.Time.UnixMilli()))
	if l.Insists {
		field = append(field, 1)
	} else {
		field = append(field, 0)
	}
	tried := l.Tried[:min(len(l.Tried), MaxTried)]
	field = append(field, byte(len(tried)))
	for _, key := range tried {
		field = append(field, key[:]...)
	}
	m.Extension = record.Extension(field)
}

// Leaving returns what SetLeaving was given. An older client gives nothing.
func (m *HomeRequest) Leaving() (l Leaving, ok bool) {
	l, _, ok = m.leaving()
	return l, ok
}

// leaving also returns the rest of the extension.
func (m *HomeRequest) leaving() (l Leaving, rest []byte, ok bool) {
	const fixed, size = 10, len(ShortKey{})
	field := []byte(m.Extension)
	if len(field) > 0 {
		field = field[min(len(field), 1+len(record.Key{})*int(field[0])):]
	}
	if len(field) < fixed || len(field) < fixed+size*int(field[9]) {
		return l, nil, false
	}
	l.Time, l.Insists = time.UnixMilli(int64(binary.BigEndian.Uint64(field))), field[8] != 0
	for key := range slices.Chunk(field[fixed:fixed+size*int(field[9])], size) {
		l.Tried = append(l.Tried, ShortKey(key))
	}
	return l, field[fixed+size*int(field[9]):], true
}

// MaxFullWithGift is the most relays that SetFull may be given, if the extension is to have room for SetGift.
const MaxFullWithGift = 3

// Complainant returns the identity whose home a complaint is about.
func (m *HomeRequest) Complainant() record.Key {
	if m.From != nil {
		return *m.From
	}
	return m.Identity
}

// VerifyComplainant checks only the signature of the identity that complains.
// That is enough to tell it of its own home.
func (m *HomeRequest) VerifyComplainant(network record.Hash) error {
	signature := &m.Signature
	if m.From != nil {
		signature = m.FromSignature
	}
	if signature == nil || !m.Complainant().Verify(m.statement(network), *signature) {
		return record.ErrForged
	}
	return nil
}

type CheckResult = Result

const (
	Alive Result = iota + 10
	Refilled
	Vacant
	Unheard
	Stalled
	Blocked
	CheckResults
)
