package fronts

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

// A Follower keeps a gateway's or a portal's fronts up to date.
type Follower struct {
	Network *record.Network
	Members *rpc.Client
	Dial    gatewayhttp.Dialer
	Reserve *Reserve // nil for a portal

	councilUp atomic.Bool
}

// Run follows the council and the gateways until ctx ends. None of them waits for another.
func (f *Follower) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { f.followCouncil(ctx) })
	var followed sync.Map
	for ok := true; ok; ok = host.Sleep(ctx, askEvery) {
		for _, g := range f.Network.Roster().Gateways {
			if g.Key == (record.Key{}) || g.Key == f.own() {
				continue
			}
			if _, busy := followed.LoadOrStore(g, true); !busy {
				tasks.Go(func() {
					defer followed.Delete(g)
					f.followGateway(ctx, g)
				})
			}
		}
	}
}

func (f *Follower) own() record.Key {
	if f.Reserve == nil {
		return record.Key{}
	}
	return f.Reserve.cfg.Signer.Key()
}

// followGateway dials only what the council has listed, or a gateway could send a server anywhere.
// While the council is up it takes no proposal but a first, or a gateway could give each portal another, every few seconds.
func (f *Follower) followGateway(ctx context.Context, g record.Gateway) {
	n, c := f.Network, gatewayhttp.NewForServer(g, f.Dial)
	defer c.Close()
	for ok := true; ok && slices.Contains(n.Roster().Gateways, g); ok = host.Sleep(ctx, askEvery) {
		var update message.Update
		if reply, err := c.Ask(ctx, message.AskFronts(n)); err != nil || reply.Decode(&update) != nil {
			continue
		}
		update.AddFrontsTo(n, !f.councilUp.Load())
		n.AddFronts(slices.DeleteFunc(update.Fronts, func(p record.Fronts) bool { return !f.isFirst(p) })...)
	}
}

// isFirst reports whether the council has no fronts of that gateway's. Anyone offers it those, since the gateway may be too old to.
func (f *Follower) isFirst(p record.Fronts) bool {
	return f.Network.Countersigned().Of(p.Of).Now == nil
}

// followCouncil asks every askEvery, and at once if there is a new proposal to offer.
func (f *Follower) followCouncil(ctx context.Context) {
	var due time.Time
	offered := map[record.Hash]uint64{} // since the last ask that was due
	for ok := true; ok; ok = host.Sleep(ctx, loadEvery) {
		isDue := !time.Now().Before(due)
		if isDue {
			due = time.Now().Add(askEvery)
			clear(offered)
		}
		var offer *record.Fronts
		for _, p := range f.Network.Fronts() {
			if offered[p.Of] != p.Serial && (isDue || f.councilUp.Load()) && f.mayOffer(p) {
				offer, offered[p.Of] = &p, p.Serial
				break
			}
		}
		if isDue || offer != nil {
			f.councilUp.Store(f.askCouncil(ctx, offer))
		}
		if f.councilUp.Load() && offer == nil && isDue {
			f.Network.DropProposals(f.own())
		}
	}
}

func (f *Follower) mayOffer(p record.Fronts) bool {
	if entry, ok := f.Network.Roster().GatewayByKey(f.own()); ok && f.Reserve != nil && entry.Hash() == p.Of {
		return f.Network.Proposed(p) && f.councilUp.Load() && f.Reserve.vouchesFor(p)
	}
	return f.isFirst(p)
}

// askCouncil reports whether a threshold of members have the same fronts, which the network then has too.
func (f *Follower) askCouncil(ctx context.Context, offer *record.Fronts) bool {
	ctx, cancel := context.WithTimeout(ctx, askEvery/2)
	defer cancel()
	n, roster := f.Network, f.Network.Roster()
	held, votes, same := n.Countersigned().Hash(), map[record.Hash][]record.Vote{}, 0
	for a := range f.Members.AskAll(ctx, f.Members.Council(), &control.AskCountersign{Held: held, Offer: offer}) {
		var agreed record.Countersigned
		switch {
		case a.Err != nil || a.Reply.Status != message.OK:
		case len(a.Reply.Body) == 0:
			if same++; same == int(roster.Threshold) {
				return true
			}
		case a.Reply.Decode(&agreed) == nil && len(agreed.Votes) == 1:
			name := agreed.Hash()
			votes[name] = append(votes[name], agreed.Votes[0])
			agreed.Votes = votes[name]
			if len(agreed.Votes) >= int(roster.Threshold) && (n.AddCountersigned(&agreed) || n.Countersigned().Hash() == name) {
				return true
			}
		}
	}
	return false
}
