package portal

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A relay may die with the only portal that knows its address. So each portal leaves the addresses of those in service
// with the members, in escrow. If it falls silent and clients miss one, the members let a sibling open that one and dial it.

// maxSearches bounds those in progress. The rest begin when clients ask again.
const maxSearches = 512

// escrowOf returns what gives r's control.Escrow, or nil if the portal has no grant to take the council's key from.
// The caller holds p.mu, and must not when it calls the result.
func (p *portal) escrowOf(r *relay) func() []byte {
	if r.escrow != nil {
		return r.escrow
	}
	if i := slices.IndexFunc(r.grants, p.usable); i >= 0 {
		council, contact := r.grants[i].Council, *r.contact
		r.escrow = sync.OnceValue(func() []byte {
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
func (p *portal) noteSought(from *member, keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range keys {
		if said := from.relays[key]; !said.Live() || said.Here {
			continue
		}
		from.sought[key] = time.Now()
		askers := 0
		for _, m := range p.members {
			if time.Since(m.sought[key]) < timing.WatchLife {
				askers++
			}
		}
		if askers < p.Network.Roster().HonestAmong() || p.searches[key] || len(p.searches) >= maxSearches {
			continue
		}
		p.searches[key] = true
		p.spawn(func(ctx context.Context) {
			p.search(ctx, key)
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.searches, key)
		})
	}
}

// search gives up a sibling's relay, if its machine keeps saying that nothing listens there.
// Silence will not do: whatever has cut off its portal may have cut this path too.
func (p *portal) search(ctx context.Context, key record.Key) {
	contact, ok := p.openEscrow(ctx, key)
	if !ok || !p.mayDialForSibling(contact.Addr) {
		return
	}
	dial := func(ctx context.Context) error {
		return tunnelserver.Handshake(ctx, p.dialerTo(key, &contact), p.route(&contact))
	}
	for began := time.Now(); time.Since(began) < timing.Minute && p.isAtSibling(key); {
		if siblings.Seek(ctx, liveness.MaxLook, dial) != liveness.Refused || p.unrecordedConsent(key) != nil {
			host.Sleep(ctx, timing.WatchLife) // or its clients could have it dialled without a break
			return
		}
		if time.Since(began) >= timing.Failover-timing.SearchAfter {
			events := control.Events{{Change: control.GivenUp, Relay: key, Asked: true}}
			p.broadcast(ctx, &control.Report{Events: control.Sign(p.Network.EraID(), p.signer, p.clock.Now(), &events)})
		}
		if !host.Sleep(ctx, time.Second) {
			return
		}
	}
}

func (p *portal) isAtSibling(key record.Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	agreed := p.agreedOn(key)
	return agreed != nil && agreed.Live() && !agreed.Here
}

// openEscrow asks each member once for its lead to a relay, and returns as soon as those that have come give the contact.
func (p *portal) openEscrow(ctx context.Context, relay record.Key) (record.Contact, bool) {
	type answer struct {
		member uint16
		control.Lead
		err error
	}
	roster := p.Network.Roster()
	answers := make(chan answer, len(roster.Members))
	for _, m := range roster.Members {
		p.tasks.Go(func() {
			a := answer{member: m.ID}
			a.err = p.ask(ctx, m.Peer, &control.Search{Relay: relay}, &a.Lead)
			answers <- a
		})
	}
	name, parts := control.EscrowName(p.Network.ID(), relay), map[uint16]control.TagPart{}
	var untried []*control.Escrow
	var key bls.Signature
	var whole bool
	for range roster.Members {
		a := <-answers
		if a.err != nil {
			continue
		}
		if a.Escrow != nil {
			untried = append(untried, a.Escrow)
		}
		if !whole && a.Part.Sharing.Verify(name, bls.Partial{Member: a.member, Value: a.Part.Value}) {
			parts[a.member] = a.Part
			key, whole = combine(roster, a.Part.Sharing, parts)
		}
		for ; whole && len(untried) > 0; untried = untried[1:] {
			if contact, ok := p.operator.OpenEscrow(untried[0], relay, key); ok {
				return contact, true
			}
		}
	}
	return record.Contact{}, false
}
