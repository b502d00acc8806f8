package council

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// Each member keeps a deposit at every gateway: its last checkpoint, and any amendment that it is about
// to sign. It waits for a receipt in two cases.
//
//   - After a start, if too few members can vouch for its disk. The receipt brings back its checkpoint,
//     which shows a rollback that took the portals too. It also proves that the gateway has the era's
//     roster, so an era in which a member has voted cannot be declared afresh.
//   - Before it signs an amendment, so that a restore gives that no rival.

// gatewayPatience is how long the other gateways are awaited after the first, which may lie.
const gatewayPatience = 5 * time.Second

var errNoGateway = errors.New(`most members have just started, and wait for a gateway to show that their disks are not old. ` +
	`Start one, and check that members can reach it, or see "After a restart" in the operating guide`)

type deposits struct {
	eras, drafts receipts
	approvals    receipts // show only that a gateway has answered since
	approval     atomic.Pointer[approval]
	draft        atomic.Pointer[rosterDraft]
	excused      atomic.Pointer[rosterDraft] // one for which the operator has said to go ahead
}

// An approval is the latest that this member's operator has given.
type approval struct {
	hash    record.Hash
	version uint32
	since   time.Time
	excused atomic.Bool // The operator has said to go ahead.
}

// A rosterDraft is an amendment that this member has signed as a draft.
type rosterDraft struct {
	record.Roster
	since time.Time
}

// receipts holds the latest receipt of one kind from each gateway that has been in the roster, by URL.
type receipts struct{ latest sync.Map }

type receipt struct {
	of record.Hash
	at time.Time
}

func (r *receipts) from(g record.Gateway, of record.Hash) (at time.Time, ok bool) {
	found, _ := r.latest.Load(g.URL)
	last, _ := found.(receipt)
	return last.at, last.of == of
}

func (r *receipts) note(g record.Gateway, of record.Hash) {
	if _, ok := r.from(g, of); !ok {
		r.latest.Store(g.URL, receipt{of, time.Now()})
	}
}

// suffice reports whether every gateway has given a receipt, or one did so a while ago.
func (r *receipts) suffice(gateways []record.Gateway, of record.Hash) bool {
	all := true
	for _, g := range gateways {
		at, ok := r.from(g, of)
		if ok && time.Since(at) > gatewayPatience {
			return true
		}
		all = all && ok
	}
	return all
}

// keepDeposits keeps this member's deposits current, until ctx ends.
func (m *member) keepDeposits(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map
	for ; ctx.Err() == nil; host.Sleep(ctx, directory.DepositInterval) {
		for _, g := range m.Network.Roster().Gateways {
			if _, was := busy.LoadOrStore(g, true); !was {
				wg.Go(func() {
					defer busy.Delete(g)
					m.depositAt(ctx, g)
				})
			}
		}
	}
}

// depositAt returns when ctx ends, or the gateway or this member is not in the roster.
func (m *member) depositAt(ctx context.Context, g record.Gateway) {
	client := gatewayhttp.New(g, m.Host.Dial)
	defer client.Close()
	var held control.Deposit
	var last time.Time
	pace := rate.NewLimiter(rate.Every(directory.DepositInterval), directory.DepositBurst)
	for ; ctx.Err() == nil; host.Sleep(ctx, dutyInterval) {
		era, roster := m.Network.EraID(), m.Network.Roster() // in this order, so that the roster is not of an earlier era
		if _, listed := roster.MemberByKey(m.signer.Key()); !listed || !slices.Contains(roster.Gateways, g) {
			return
		}
		d := &control.Deposit{Roster: roster.Version}
		if status := m.ledger.Status(); status.Ready {
			if checkpoint := m.ledger.Checkpoint(); m.ledger.Ready() {
				d.Era, d.Height, d.Checkpoint = roster.Era, uint64(status.Height), checkpoint
			}
		}
		if draft := m.deposits.draft.Load(); draft != nil {
			if _, saved := m.deposits.drafts.from(g, draft.Hash()); !saved && draft.Version > roster.Version {
				d.Draft = &draft.Roster
			}
		}
		_, heard := m.deposits.eras.from(g, era)
		if a := m.deposits.approval.Load(); a != nil && heard {
			_, heard = m.deposits.approvals.from(g, a.hash)
		}
		if heard && d.Draft == nil && (d.Height == 0 || d.Era == held.Era && d.Height == held.Height) && time.Since(last) < directory.DepositAtLeast {
			continue
		}
		if pace.Allow() {
			last = time.Now()
			m.deposit(ctx, client, g, era, d, &held)
		}
	}
}

