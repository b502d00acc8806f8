package council

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// A restore learns from the gateways what the council has published. So that it can learn all of
// that, a member signs a directory only once the gateways have saved its draft. It waits for all of
// them, since any one may lie. It makes do with one only for the present epoch and the next, or a
// dead gateway would stop the network.

const (
	// undraftedAfter is how long a draft is held up before the member's health says so.
	undraftedAfter = 10 * time.Minute
	// draftsAskedEvery is the longest pause between questions about a draft that can wait.
	draftsAskedEvery = time.Minute
)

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
	since   time.Time
	lacking []string  // the URLs of the gateways that did not show it when last asked
	first   time.Time // when one did
	cleared bool      // it may be signed
}

// awaitGateways keeps m.savedDrafts and m.undrafted current, until ctx ends.
func (m *member) awaitGateways(ctx context.Context) {
	var pending []*pendingDraft
	var asked time.Time
	for host.Sleep(ctx, dutyInterval) {
		before := pending
		pending = nil
		for _, d := range m.drafts() {
			if i := slices.IndexFunc(before, func(p *pendingDraft) bool { return p.Same(&d) }); i >= 0 {
				pending = append(pending, before[i])
			} else {
				pending = append(pending, &pendingDraft{Draft: d, since: time.Now()})
			}
		}
		roster := m.Network.Roster()
		due := slices.ContainsFunc(pending, func(p *pendingDraft) bool {
			return !p.cleared && (m.isNeeded(p.Header.Epoch) || time.Since(asked) > min(time.Since(p.since)/8, draftsAskedEvery))
		})
		if due {
			m.askGateways(ctx, roster.Gateways, pending)
			asked = time.Now()
		}
		var saved placement.Drafts
		for _, p := range pending {
			if p.cleared {
				saved = append(saved, p.Draft)
			}
		}
		m.undrafted.Store(new(heldUp(roster, pending)))
		if m.savedDrafts.Store(&saved); due {
			host.Sleep(ctx, dutyInterval)
		}
	}
}

// askGateways clears the drafts that enough gateways show. It asks them all each time, since an earlier answer may have outlived its disk.
func (m *member) askGateways(ctx context.Context, gateways []record.Gateway, pending []*pendingDraft) {
	ctx, cancel := context.WithTimeout(ctx, min(max(m.Network.Params().Epoch/8, time.Second), answerTimeout))
	defer cancel()
	var wg sync.WaitGroup
	held, errs := make([]placement.Drafts, len(gateways)), make([]error, len(gateways))
	earliest := slices.MinFunc(pending, func(a, b *pendingDraft) int { return cmp.Compare(a.Header.Epoch, b.Header.Epoch) })
	for i, g := range gateways {
		wg.Go(func() { held[i], errs[i] = m.source.DraftsAt(ctx, g, earliest.Header.Epoch) })
	}
	wg.Wait()
	for _, p := range pending {
		p.lacking = nil
		for i, g := range gateways {
			shown := errs[i] == nil && slices.ContainsFunc(held[i], func(d placement.Draft) bool { return d.Same(&p.Draft) })
			if !shown && !errors.Is(errs[i], directory.ErrKeepsNoDrafts) { // An older version fetches the directory as soon as it is signed.
				p.lacking = append(p.lacking, g.URL)
			}
		}
		if len(p.lacking) == len(gateways) {
			continue
		}
		if p.first.IsZero() {
			p.first = time.Now()
		}
		p.cleared = p.cleared || len(p.lacking) == 0 || m.isNeeded(p.Header.Epoch) && time.Since(p.first) > gatewayPatience
	}
}

// isNeeded reports whether a directory is for the present epoch or the next, to which relays write ahead.
func (m *member) isNeeded(epoch uint32) (needed bool) {
	m.machine.view(func(s *state.State) { needed = epoch <= s.Epoch()+1 })
	return needed
}

// heldUp tells the operator which gateways have long kept a directory from being signed.
func heldUp(roster *record.Roster, pending []*pendingDraft) error {
	i := slices.IndexFunc(pending, func(p *pendingDraft) bool { return !p.cleared && time.Since(p.since) > undraftedAfter })
	switch {
	case i < 0:
		return nil
	case len(pending[i].lacking) == len(roster.Gateways):
		return errUndrafted
	}
	return metrics.Public("the council holds directories back until they are needed, since these gateways do not save its drafts: " +
		strings.Join(pending[i].lacking, " ") + ". Start them, or remove them by an amendment")
}

// mayIssue reports whether this member may sign an epoch's directory.
func (m *member) mayIssue(s *state.State, epoch uint32) bool {
	saved := m.savedDrafts.Load()
	return saved != nil && slices.ContainsFunc(s.Drafts(), func(t *placement.Table) bool {
		return t.Header().Epoch == epoch && slices.ContainsFunc(*saved, func(d placement.Draft) bool { return d.Header.Same(t.Header()) })
	})
}
