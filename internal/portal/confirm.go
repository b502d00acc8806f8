package portal

import (
	"context"
	"net"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	confirmTimeout = 6 * time.Second // two polls of a distant member
	confirmRecheck = 100 * time.Millisecond
)

// serveConfirm tells a relay whether it is still in service under a grant, so that it can give its word for its
// region. It goes only by polls sent after the relay asked: an earlier one could predate a successor.
func (a *attachment) serveConfirm(ctx context.Context, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var g record.Grant
	if uplink.Receive(stream, &g, record.MaxRegistration) != nil {
		return
	}
	before := map[*member]int{}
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
	uplink.Send(stream, new(uplink.InService(confirmed)))
}

// confirms counts the members that endorse g, of those that had answered so many polls before.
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
		if m.broken || !endorses || !said.Here || !said.Live() {
			continue
		}
		if possible++; m.polls >= polls+2 { // the first may already have been on its way
			fresh++
		}
	}
	threshold := int(a.Network.Roster().Threshold)
	return fresh >= threshold, possible < threshold
}
