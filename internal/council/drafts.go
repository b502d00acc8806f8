package council

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// A restore learns from the gateways what the council has published. So that it can learn all of
// that, a member signs a directory only once the gateways have saved its draft. It waits for all of
// them, since any one may lie, but after an eighth of an epoch it makes do with one, and sooner if the
// directory is needed soon.

// undraftedAfter is how long no gateway has saved a draft before the member's health says so.
const undraftedAfter = 10 * time.Minute

var errUndrafted = errors.New("no gateway saves the council's drafts, so it issues no directory: start one, and check that members can reach it")

// drafts returns the directories that are drawn and not yet issued.
func (m *member) drafts() (drafts placement.Drafts) {
	m.machine.view(func(s *state.State) {
		for _, table := range s.Drafts() {
			drafts = append(drafts, placement.Draft{Era: s.Network().Roster().Era, Directory: table.Directory()})
		}
	})
	return drafts
}

// offerDrafts answers a gateway.
func (m *member) offerDrafts(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	id, ready := m.id()
	if !ready {
		return m.failed(ledger.ErrNotReady)
	}
	drafts := m.drafts()
	if len(drafts) > 0 && req.Kind == message.KindDraft && !m.directories.Take(ctx, from, int(drafts[0].Header.Shards)) {
		return m.busy()
	}
	for i, d := range drafts {
		drafts[i].Header.Signatures = []record.Vote{{Member: id, Signature: m.signer.Sign(d.Statement(m.Network.ID()))}}
	}
	return directory.AnswerDrafts(drafts, req)
}

// A pendingDraft is what a member knows of a draft that it has yet to sign.
type pendingDraft struct {
	placement.Draft
	since time.Time
	saved map[string]bool // by the gateway's URL
	first time.Time       // when one had
}

// awaitGateways keeps m.savedDrafts current, until ctx ends.
func (m *member) awaitGateways(ctx context.Context) {
	var pending []pendingDraft
	for host.Sleep(ctx, dutyInterval) {
		before := pending
		pending = nil
		for _, d := range m.drafts() {
			if i := slices.IndexFunc(before, func(p pendingDraft) bool { return p.Same(&d) }); i >= 0 {
				pending = append(pending, before[i])
			} else {
				pending = append(pending, pendingDraft{Draft: d, since: time.Now(), saved: map[string]bool{}})
			}
		}
		roster := m.Network.Roster()
		asked := m.askGateways(ctx, roster.Gateways, pending)
		var saved placement.Drafts
		for i, p := range pending {
			if len(p.saved) == 0 {
				continue
			}
			if p.first.IsZero() {
				pending[i].first = time.Now()
			}
			all := !slices.ContainsFunc(roster.Gateways, func(g record.Gateway) bool { return !p.saved[g.URL] })
			if all || time.Since(p.since) > roster.Params.Epoch/8 || m.isUrgent(p.Header.Epoch) && time.Since(pending[i].first) > gatewayPatience {
				saved = append(saved, p.Draft)
			}
		}
		m.undrafted.Store(roster.HasSecondRules() && slices.ContainsFunc(pending, func(p pendingDraft) bool { return len(p.saved) == 0 && time.Since(p.since) > undraftedAfter }))
		if m.savedDrafts.Store(&saved); asked {
			host.Sleep(ctx, dutyInterval)
		}
	}
}

// askGateways notes which drafts each gateway has saved, and reports whether any had to be asked.
func (m *member) askGateways(ctx context.Context, gateways []record.Gateway, pending []pendingDraft) (asked bool) {
	ctx, cancel := context.WithTimeout(ctx, min(max(m.Network.Params().Epoch/8, time.Second), answerTimeout))
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	lacking := slices.DeleteFunc(slices.Clone(gateways), func(g record.Gateway) bool {
		return !slices.ContainsFunc(pending, func(p pendingDraft) bool { return !p.saved[g.URL] })
	})
	for _, g := range lacking {
		wg.Go(func() {
			held, err := m.source.DraftsAt(ctx, g)
			mu.Lock()
			defer mu.Unlock()
			for _, p := range pending {
				if errors.Is(err, directory.ErrKeepsNoDrafts) || err == nil && slices.ContainsFunc(held, func(d placement.Draft) bool { return d.Same(&p.Draft) }) {
					p.saved[g.URL] = true
				}
			}
		})
	}
	wg.Wait()
	return len(lacking) > 0
}

// isUrgent reports whether a directory is needed within an epoch, or is among a network's first.
func (m *member) isUrgent(epoch uint32) (urgent bool) {
	m.machine.view(func(s *state.State) {
		_, begun := s.Beacon(s.Epoch() - 1)
		urgent = !begun || epoch <= s.Epoch()+1
	})
	return urgent
}

// mayIssue reports whether this member may sign an epoch's directory.
func (m *member) mayIssue(s *state.State, epoch uint32) bool {
	if !s.Network().Roster().HasSecondRules() { // before which too few members may offer drafts
		return true
	}
	saved := m.savedDrafts.Load()
	return saved != nil && slices.ContainsFunc(s.Drafts(), func(t *placement.Table) bool {
		return t.Header().Epoch == epoch && slices.ContainsFunc(*saved, func(d placement.Draft) bool { return d.Header.Same(t.Header()) })
	})
}
