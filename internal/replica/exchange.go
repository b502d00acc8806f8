package replica

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

const (
	// Tick is how often Due must be called while it reports work pending.
	Tick = 250 * time.Millisecond
	// StepTimeout is how long to wait for each reply of an exchange.
	StepTimeout = 5 * time.Second

	// Repair waits for the relay's own writes to land, and then goes to one
	// peer at a time. A row in which nothing changes exchanges nothing.
	repairDelay = time.Second
	repairGap   = 500 * time.Millisecond
	maxBackoff  = 4 * time.Second
)

// A peer is another replica of a shelf's row.
type peer struct {
	record.Peer
	agreed   uint64 // it held all that this version of the shelf did
	heard    bool   // an exchange with it has finished since the shelf was opened
	sure     bool   // and it had caught up by then
	busy     bool   // an exchange is under way
	failures int    // in a row
	retryAt  time.Duration
}

// An Exchange brings two replicas level, both ways. Send Request to To, signed,
// and pass what comes of it to Continue.
type Exchange struct {
	To      record.Peer
	Request *Sync

	shelf     *shelf
	peer      *peer
	version   uint64
	peerReady bool
	give      []Slot
	take      []Stamp
}

// Due returns the exchanges to start now, and whether more are pending.
func (r *Replica) Due(now Now) (due []*Exchange, pending bool) {
	for _, s := range r.shelves {
		if !s.active(r.network.Params(), now) {
			continue
		}
		ready := r.ready(s, now)
		for _, p := range slices.Clone(s.peers) {
			urgent := !ready && !p.heard
			if !urgent && (p.agreed == s.version || len(s.entries) == 0) {
				continue
			}
			pending = true
			if p.busy || now.Up < p.retryAt || !urgent && now.Up < s.nextRepair {
				continue
			}
			if !urgent {
				s.nextRepair = now.Up + repairGap
				s.peers = append(slices.DeleteFunc(s.peers, func(o *peer) bool { return o == p }), p)
			}
			p.busy = true
			first := &Sync{Epoch: s.epoch(), Row: s.row.Index(), Summary: new(s.summarize())}
			due = append(due, &Exchange{To: p.Peer, Request: first, shelf: s, peer: p, version: s.version})
		}
	}
	return due, pending
}

// Continue takes the reply to x.Request, or the error that came instead. It
// reports whether x.Request now holds a further step.
func (r *Replica) Continue(x *Exchange, reply message.Reply, err error, now Now) bool {
	var got Synced
	if err == nil {
		err = reply.Decode(&got)
	}
	if err == nil {
		err = r.absorb(x, &got, now)
	}
	if err == nil && len(x.give)+len(x.take) > 0 {
		x.next()
		return true
	}
	p := x.peer
	p.busy = false
	if err != nil {
		p.retryAt = now.Up + min(Tick<<min(p.failures, 8), maxBackoff)
		p.failures++
		return false
	}
	p.failures, p.agreed = 0, max(p.agreed, x.version)
	r.heard(x.shelf, p, x.peerReady, now)
	return false
}

func (r *Replica) absorb(x *Exchange, got *Synced, now Now) error {
	if x.Request.Summary != nil {
		if x.peerReady = got.Ready; !got.Same {
			x.plan(got.Stamps)
		}
		return nil
	}
	if err := r.copyAll(got.Records, now); err != nil {
		return err
	}
	asked := len(x.Request.Want)
	if slices.ContainsFunc(x.take[:asked], x.shelf.lacks) {
		return errors.New("the peer no longer has what it listed")
	}
	x.take = x.take[asked:]
	return nil
}

func (r *Replica) copyAll(records [][]byte, now Now) error {
	for _, raw := range records {
		if err := r.copyIn(raw, now); err != nil {
			return err
		}
	}
	return nil
}

// plan works out what each side lacks.
func (x *Exchange) plan(listed []Stamp) {
	theirs := make(map[Slot]Stamp, len(listed))
	for _, stamp := range listed {
		if theirs[stamp.Slot] = stamp; x.shelf.lacks(stamp) {
			x.take = append(x.take, stamp)
		}
	}
	for _, mine := range x.shelf.stamps() {
		if other, ok := theirs[mine.Slot]; !ok || mine.supersedes(other) {
			x.give = append(x.give, mine.Slot)
		}
	}
}

func (x *Exchange) next() {
	n := min(len(x.give), syncBatch)
	x.Request = &Sync{Epoch: x.Request.Epoch, Row: x.Request.Row, Records: x.shelf.records(x.give[:n])}
	x.give = x.give[n:]
	for _, stamp := range x.take[:min(len(x.take), syncBatch)] {
		x.Request.Want = append(x.Request.Want, stamp.Slot)
	}
}

// Sync answers one step of a peer's exchange, even while catching up: if all
// of a row restart together, each has only the others to catch up with.
func (r *Replica) Sync(from record.Key, q *Sync, now Now) message.Reply {
	s := r.shelf(q.Epoch, q.Row)
	if s == nil {
		return r.absent(q.Epoch)
	}
	i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.Key == from })
	if i < 0 {
		return message.Decline(message.Refused, "not a replica of that row")
	}
	p := s.peers[i]
	p.retryAt = 0 // It is evidently back.
	if err := r.copyAll(q.Records, now); err != nil {
		return message.Decline(message.Refused, err.Error())
	}
	answer := &Synced{Ready: r.ready(s, now), Records: s.records(q.Want)}
	switch {
	case q.Summary == nil:
	case *q.Summary == s.summarize():
		answer.Same = true
		p.failures, p.agreed = 0, s.version
	default:
		answer.Stamps = s.stamps()
	}
	return message.Answer(answer)
}
