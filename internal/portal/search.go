package portal

import (
	"context"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// A relay may die with the only portal that knows its address. So each portal leaves the addresses of those in service
// with the members, in escrow. If it falls silent and clients miss one, the members let a sibling open that one and dial it.

// maxSearches bounds those in progress. The rest begin when clients ask again.
const maxSearches = 512

// searchRest is the time between two looks.
const searchRest = time.Second

// escrowOf returns what gives r's control.Escrow, under the council's key in a grant, or nil if that is not one of r's.
// The caller holds p.mu, and must not when it calls the result.
func (p *portal) escrowOf(r *relay, g record.Grant) func() []byte {
	if r.escrow == nil || r.escrowTo != g.Council {
		if !p.grants.Stands(r.key, func(held record.Grant) bool { return held == g }) {
			return nil
		}
		council, contact := g.Council, *r.contact
		r.escrowTo, r.escrow = council, sync.OnceValue(func() []byte {
			e, err := p.operator.Escrow(p.Network.ID(), council, r.key, contact)
			if err != nil { // Nobody could seal a registration to that key either.
				return nil
			}
			return wire.Marshal(e)
		})
	}
	return r.escrow
}

// noteSought starts a search for each sibling's relay that enough members have asked about to include an honest one.
func (p *portal) noteSought(member uint16, keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range keys {
		if p.council.Seek(member, key) < p.Network.Roster().HonestAmong() || p.searches[key] || len(p.searches) >= maxSearches {
			continue
		}
		p.searches[key] = true
		p.council.Follow(key)
		p.spawn(func(ctx context.Context) {
			p.search(ctx, key)
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.searches, key)
			if p.relays[key] == nil {
				p.council.Forget(key)
			}
		})
	}
}

// search gives up a sibling's relay, if its machine keeps saying that nothing listens there. Silence counts only if its portal
// has vanished for everyone: otherwise whatever has cut that off from this one may have cut the path to the relay too.
func (p *portal) search(ctx context.Context, key record.Key) {
	contact, itsPortal, ok := p.members.OpenEscrow(ctx, p.operator, key)
	if !ok || !p.mayDialForSibling(contact.Addr) {
		return
	}
	p.peers.HasVanished(itsPortal) // to have the gateways asked
	wait, missed := timing.Failover-timing.SearchAfter, time.Duration(0)
	for end := time.Now().Add(timing.SilenceBound); time.Now().Before(end) && p.mayBeAtSibling(key); {
		began := time.Now()
		seen, refused := p.seek(ctx, &uplink.Look{Relay: key, Contact: contact, Wait: liveness.MaxLook})
		took, vanished := min(time.Since(began), liveness.MaxLook)+searchRest, p.peers.HasVanished(itsPortal)
		switch {
		case refused:
		case seen.Sighting == uplink.Unsure: // This portal cannot show that it was running, or that its own line works.
			took = 0
		case seen.Sighting != uplink.Missed || !vanished:
			host.Sleep(ctx, timing.WatchLife) // or its clients could have it dialled without a break
			return
		default: // It may be starved, which only its own portal knew. That took longer than a rest to count as silent.
			wait = liveness.StarvedWait - timing.SearchAfter - searchRest
		}
		missed += took
		if took > 0 && missed >= wait && p.council.AgreedOn(key) != nil {
			events := control.Events{{Change: control.GivenUp, Relay: key, Asked: true}}
			p.broadcast(ctx, &control.Report{Events: control.Sign(p.Network.EraID(), p.signer, p.clock.Now(), &events)})
		}
		if !host.Sleep(ctx, searchRest) {
			return
		}
	}
}

func (p *portal) mayBeAtSibling(key record.Key) bool {
	agreed := p.council.AgreedOn(key)
	return agreed == nil || agreed.Live() && !agreed.Here
}
