package members

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// This file asks for what only a threshold of members can sign together.

const (
	// tagTimeout leaves time for members that ration tags to give all that a portal asks for at once.
	tagTimeout = 5 * time.Minute
	tagRefresh = 5 * time.Second // after which a member that has answered is asked again
)

// Tag has the council sign an address blindly. It keeps asking every member, since partial
// signatures combine only if they come from one sharing of the key, and that can change.
func (c *Client) Tag(ctx context.Context, address []byte) (tag record.Hash, ok bool) {
	roster := c.Network.Roster()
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
				err := c.Ask(ctx, m.Peer, &control.AskTag{Blinded: blinded}, &a)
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

// OpenEscrow asks each member once for its lead to a relay, and returns as soon as those that have come give the contact.
// The relay's portal is zero unless enough have named it to include an honest one.
func (c *Client) OpenEscrow(ctx context.Context, operator *enrolment.Operator, relay record.Key) (_ record.Contact, portal record.Key, _ bool) {
	roster := c.Network.Roster()
	answers := askEach[control.Lead](ctx, c, roster, &control.Search{Relay: relay})
	name, parts := control.EscrowName(c.Network.ID(), relay), map[uint16]control.TagPart{}
	var untried []*control.Escrow
	var key bls.Signature
	var whole bool
	named := map[record.Key]int{}
	for range roster.Members {
		a := <-answers
		if a.err != nil {
			continue
		}
		if named[a.said.Portal]++; named[a.said.Portal] == roster.HonestAmong() {
			portal = a.said.Portal
		}
		if a.said.Escrow != nil {
			untried = append(untried, a.said.Escrow)
		}
		if part := a.said.Part; !whole && part.Sharing.Verify(name, bls.Partial{Member: a.member, Value: part.Value}) {
			parts[a.member] = part
			key, whole = combine(roster, part.Sharing, parts)
		}
		for ; whole && len(untried) > 0; untried = untried[1:] {
			if contact, ok := operator.OpenEscrow(untried[0], relay, key); ok {
				return contact, portal, true
			}
		}
	}
	return record.Contact{}, portal, false
}
