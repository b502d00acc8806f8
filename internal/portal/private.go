package portal

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A private relay serves only those who have its link. The portal never enrols it with the
// council, and gets it grants in its own home instead: see message.PrivateRequest.

// admitPrivate takes one of the places that the operator allows for private relays, or
// else refuses the relay and returns nil. The caller is to close the place.
func (p *portal) admitPrivate(v visitor, contact record.Contact, welcome *uplink.Decision) *quota.Claim {
	place := p.privates.Take(quota.ByAddress(contact.Addr.Addr()), func() { go v.Close() })
	if place == nil {
		welcome.Outcome, welcome.Reason = uplink.Refused, "its operator allows no private relays, or no more"
	}
	return place
}

// servePrivateSeat answers a PrivateRequest once a threshold have endorsed it, and otherwise not at all.
func (a *attachment) servePrivateSeat(ctx context.Context, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var q message.PrivateRequest
	if !a.private || uplink.Receive(stream, &q, uplink.MaxHello) != nil || q.Relay != a.relay.key || !a.relay.reports.Allow() {
		return
	}
	table := a.mirror.Table(q.Epoch)
	if table == nil || !a.owners.bind(q.Relay, q.Owner) {
		return
	}
	seat := uplink.Seat{Grant: q.Grant(table.Header().Beacon), Header: table.Header()}
	seat.Shard, _ = table.Proof(keyspace.ShardOf(seat.Grant.Region, seat.Header.Shards))
	seat.Endorsements = a.collect(ctx, &q, func(votes []record.Vote) bool { return seat.Grant.Verify(a.Network, votes) == nil })
	if seat.Endorsements != nil {
		uplink.Send(stream, &seat)
	}
}

// collect asks every member for its signature, and returns them as soon as they are enough, or else nil.
func (p *portal) collect(ctx context.Context, q message.Request, enough func([]record.Vote) bool) (votes []record.Vote) {
	roster := p.Network.Roster()
	answers := make(chan *record.Vote, len(roster.Members))
	for _, m := range roster.Members {
		p.tasks.Go(func() {
			vote := new(record.Vote)
			if p.ask(ctx, m.Peer, q, vote) != nil {
				vote = nil
			}
			answers <- vote
		})
	}
	for left := len(roster.Members); left > 0 && len(votes)+left >= int(roster.Threshold); left-- {
		if vote := <-answers; vote != nil {
			if votes = append(votes, *vote); enough(votes) {
				return votes
			}
		}
	}
	return nil
}

// serveRevocations answers once a member has the revocation that is asked for, or a threshold lack it, and otherwise not at all.
func (a *attachment) serveRevocations(ctx context.Context, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var q message.Revocations
	if !a.private || uplink.Receive(stream, &q, uplink.MaxHello) != nil || q.Relay != a.relay.key || !a.relay.reports.Allow() {
		return
	}
	roster := a.Network.Roster()
	answers := make(chan *record.Hash, len(roster.Members))
	for _, m := range roster.Members {
		a.tasks.Go(func() {
			found := new(record.Hash)
			if a.ask(ctx, m.Peer, &q, found) != nil {
				found = nil
			}
			answers <- found
		})
	}
	var lacking uint8
	for range roster.Members {
		if found := <-answers; found != nil {
			if lacking++; lacking == roster.Threshold || message.RevocationName(*found) == q.Ask {
				uplink.Send(stream, found)
				return
			}
		}
	}
}
