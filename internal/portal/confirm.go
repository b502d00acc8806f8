package portal

import (
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	confirmTimeout = 6 * time.Second
	// A relay may have this many claims passed to the council: enough for all its seats, in two epochs, at each check.
	claimsPerSecond, claimsBurst = 4, 64
	// Members judge only so many for the whole portal. Two fifths of those go to whoever asks first.
	// Half are divided equally, so that no number of hostile relays can leave another with none.
	commonClaims, commonClaimsBurst = control.ClaimsPerSecond * 2 / 5, control.ClaimsBurst / 2
	sharedClaims, claimShareBurst   = control.ClaimsPerSecond / 2, 16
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
	if granted && a.mayClaim(a.relay) {
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		answer = a.collect(ctx, &claim, func(votes []record.Vote) bool { return claim.ConfirmedBy(a.Network, votes) })
	}
	uplink.Send(stream, &answer)
}

// mayClaim reports whether one more of r's claims may be passed on, and counts it.
func (p *portal) mayClaim(r *relay) bool {
	r.claimShare.SetLimit(sharedClaims / rate.Limit(max(p.uplinks.Held(), 1)))
	return r.claims.Allow() && (p.claims.Allow() || r.claimShare.Allow())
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
