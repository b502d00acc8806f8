package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// A walk makes random blocks for a tiny network. Every role draws its keys from one small set, which
// has their negatives too. Clients' signatures are left out, since Apply does not look at them.
type walk struct {
	*table
	*rand.Rand
	relays, keys int
	calm         int // one block in so many has clients' requests
	carriers     []uint8
	steps        []time.Duration
	silent       Portals
	mark         func(Portals) Portals // what members make of silent
	approve      *record.Roster
	asked        []message.HomeRequest
}

// walkOrigin returns a council with its keys, nodes and three portals, of which two are siblings.
func walkOrigin(t testing.TB) *table {
	x := earlierCouncil(t, 4).opened()
	next := x.rosterOf(1, 2, 3, 4)
	next.Portals = walkPortals()
	x.settle(approving(next), 1, 2, 3, 4)
	return x
}

func walkPortals() (portals []record.Portal) {
	for i := range 3 {
		portals = append(portals, record.Portal{Key: keyOf("portal", i), Operator: keyOf("operator", i/2)})
	}
	return portals
}

func newWalk(origin *table, seed uint64) *walk {
	w := &walk{table: origin.copied(), Rand: rand.New(rand.NewPCG(seed, 0)), mark: func(p Portals) Portals { return p }}
	w.relays, w.keys, w.calm = 1+w.IntN(7), oneOf(w, 3, 3, 20), oneOf(w, 1, 1, 20)
	w.carriers = oneOf(w, []uint8{1}, []uint8{1, 1, 2, reach.Web, reach.Punched})
	epoch := w.network.Params().Epoch
	w.steps = oneOf(w, []time.Duration{time.Minute}, []time.Duration{time.Hour, epoch}, []time.Duration{epoch, 3 * epoch, 40 * epoch})
	return w
}

func oneOf[T any](w *walk, options ...T) T { return options[w.IntN(len(options))] }

func (w *walk) oneIn(n int) bool { return w.IntN(n) == 0 }

// key returns one of a few, which slowly give way to others.
func (w *walk) key() record.Key {
	key := keyOf("any", len(w.asked)/2+w.IntN(w.keys))
	if w.oneIn(8) {
		key = negative(key)
	}
	return key
}

func negative(key record.Key) record.Key {
	key[31] ^= 0x80
	return key
}

// usedKey is key, but prefers one that has asked for a home.
func (w *walk) usedKey() record.Key {
	if len(w.asked) == 0 || w.oneIn(8) {
		return w.key()
	}
	return oneOf(w, w.asked...).Identity
}

// block returns the next block's hash and entries.
func (w *walk) block() (record.Hash, []Entry) {
	if w.time = w.time.Add(15 * time.Second); w.oneIn(20 / len(w.steps) / len(w.steps)) {
		w.time = w.time.Add(oneOf(w, w.steps...))
	}
	if w.oneIn(5 + 20*len(w.silent)) {
		w.silent = nil
		for range w.IntN(3) {
			w.silent = append(w.silent, keyOf("portal", w.IntN(3)))
		}
	}
	if w.oneIn(150) {
		w.approve = w.rosterOf(oneOf(w, upTo(4), upTo(4), upTo(5))...)
		w.approve.Portals = walkPortals()[w.IntN(2) : 2+w.IntN(2)]
	}
	var block []Entry
	for _, m := range w.network.Roster().Members {
		if !w.oneIn(8) {
			block = append(block, w.memberReport(int(m.ID), w.observe))
		}
	}
	if h := w.Handover(); h != nil {
		block = append(block, Entry{Pledge: must(h.Pledge(w.network.EraID(), seedOf("member", int(oneOf(w, w.Awaited()...).ID))))})
	}
	for range w.IntN(3) {
		block = append(block, w.event())
	}
	for range w.IntN(3) {
		if w.oneIn(w.calm) {
			block = append(block, Entry{HomeRequest: w.request()})
		}
	}
	w.Shuffle(len(block), func(i, j int) { block[i], block[j] = block[j], block[i] })
	return record.Hash{byte(w.Uint32()), byte(w.Uint32())}, block
}