// deposit makes one attempt. It puts in held what the gateway then has.
func (m *member) deposit(ctx context.Context, client *gatewayhttp.Client, g record.Gateway, era record.Hash, d, held *control.Deposit) {
	ctx, cancel := context.WithTimeout(ctx, pledgeTimeout)
	defer cancel()
	m.source.TellTime(client)
	approval := m.deposits.approval.Load()
	reply, err := client.Ask(ctx, control.Sign(m.Network.ID(), m.signer, m.clock.Now(), d))
	if offer := directory.NextRoster(m.Network, reply); err == nil && offer != nil {
		_, _ = client.Ask(ctx, offer) // or else with the next deposit
	}
	var answer control.Deposit
	if err == nil && reply.Status == message.Refused { // by a version that keeps none, and is not waited for
		answer = *d
	} else if err != nil || reply.Decode(&answer) != nil {
		return
	}
	if *held = answer; approval != nil {
		m.deposits.approvals.note(g, approval.hash)
	}
	m.ledger.Show(held.Checkpoint)
	if reply.Roster <= d.Roster { // or this member may be unable to verify that checkpoint
		m.deposits.eras.note(g, era)
	}
	if d.Draft != nil && held.Draft != nil && held.Draft.Hash() == d.Draft.Hash() {
		m.deposits.drafts.note(g, d.Draft.Hash())
	}
}

// hearsGateways reports whether the gateways have shown this member's checkpoints since it started. A network that is being founded may have none yet.
func (m *member) hearsGateways() bool {
	roster := m.Network.Roster()
	return roster.Era == 0 && m.ledger.Status().Height == 0 || m.deposits.eras.suffice(roster.Gateways, m.Network.EraID())
}

// holdsApproval returns the URLs of the gateways for which the operator's approval of next must wait, and for how long it has.
// They will be awaited once it can no longer be called off, so they are heard first. Nothing holds up one that would replace
// an amendment, or this member's earlier approval, which counts until then.
func (m *member) holdsApproval(s *state.State, id uint16, next *record.Roster) (urls []string, age time.Duration) {
	hash, a := next.Hash(), m.deposits.approval.Load()
	if a == nil || a.hash != hash {
		a = &approval{hash: hash, version: next.Version, since: time.Now()}
		m.deposits.approval.Store(a)
	}
	if s.Amendment() != nil || s.HasApproved(id) || a.excused.Load() {
		return nil, 0
	}
	return m.lacking(&m.deposits.approvals, next), time.Since(a.since)
}

// excuseGateways takes the operator's word to go ahead with the present amendment.
func (m *member) excuseGateways() {
	m.deposits.excused.Store(m.deposits.draft.Load())
	if a := m.deposits.approval.Load(); a != nil {
		a.excused.Store(true)
	}
}

// mayRatify drafts an amendment that can no longer be replaced, and reports whether this member may now sign it.
func (m *member) mayRatify(id uint16, next record.Roster) bool {
	hash, draft := next.Hash(), m.deposits.draft.Load()
	if draft == nil || draft.Hash() != hash {
		next.Signatures = []record.Vote{{Member: id, Signature: m.signer.Sign(control.DraftStatement(m.Network.ID(), &next))}}
		draft = &rosterDraft{next, time.Now()}
		m.deposits.draft.Store(draft)
	}
	gateways := m.Network.Roster().Gateways
	stays := func(g record.Gateway) bool { return slices.Contains(next.Gateways, g) }
	allLost := !slices.ContainsFunc(gateways, stays) // which may be why it replaces them
	a := m.deposits.approval.Load()
	excusedEarlier := a != nil && a.version == next.Version && a.excused.Load()
	if (allLost || excusedEarlier) && time.Since(draft.since) > gatewayPatience || m.deposits.excused.Load() == draft {
		return true
	}
	// The gateways that stay are all awaited, until that would hold up a directory: see State.leftToSuccessors.
	return m.deposits.drafts.suffice(gateways, hash) && (len(m.lacking(&m.deposits.drafts, &next)) == 0 || m.epoch() >= next.Since+next.Params.Ahead)
}

// lacking returns the URLs of the gateways that an amendment keeps, and that have given no receipt for it.
func (m *member) lacking(r *receipts, next *record.Roster) (urls []string) {
	for _, g := range m.Network.Roster().Gateways {
		if _, saved := r.from(g, next.Hash()); !saved && slices.Contains(next.Gateways, g) {
			urls = append(urls, g.URL)
		}
	}
	return urls
}
