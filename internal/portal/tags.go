package portal

import (
	"context"
	"slices"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// The council allows one relay for each IP address, but must not learn the addresses. So a
// new relay is enrolled under a tag of its address: a blind signature by the council, which
// is the same at every portal. Members limit how fast each portal gets tags, so the portal
// remembers them, and lets the wide prefixes take turns.

func (p *portal) hostOf(r *relay) string {
	return string(enrolment.Host(p.Network.Params(), r.contact.Addr))
}

// needsTag reports whether r lacks only a tag to be enrolled. The council keeps
// the tags of those that it knows, so they fail over and return without one.
func (p *portal) needsTag(r *relay) bool {
	notEnrolled := r.agreed != nil && r.agreed.State == message.NotEnrolled
	if !notEnrolled || r.private || p.liveness.State(r.key) != liveness.Serving || !r.heard() {
		return false
	}
	_, tagged := p.addressTags[p.hostOf(r)]
	return !tagged
}

// queueForTag gets a tag for r in the background. Once there is a queue, each wide prefix
// may add only one address to it, so that none can keep the others waiting. The caller holds p.mu.
func (p *portal) queueForTag(r *relay) {
	prefix, address := record.WidePrefix(r.contact.Addr.Addr()), p.hostOf(r)
	mustWaitItsTurn := len(p.tagQueued) >= maxTagging && p.tagsByPrefix.Add(prefix, 0) > 0
	if p.tagQueued[address] || mustWaitItsTurn {
		return
	}
	p.tagQueued[address] = true
	p.tagsByPrefix.Add(prefix, +1)
	ctx := p.rosterLife
	p.tasks.Go(func() {
		p.tagging <- struct{}{}
		tag, ok := p.askTag(ctx, p.Network.Roster(), []byte(address))
		<-p.tagging
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.tagQueued, address)
		p.tagsByPrefix.Add(prefix, -1)
		if len(p.addressTags) >= maxAddressTags {
			clear(p.addressTags)
		}
		if ok {
			p.addressTags[address] = tag
			p.reportSoon(r)
		}
	})
}

// askTag has the council sign an address blindly. It keeps asking every member, since partial
// signatures combine only if they come from one sharing of the key, and that can change.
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
					if signature, whole := combine(roster, a.Sharing, answers); whole {
						tag, ok = record.Sum("address tag", signature[:]), true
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

// combine returns the signature, if a threshold of members have answered under a sharing.
// Most of those are honest, so it is the council's.
func combine(roster *record.Roster, sharing bls.Sharing, answers map[uint16]control.TagPart) (bls.Signature, bool) {
	var parts []bls.Partial
	for id, a := range answers {
		if slices.Equal(a.Sharing, sharing) {
			parts = append(parts, bls.Partial{Member: id, Value: a.Value})
		}
	}
	signature, err := bls.Combine(parts, max(len(sharing), int(roster.Threshold)))
	return signature, err == nil
}
