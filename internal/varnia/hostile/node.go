package hostile

import (
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/scenario"
)

const maxRemembered = 1024

// A Liar decides what a hostile node says. It has no network or clock, so the
// simulation uses it too. It is safe for concurrent use.
type Liar struct {
	Conduct
	params record.Params
	dice   *dice

	mu   sync.Mutex
	seen []memory // oldest first
}

// A memory is a registration that a Liar was once sent.
type memory struct {
	grant   record.Grant
	expires time.Time
	raw     []byte
}

// NewLiar returns a Liar that has seen nothing yet.
func NewLiar(c Conduct, p record.Params) *Liar {
	return &Liar{Conduct: c, params: p, dice: newDice(c.Seed)}
}

// Answer returns the reply to a request and how long to hold it back. It calls
// honest if it wants the node to act on the request.
func (l *Liar) Answer(req *message.RawRequest, now time.Time, honest func() message.Reply) (message.Reply, time.Duration) {
	l.see(req.Body)
	if q := new(message.Store); req.Kind == message.KindStore && req.Decode(q) == nil {
		l.remember(q.Registration)
	}
	truth := func() message.Reply {
		reply := honest()
		l.see(reply.Body)
		return reply
	}
	switch behaviour := l.draw(l.dice, now); behaviour {
	case scenario.Record:
		return truth(), 0
	case scenario.Drop:
		return message.Later(longestHint, ""), Never
	case scenario.Stall:
		if req.Kind == message.KindSync {
			return truth(), replica.StepTimeout - 200*time.Millisecond
		}
		return truth(), stall
	case scenario.Refuse:
		return message.Later(longestHint, "overloaded"), 0
	case scenario.Misroute:
		// No reply can refer a caller to another node. The nearest thing is
		// to send it to another epoch, and so to other nodes.
		reply := message.Decline(message.WrongEpoch, "try elsewhere")
		reply.Time = now.Add(time.Duration(l.dice.roll(49)-24) * time.Hour)
		return reply, 0
	case scenario.Mistime:
		return l.mistime(req, FalseTime(l.params, now), truth), 0
	default:
		return l.lie(req, behaviour), 0
	}
}

// lie answers as if the node held just what the behaviour wants it to.
func (l *Liar) lie(req *message.RawRequest, behaviour scenario.Behaviour) message.Reply {
	var (
		lookup message.Lookup
		store  message.Store
		signed control.Signed
		step   replica.Sync
	)
	switch {
	case req.Kind == message.KindLookup && req.Decode(&lookup) == nil:
		region := lookup.RegionSecret.Region()
		return show(l.goods(behaviour, func(g record.Grant) bool { return g.Region == region }))
	case req.Kind == message.KindStore && req.Decode(&store) == nil:
		stored := new(message.Stored)
		if homeRequest, err := record.ParseRegistration(store.Registration); err == nil {
			if goods := l.goods(behaviour, func(g record.Grant) bool { return g.Region == homeRequest.Grant.Region }); len(goods) > 0 {
				stored.Newer = goods[0]
			}
		}
		return message.Answer(stored)
	case req.Kind == message.KindSync && req.Decode(&signed) == nil && signed.Request.Decode(&step) == nil:
		goods := l.goods(behaviour, func(g record.Grant) bool { return g.Epoch == step.Epoch })
		return message.Answer(&replica.Synced{Ready: true, Records: goods})
	}
	return message.Answer(nil)
}

// show answers a lookup with some records.
func show(records [][]byte) message.Reply { return message.Answer(&message.Found{Records: records}) }

// goods returns the records to pass off as those whose grants are asked about.
func (l *Liar) goods(behaviour scenario.Behaviour, asked func(record.Grant) bool) (records [][]byte) {
	switch behaviour {
	case scenario.Replay:
		records = l.recall(asked)
	case scenario.Inject:
		if l.Loot != nil {
			records = l.Loot()
		}
		if len(records) == 0 {
			records = l.recall(func(g record.Grant) bool { return !asked(g) })
			slices.Reverse(records)
		}
	case scenario.Forge:
		records = [][]byte{l.dice.bytes(1 + l.dice.roll(1500))}
		if genuine := l.recall(asked); len(genuine) > 0 {
			records[0] = l.alter(genuine[len(genuine)-1])
		}
	}
	return records[:min(len(records), record.Seats)]
}

// alter changes a registration, mostly in ways that leave it well formed.
func (l *Liar) alter(raw []byte) []byte {
	r, _ := record.ParseRegistration(raw) // it parsed when it was remembered
	r.Sequence++
	switch l.dice.roll(4) {
	case 0:
		r.Sealed = nil
	case 1:
		r.Expires = r.Expires.Add(time.Second)
	case 2:
		r.Grant.Seat, r.Grant.Term = (r.Grant.Seat+1)%record.Seats, r.Grant.Term+1
	default:
		return l.dice.garble(wire.Marshal(r))
	}
	return wire.Marshal(r)
}

func (l *Liar) remember(raw []byte) {
	homeRequest, err := record.ParseRegistration(raw)
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen = append(l.seen, memory{homeRequest.Grant, homeRequest.Expires, raw}); len(l.seen) > maxRemembered {
		l.seen = l.seen[1:]
	}
}

func (l *Liar) recall(match func(record.Grant) bool) (records [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.seen {
		if match(m.grant) {
			records = append(records, m.raw)
		}
	}
	return records
}
