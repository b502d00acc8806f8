package portal

import (
	"context"
	"net"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	confirmTimeout = 6 * time.Second
	// A relay may have this many claims passed to the council: enough for all its seats, in two epochs, at each check.
	claimsPerSecond, claimsBurst = 4, 64
)

// serveConfirm asks the council to sign a relay's claim that its region has no other.
func (a *attachment) serveConfirm(ctx context.Context, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var claim message.Claim
	if uplink.Receive(stream, &claim, record.MaxRegistration) != nil {
		return
	}
	a.mu.Lock()
	granted := slices.ContainsFunc(a.relay.grants, func(held grant) bool { return held.Grant == claim.Grant })
	a.mu.Unlock()
	var answer message.Confirmation
	if granted && a.relay.claims.Allow() {
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		answer = a.collect(ctx, &claim, func(votes []record.Vote) bool { return claim.ConfirmedBy(a.Network, votes) })
	}
	uplink.Send(stream, &answer)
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
