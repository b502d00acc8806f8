package council

import (
	"context"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/atlas"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/rpc"
)

// A member cannot tell whether the whole council has just been restored from a
// backup. So whenever it starts, it asks the gateways what the council has
// published, and until then signs no directory that was due before it started.

const (
	// A gateway has longer to answer each time that it is asked.
	minSurveyTimeout = 3 * time.Second
	maxSurveyTimeout = 30 * time.Second
	surveyPause      = time.Second
)

// published is what this member has learned from gateways and other mirrors, and
// the state may have forgotten. It is safe for concurrent use.
type published struct {
	mu      sync.Mutex
	asked   bool                       // the gateways have had one chance to answer
	unsure  uint32                     // it signs no directory for an epoch before this
	headers map[uint32]keyspace.Header // certified, and found while starting
	tables  map[uint32]*keyspace.Table // for the headers that the state has recalled
}

func newPublished() *published {
	return &published{unsure: math.MaxUint32, headers: map[uint32]keyspace.Header{}, tables: map[uint32]*keyspace.Table{}}
}

// reconcile takes out of a tick whatever could contradict what is published.
func (p *published) reconcile(s *state.State, t *state.Tick, n *record.Network) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.asked {
		t.Approve = nil // it may have passed already, in a history that was lost
	}
	s.Reconcile(t, state.Published{Network: n, Headers: p.headers, Unsure: p.unsure})
}

// note records the result of one round of the survey.
func (p *published) note(headers []keyspace.Header, unsure uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, h := range headers {
		p.headers[h.Epoch] = h
	}
	p.asked, p.unsure = true, unsure
}

func (p *published) table(epoch uint32) *keyspace.Table {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tables[epoch]
}

// source returns a way to fetch from mirrors. Only Fetch needs a client.
func (m *member) source(client *rpc.Client) *atlas.Source {
	dir := filepath.Dir(filepath.Join(m.Dir, networkFile))
	unused := m.Host.NewClock() // a member keeps its own time
	return atlas.NewSource(atlas.Config{Dir: dir, Network: m.Network, Clock: unused, Client: client, Dial: m.Host.Dial, Log: m.Log})
}

// survey asks until every gateway has answered, since any one may be lying or
// have lost its disk. It gives up on the silent after a lease.
func (m *member) survey(ctx context.Context) {
	if !m.awaitCaughtUp(ctx) {
		return
	}
	p, began, source := m.Network.Params(), time.Now(), m.source(nil)
	first := max(m.epoch(), 1) - 1
	// A lost history may have issued directories as far ahead as is due by now.
	unsure := p.EpochAt(m.clock.Now().Add(p.Slack())) + p.Ahead + 1
	patience := p.Lease
	m.machine.view(func(s *state.State) {
		if !s.Opened() {
			patience = 0 // a new network's gateways need not be up yet
		}
	})
	var answered []record.Gateway
	silent := func() []record.Gateway {
		listed := slices.Clone(m.Network.Roster().Gateways)
		return slices.DeleteFunc(listed, func(g record.Gateway) bool { return slices.Contains(answered, g) })
	}
	for {
		round, cancel := context.WithTimeout(ctx, min(minSurveyTimeout+time.Since(began), maxSurveyTimeout))
		headers, more := source.Survey(round, silent(), first)
		cancel()
		answered = append(answered, more...)
		if ctx.Err() != nil {
			return
		}
		if len(silent()) == 0 || time.Since(began) >= patience {
			m.published.note(headers, 0)
			break
		}
		m.published.note(headers, unsure)
		host.Sleep(ctx, surveyPause)
	}
	if count := len(silent()); count > 0 {
		m.Log.Warn("some gateways did not say which directories they hold; going on without them", "count", count)
	}
}

// awaitCaughtUp reports whether the member caught up before ctx ended.
func (m *member) awaitCaughtUp(ctx context.Context) bool {
	for {
		if _, ok := m.caughtUp(); ok {
			return true
		}
		if !host.Sleep(ctx, clockInterval) {
			return false
		}
	}
}

// fetchRecalled keeps the tables that the state has only headers for, so that a
// server with an empty disk finds them here like any other.
func (m *member) fetchRecalled(ctx context.Context) {
	client := rpc.NewClient(m.Network, rpc.PoolConfig{Dial: m.Host.Dial})
	defer client.Close()
	source := m.source(client)
	for host.Sleep(ctx, surveyPause) {
		var recalled map[uint32]keyspace.Header
		m.machine.view(func(s *state.State) { recalled = s.Recalled() })
		m.published.keep(recalled)
		for _, epoch := range slices.Sorted(maps.Keys(recalled)) {
			if m.published.table(epoch) == nil {
				source.Fetch(ctx, &message.AskDirectory{Epoch: epoch}, 1, func(reply message.Reply) error {
					return m.published.addTable(m.Network, recalled[epoch], reply)
				})
			}
		}
	}
}

// keep forgets the tables for all but these headers.
func (p *published) keep(headers map[uint32]keyspace.Header) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.tables, func(epoch uint32, t *keyspace.Table) bool { return !t.Header().Same(headers[epoch]) })
}

// addTable keeps the directory in a reply, if it is the one that want certifies.
func (p *published) addTable(n *record.Network, want keyspace.Header, reply message.Reply) error {
	var d keyspace.Directory
	if err := reply.Decode(&d); err != nil {
		return err
	}
	if !d.Header.Same(want) {
		return record.ErrForged
	}
	table, err := d.Verify(n)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tables[want.Epoch] = table
	return nil
}
