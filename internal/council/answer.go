package council

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/puzzlecheck"
)

// answerTimeout bounds every request, within what a gateway will wait.
const answerTimeout = 5 * time.Second

func (m *member) answer(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	place := m.waiting.Take(quota.Owner{string(rune(req.Kind))}, giveWay)
	if place == nil {
		return m.busy()
	}
	defer place.Close()

	var handle func(context.Context, uint16, *message.RawRequest) message.Reply
	switch req.Kind {
	case message.KindPing:
		if len(req.Body) > 0 {
			return message.Decline(message.Refused, "a council member is not a node")
		}
		return message.Answer(nil)
	case message.KindEnroller:
		return m.enroller(req)
	case message.KindDeclaration:
		return m.declaration()
	case message.KindVouch:
		handle = m.vouch
	case message.KindHome:
		handle = m.homeRequest
	case message.KindJoin:
		// A solution can be replayed for epochs, so the places are shared by where
		// Joins come from, which unlike a node's address cannot be made up.
		place := m.joins.Take(quota.ByAddress(from.Addr()), giveWay)
		if place == nil {
			return m.busy()
		}
		defer place.Close()
		handle = m.join
	case message.KindPoll:
		return m.poll(ctx, req)
	case message.KindReport:
		return m.report(req)
	case message.KindTag:
		handle = m.tag
	default:
		if req.Kind == message.KindDirectory && m.tooManyDirectories() {
			return m.busy()
		}
		// What the council has signed is good however old this member's copy is.
		return directory.Answer(m.Network, m.table, req)
	}
	id, ok := m.id()
	if !ok {
		return m.failed(ledger.ErrNotReady)
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return handle(ctx, id, req)
}

func (m *member) table(epoch uint32) (t *placement.Table) {
	m.machine.view(func(s *state.State) { t = s.Table(epoch) })
	return t
}

func (m *member) epoch() uint32 { return m.Network.Params().EpochAt(m.clock.Now()) }

// failed turns an error into a refusal if the request was at fault, and
// otherwise into a hint.
func (m *member) failed(err error) message.Reply {
	for _, fault := range []error{wire.ErrMalformed, record.ErrForged, record.ErrExpired, puzzle.ErrWrong} {
		if errors.Is(err, fault) {
			m.counts.refused.Inc()
			return message.Decline(message.Refused, err.Error())
		}
	}
	switch {
	case errors.Is(err, ledger.ErrFull), errors.Is(err, puzzlecheck.ErrBusy):
		return m.busy()
	case errors.Is(err, context.DeadlineExceeded):
		return message.Later(time.Second, "the council could not decide in time")
	}
	return message.Later(time.Second, err.Error())
}

var errClock = errors.New("the time in the request is wrong: take it from this reply")

func (m *member) timely(t time.Time) error {
	if m.clock.Now().Sub(t).Abs() > state.Window {
		return errClock
	}
	return nil
}
