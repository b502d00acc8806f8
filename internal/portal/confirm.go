package portal

import (
	"context"
	"net"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	confirmTimeout = 6 * time.Second // two polls of a distant member
	confirmRecheck = 100 * time.Millisecond
)

// serveConfirm signs a relay's claim that its region has no other, if the council bears that out.
// It goes only by polls sent after the relay asked: an earlier one could predate a successor.
func (a *attachment) serveConfirm(ctx context.Context, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var claim message.Claim
	if uplink.Receive(stream, &claim, record.MaxRegistration) != nil {
		return
	}
	g, before := claim.Grant, map[*member]int{}
	a.mu.Lock()
	for _, m := range a.members {
		before[m] = m.polls
	}
	a.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	confirmed, hopeless := a.confirms(g, before)
	for !confirmed && !hopeless && host.Sleep(ctx, confirmRecheck) {
		confirmed, hopeless = a.confirms(g, before)
	}
	var answer uplink.Confirmed
	if confirmed {
		answer.By = claim.Confirm(a.Network.ID(), a.signer)
	}
	uplink.Send(stream, &answer)
}

// confirms counts the members that leave g alone in its region, of those that had answered so many polls before.
func (a *attachment) confirms(g record.Grant, before map[*member]int) (confirmed, hopeless bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	i := slices.IndexFunc(r.grants, func(held grant) bool { return held.Grant == g })
	if i < 0 {
		return false, true
	}
	fresh, possible := 0, 0
	for m, polls := range before {
		said := m.relays[r.key]
		endorses := slices.ContainsFunc(r.grants[i].endorsements, func(v record.Vote) bool { return v.Member == m.ID })
		j := slices.IndexFunc(r.grants[i].tenures, func(t tenure) bool { return t.member == m.ID })
		if m.broken || !endorses || j < 0 || !a.outlasts(r.grants[i].tenures[j], g) || !said.Here || !said.Live() {
			continue
		}
		if possible++; m.polls >= polls+2 { // the first may already have been on its way
			fresh++
		}
	}
	threshold := int(a.Network.Roster().Threshold)
	return fresh >= threshold, possible < threshold
}

// A tenure is what one member last said of a grant, in this run of the portal.
type tenure struct {
	member uint16
	since  time.Time // by the machine's clock
	sole   bool
}

// outlasts reports whether every lease has ended that another relay can have had in g's region.
func (p *portal) outlasts(t tenure, g record.Grant) bool {
	params, now, age := p.Network.Params(), p.clock.Now(), time.Since(t.since)
	wait := params.Lease + params.Slack()
	if t.sole || now.Add(-age).Before(params.OpensAt(g.Epoch).Add(-params.Slack())) {
		return true
	}
	return age > wait && now.After(params.Start(g.Epoch).Add(wait)) // An epoch's first leases run from its start.
}
