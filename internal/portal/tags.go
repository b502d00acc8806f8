package portal

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A new relay is enrolled under a tag of its address that is the same at every
// portal. Members make it together without seeing the address, and only so many
// for each portal. So the portal remembers tags, and takes networks in turn.

func (p *portal) hostOf(r *relay) string {
	return string(enrolment.Host(p.Network.Params(), r.contact.Addr))
}

// needsTag reports whether r lacks only a tag to be enrolled. The council keeps
// the tags of those that it knows, so they move and return without one.
func (p *portal) needsTag(r *relay) bool {
	notEnrolled := r.agreed != nil && r.agreed.State == message.NotEnrolled
	if !notEnrolled || r.port != open || !r.heard() {
		return false
	}
	_, tagged := p.addressTags[p.hostOf(r)]
	return !tagged
}

// tagAddresses has one council tag the addresses of new relays.
func (p *portal) tagAddresses(ctx context.Context, roster *record.Roster) {
	for ctx.Err() == nil {
		hosts := p.nextToTag()
		if len(hosts) == 0 {
			select {
			case <-p.untagged:
			case <-ctx.Done():
			}
		}
		var round sync.WaitGroup
		for _, host := range hosts {
			round.Go(func() {
				if tag, ok := p.askTag(ctx, roster, []byte(host)); ok {
					p.rememberTag(host, tag)
				}
			})
		}
		round.Wait()
	}
}

// nextToTag picks some hosts that need tags. It takes one from every network
// before a second from any, so that a network cannot keep the others waiting.
func (p *portal) nextToTag() (hosts []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := map[netip.Prefix][]string{}
	for _, r := range p.relays {
		if p.needsTag(r) {
			network := record.WidePrefix(r.contact.Addr.Addr())
			waiting[network] = append(waiting[network], p.hostOf(r))
		}
	}
	networks := slices.Collect(maps.Values(waiting))
	for turn := range maxTagging {
		for _, inNetwork := range networks {
			if len(hosts) < maxTagging && turn < len(inNetwork) && !slices.Contains(hosts, inNetwork[turn]) {
				hosts = append(hosts, inNetwork[turn])
			}
		}
	}
	return hosts
}

// askTag has the council sign an address blindly. It asks every member again and again,
// since parts combine only if they are under one sharing, and that can change.
func (p *portal) askTag(ctx context.Context, roster *record.Roster, address []byte) (tag record.Hash, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, tagTimeout)
	defer cancel()
	blinded, unblind := blssign.Blind(address)
	var mu sync.Mutex
	answers := map[uint16]control.TagPart{} // unblinded and verified
	var asking sync.WaitGroup
	for _, m := range roster.Members {
		asking.Go(func() {
			for ctx.Err() == nil {
				var a control.TagPart
				err := p.ask(ctx, m.Peer, &control.AskTag{Blinded: blinded}, &a)
				if err != nil {
					pause(ctx, err)
					continue
				}
				a.Value = unblind(a.Value)
				mu.Lock()
				if !ok && a.Sharing.Verify(address, bls.Partial{Member: m.ID, Value: a.Value}) {
					answers[m.ID] = a
					if tag, ok = combineTag(roster, a.Sharing, answers); ok {
						cancel()
					}
				}
				mu.Unlock()
				host.Sleep(ctx, tagRefresh)
			}
		})
	}
	asking.Wait()
	return tag, ok
}

// combineTag returns the tag, if a threshold of members have answered under a sharing.
// Most of those are honest, so it is the council's.
func combineTag(roster *record.Roster, sharing bls.Sharing, answers map[uint16]control.TagPart) (record.Hash, bool) {
	var parts []bls.Partial
	for id, a := range answers {
		if slices.Equal(a.Sharing, sharing) {
			parts = append(parts, bls.Partial{Member: id, Value: a.Value})
		}
	}
	signature, err := bls.Combine(parts, max(len(sharing), int(roster.Threshold)))
	return record.Sum("address tag", signature[:]), err == nil
}

// rememberTag keeps a host's tag, and reports the relays that were waiting for it.
func (p *portal) rememberTag(host string, tag record.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.addressTags) >= maxAddressTags {
		clear(p.addressTags)
	}
	for _, r := range p.relays {
		if p.needsTag(r) && p.hostOf(r) == host {
			p.reportSoon(r) // an offer without a tag was no refusal
		}
	}
	p.addressTags[host] = tag
}
