package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// Portals poll the members, but gateways must be called. So each member keeps a deposit at every gateway: its
// last checkpoint, the blocks up to that, and any amendment that it is about to sign. The answer brings back the latest checkpoint. It
// also proves that the gateway has the era's roster, so an era in which a member has voted cannot be declared afresh.

const (
	// calmInterval is the least time between deposits for which nothing waits.
	calmInterval   = time.Second
	depositTimeout = 30 * time.Second
)

// A receipt is what a gateway's last answer to a deposit showed, or a portal's last poll that had a draft.
type receipt struct {
	asked  time.Time
	height uint64      // of the gateway's checkpoint
	draft  record.Hash // of the last amendment that it saved
}

func (w *Witnesses) keepDeposits(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map
	for ; ctx.Err() == nil; host.Sleep(ctx, calmInterval) {
		for _, g := range w.Network.Roster().Gateways {
			if _, was := busy.LoadOrStore(g, true); !was {
				wg.Go(func() {
					defer busy.Delete(g)
					w.depositAt(ctx, g)
				})
			}
		}
	}
}

// depositAt returns when ctx ends, or the gateway or this member is not in the roster.
func (w *Witnesses) depositAt(ctx context.Context, g record.Gateway) {
	client := w.Source.Gateway(g)
	defer client.Close()
	for ctx.Err() == nil {
		news, roster := w.news.Next(), w.Network.Roster()
		if _, listed := roster.MemberByKey(w.Signer.Key()); !listed || !slices.Contains(roster.Gateways, g) {
			return
		}
		began := time.Now()
		d, parcel := w.dueAt(g, roster)
		switch {
		case d == nil:
			host.Await(ctx, calmInterval/4, news, nil)
		case w.deposit(ctx, client, g, roster, d, parcel):
			host.Sleep(ctx, directory.DepositInterval-time.Since(began))
		default:
			host.Sleep(ctx, calmInterval/2)
		}
	}
}

// dueAt returns the deposit to make at a gateway now, or nil, and the blocks that the gateway is to fetch for it.
func (w *Witnesses) dueAt(g record.Gateway, roster *record.Roster) (*control.SealedDeposit, *control.Parcel) {
	who, status := gatewayWitness(roster, g), w.Ledger.Status()
	d := &control.SealedDeposit{Deposit: control.Deposit{Roster: roster.Version}}
	serving := status.Phase == ledger.Serving
	urgent := serving && w.needs(who)

	t := w.lock()
	last, known := w.receipts[who], t.words[who] != unheard
	if draft := w.pendingDraft(); draft != nil && last.draft != draft.Hash() {
		d.Draft = draft
	}
	urgent = urgent || d.Draft != nil || !known || last.asked.Before(w.amendment.since)
	pause := directory.DepositAtLeast
	if t.words[who] == ahead || serving && status.Height > t.heights[who] {
		pause = calmInterval
	}
	w.mu.Unlock()

	if !urgent && time.Since(last.asked) < pause {
		return nil, nil
	}
	var own *record.Roster
	w.View(func(s *state.State) { own = s.Network().Roster() })
	if !serving || !known || !own.SameEra(roster) { // What it is given depends on what it has.
		return d, nil
	}
	c, err := w.consign(who)
	if err != nil || c.era != roster.Era || len(c.checkpoint) == 0 || !w.Ledger.Ready() {
		return d, nil
	}
	d.Roster, d.Era, d.Height, d.Checkpoint, d.After = min(d.Roster, own.Version), c.era, uint64(c.height), c.checkpoint, uint64(c.after)
	if len(c.parcel.Sealed) == 0 && c.parcel.Piece == nil {
		return d, nil
	}
	d.Parcel, d.Seen = c.parcel.Hash(), max(last.height, 1)
	return d, &c.parcel
}

// TakeParcel returns the parcel that a deposit under way has named, once, or else nil.
func (w *Witnesses) TakeParcel(hash record.Hash) *control.Parcel {
	found, _ := w.parcels.LoadAndDelete(hash)
	parcel, _ := found.(*control.Parcel)
	return parcel
}

// deposit makes one attempt, and reports whether the gateway said what it has saved.
func (w *Witnesses) deposit(ctx context.Context, client *gatewayhttp.Client, g record.Gateway, roster *record.Roster, d *control.SealedDeposit, parcel *control.Parcel) bool {
	ctx, cancel := context.WithTimeout(ctx, depositTimeout)
	defer cancel()
	w.Source.TellTime(client)
	asked, box := time.Now(), record.NewSeed().Box()
	d.ReplyTo = box.Key()
	if parcel != nil {
		w.parcels.Store(d.Parcel, parcel)
		defer w.parcels.Delete(d.Parcel)
	}
	reply, err := client.Ask(ctx, control.Sign(w.Network.EraID(), w.Signer, w.Now(), d))
	if offer := directory.NextRoster(w.Network, reply); err == nil && offer != nil {
		_, _ = client.Ask(ctx, offer) // or else with the next deposit
	}
	var answer control.SealedHeld
	if err != nil || reply.Decode(&answer) != nil {
		return false
	}
	held, err := answer.Open(w.Network.ID(), box)
	if err != nil {
		return false
	}
	k, said := open(held.Checkpoint), sound
	if len(k.checkpoint) == 0 || k.partial || held.Doubtful {
		said = forgetful
	}
	who := gatewayWitness(roster, g)
	t := w.lock()
	t.vaults[who], t.wants[who] = held.Vault, held.Wants
	w.mu.Unlock()
	w.take(who, roster, k.checkpoint, reply.Roster, said)

	w.lock()
	defer w.mu.Unlock()
	r := w.receipts[who]
	r.asked, r.height = asked, held.Height
	if held.Draft != nil {
		r.draft = held.Draft.Hash()
	}
	w.receipts[who] = r
	return true
}