func (w *walk) observe(r *MemberReport) {
	r.Silent, r.Approve = new(w.mark(slices.Clone(w.silent))), w.approve
	if !w.oneIn(10) { // They are slow to check.
		r.BeaconParts = nil
	}
	switch node := nodeOf(w.IntN(12)); w.IntN(6) {
	case 0:
		r.Admit = []record.Peer{node}
	case 1:
		r.Up = []record.Key{node.Key}
	case 2:
		r.Down = []record.Key{node.Key}
	}
	if home, ok := w.seating.HomeOf(w.usedKey()); ok {
		r.Wanted, r.Used = []seating.HomeID{home}, []Seat{{home, keyOf("any", w.IntN(w.relays))}}
	}
}

func (w *walk) event() Entry {
	i, portals := w.IntN(w.relays), w.network.Roster().Portals
	portal := portals[i%len(portals)]
	if w.oneIn(10) {
		portal = oneOf(w, portals...)
	}
	e := control.Event{Relay: keyOf("any", i), Asked: w.oneIn(2), Refused: i%2 == 0}
	if w.oneIn(4) {
		e.Change = control.Change(1 + w.IntN(int(control.Spent)))
	} else {
		e.Tags = control.Tags{Address: record.Hash{1, byte(i % 6)}, Prefix: record.Hash{byte(i / 2)}, WidePrefix: record.Hash{byte(i / 4)}}
		e.Carrier, e.IPv6, e.PartTime = oneOf(w, w.carriers...), len(w.carriers) > 1 && i%3 == 0, w.oneIn(4)
		e.MaxClients = oneOf[uint32](w, 0, 0, 0, 2)
		e.Consent = seedOf("any", i).Signer().Sign(message.Consent(w.network.ID(), portal.Key))
	}
	number := slices.Index(walkPortals(), portal)
	if slices.Contains(w.silent, portal.Key) && !w.oneIn(20) {
		return w.report(number, w.time)
	}
	return w.report(number, w.time, e)
}

// request returns a home request that would pass Verify if it were signed.
func (w *walk) request() *message.HomeRequest {
	for {
		q := message.HomeRequest{Identity: w.key()}
		q.Voucher = &record.Voucher{Key: oneOf(w, q.Identity, w.key()), Effort: w.network.Params().ClientEffort * oneOf[uint32](w, 1, 1, 4, 16, 256)}
		q.Voucher.Epoch, q.Voucher.Era, q.Voucher.EraName = w.Epoch(), w.network.Roster().Era, w.network.Roster().EraName
		q.Avoid = oneOf(w, nil, nil, []uint8{1}, []uint8{message.AvoidIPv6}, []uint8{reach.NoPunch, reach.StrictLine})
		switch w.IntN(6) {
		case 0:
			q.Identity, q.Voucher = w.usedKey(), nil
		case 1, 2:
			q.From, q.Claim = &q.Voucher.Key, w.oneIn(2)
			if v := w.lately(q).Voucher; v != nil && w.oneIn(3) {
				q.Identity = v.Key
			}
		case 3:
			q.From, q.GiftSignature = new(w.usedKey()), new(record.Signature)
			home, _ := w.seating.HomeOf(*q.From)
			_, relay := w.seating.Prospect(home)
			q.Move = &message.Move{Time: w.time, Relay: relay.Key, Reason: oneOf(w, message.ForBlock, message.ForRoom, message.ForVacancy)}
		case 4:
			q = w.lately(q)
			q.Claim = false
		}
		if q.Epoch, q.Revision = w.Epoch(), record.Revision; q.From != nil {
			q.FromSignature = new(record.Signature)
		}
		signed := func(record.Key, []byte, record.Signature) bool { return true }
		if wire.Unmarshal(wire.Marshal(&q), new(message.HomeRequest)) == nil && q.VerifyWith(signed, w.network.ID()) == nil {
			w.asked = append(w.asked, q)
			return &q
		}
	}
}

// lately returns one of the latest requests, or else the first.
func (w *walk) lately(first message.HomeRequest) message.HomeRequest {
	if len(w.asked) == 0 {
		return first
	}
	return oneOf(w, w.asked[max(0, len(w.asked)-6):]...)
}

func encoded(block []Entry) (raw [][]byte) {
	for _, e := range block {
		raw = append(raw, wire.Marshal(&e))
	}
	return raw
}

// trace takes so many steps, and returns a hash of every digest and every seating on the way.
func (w *walk) trace(blocks int) (sum record.Hash) {
	for range blocks {
		hash, block := w.block()
		_, digest := w.Apply(hash, encoded(block))
		sum = record.Sum("trace", sum[:], digest, w.seating.Snapshot())
	}
	return sum
}
