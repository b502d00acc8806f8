// Package member has what the parts of one council member share: its state and ledger, its clock, and how it refuses a request.
//
// It trusts the ledger for the state, and a majority of members for the time.
package member

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"example.com/hopscotch/internal/council/batch/gather"
	"example.com/hopscotch/internal/council/bundler"
	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/puzzlecheck"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	// AnswerTimeout bounds every request, within what a gateway will wait.
	AnswerTimeout = 5 * time.Second
	// A request that reads all of something has this cost in Core.Scans, which saves up 16 of them.
	ScanCost       = quota.MaxPiece / 16
	scansPerSecond = 50
)

// A Core is what every part of one member shares. Its fields are set before any part runs.
type Core struct {
	Dir     string
	Seed    record.Seed
	Signer  record.Signer
	Network *record.Network // extended as rosters are agreed
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry
	Started time.Time

	Clock     *Clock
	Machine   *Machine
	Ledger    *ledger.Ledger
	Moves     *bundler.Queue
	Witnesses *recovery.Witnesses
	Rivals    *recovery.Rivals
	Members   *rpc.Client // for the other members
	Declared  func() bool // whether the operator has declared a restore

	Scans   *directory.Budget
	Backlog admission.Backlog // of requests refused after they were opened
	Shed    *metrics.Count

	signatures gather.Gatherer
	refused    *metrics.Count
}

// Open loads the clock, and sets the fields that need no ledger. It needs Dir, Seed, Network, Host and Metrics.
func (m *Core) Open() error {
	m.Signer, m.Started = m.Seed.Signer(), time.Now()
	m.Members = rpc.NewClient(m.Network, rpc.PoolConfig{Dial: m.Host.Dial})
	m.Scans = directory.NewBudget(scansPerSecond * ScanCost)
	m.Shed = m.Metrics.Counter("council_shed_total", "Requests turned away with a hint for lack of room.")
	m.refused = m.Metrics.Counter("council_refused_total", "Requests that were malformed, forged or expired.")
	m.Clock = &Clock{Clock: m.Host.NewClock()}
	m.Moves = bundler.New(bundler.Config{View: m.View, Network: m.Agreed, Now: m.Clock.Now, Wake: func() { m.Ledger.Wake() }})
	return m.Clock.Load(m.Dir)
}

// ID returns this member's ID if it may speak for the council: it has the latest
// state, knows the time, is in the roster, has declared no restore, and knows of no rival era.
func (m *Core) ID() (uint16, bool) {
	self, listed := m.Agreed().Roster().MemberByKey(m.Signer.Key())
	return self.ID, listed && m.Ledger.Ready() && m.Clock.mayDecide() && !m.Declared() && m.Rivals.Check() == nil
}

// View calls f, which must not block, with the committed state.
func (m *Core) View(f func(*state.State)) { m.Machine.view(f) }

// Agreed returns the network as the state has it, which may be behind Network.
func (m *Core) Agreed() *record.Network { return m.Machine.network.Load() }

// Roster returns the newest in this member's state.
func (m *Core) Roster() *record.Roster { return m.Agreed().Roster() }

// Busy refuses a request for lack of room, with a hint.
func (m *Core) Busy() message.Reply {
	m.Shed.Inc()
	return message.Later(m.Backlog.Hint(), "the council is busy")
}

// Table returns an epoch's directory, or nil.
func (m *Core) Table(epoch uint32) (t *placement.Table) {
	m.View(func(s *state.State) { t = s.Table(epoch) })
	return t
}

// Epoch returns the present one.
func (m *Core) Epoch() uint32 { return m.Network.Params().EpochAt(m.Clock.Now()) }

// Failed turns an error into a refusal if the request was at fault, and
// otherwise into a retry hint.
func (m *Core) Failed(err error) message.Reply {
	for _, fault := range []error{wire.ErrMalformed, record.ErrForged, record.ErrExpired, puzzle.ErrWrong} {
		if errors.Is(err, fault) {
			m.refused.Inc()
			return message.Decline(message.Refused, err.Error())
		}
	}
	switch {
	case errors.Is(err, ledger.ErrFull), errors.Is(err, puzzlecheck.ErrBusy):
		return m.Busy()
	case errors.Is(err, context.DeadlineExceeded):
		return message.Later(time.Second, "the council could not decide in time")
	}
	return message.Later(time.Second, err.Error())
}

// ErrClock is what Timely returns.
var ErrClock = errors.New("the time in the request is wrong: take it from this reply")

// Timely checks the time in a signed request, to limit replays.
func (m *Core) Timely(t time.Time) error {
	if m.Clock.Now().Sub(t).Abs() > state.Window {
		return ErrClock
	}
	return nil
}

// Signed decodes a signed request into q, and returns who signed it.
func (m *Core) Signed(req *message.RawRequest, q message.Request) (record.Key, error) {
	var signed control.Signed
	if req.Decode(&signed) != nil || signed.Verify(m.Network.ID(), q) != nil {
		return record.Key{}, record.ErrForged
	}
	return signed.From, m.Timely(signed.Time)
}
