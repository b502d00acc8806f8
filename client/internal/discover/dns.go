package discover

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
)

// Requests that go as DNS queries tell the line's resolver that this person uses Hopscotch.
// So they need the person's consent, and are sent only while every front of every gateway keeps failing.

const (
	// A gateway whose fronts have failed is tried again after recheckAfter. That they failed counts for failedFor.
	recheckAfter, failedFor = 5 * time.Second, 45 * time.Second
)

// OnlyDNSIsLeft reports whether all the fronts of a network have failed, and it has a zone. If n is nil it judges by the link.
func OnlyDNSIsLeft(e *gatewayhttp.Experience, n *record.Network, link *record.Link) bool {
	if e.Obstacle() == schedule.NoFault {
		return false
	}
	var listed []listing
	if n != nil {
		listed = listedIn(n)
	} else {
		listed = byURL(link.Gateways)
	}
	return slices.ContainsFunc(listed, func(l listing) bool { return l.fronts[0].Zone.Name != "" }) && allLost(e, listed)
}

// byDNS returns the gateway to ask by DNS, in place of all direct paths, if there is one. There is never more, since all would share
// one slow resolver. Once any gateway has failed, it tries the fronts of the others too. The lock must be held.
func (g *Gateways) byDNS() (route *schedule.Route) {
	routes := g.ranking.Order(false)
	i := slices.IndexFunc(routes, func(r *schedule.Route) bool { return g.routes[r.URL].zone.Name != "" })
	if g.dns == nil || i < 0 || g.experience.Obstacle() == schedule.NoFault {
		return nil
	}
	route = routes[i]
	for _, r := range g.routes {
		age := time.Since(g.experience.LostAt(r.URL))
		if age > failedFor {
			route = nil
		}
		if age > recheckAfter && !r.rechecking.Swap(true) {
			g.workers.Go(func() {
				defer r.rechecking.Store(false)
				r.direct.Ask(context.Background(), &message.Ping{}) // The experience has the outcome. Closing the route ends it.
			})
		}
	}
	return route
}

// connect is Connect or ConnectWide. DNS has no handshake.
func (p path) connect(ctx context.Context, wide bool) error {
	switch {
	case p.zone.Name != "":
		return nil
	case wide:
		return p.ConnectWide(ctx)
	}
	return p.Connect(ctx)
}

// Post is that of the path's Client, or the same by DNS.
func (p path) Post(ctx context.Context, body []byte, work time.Duration) ([]byte, error) {
	if p.zone.Name == "" {
		return p.Client.Post(ctx, body, work)
	}
	reply, err := p.route.set.dns.Post(ctx, p.zone, body, work)
	if err == nil {
		p.route.set.line.Note()
	}
	return reply, err
}

// Ask is that of the path's Client, or the same by DNS.
func (p path) Ask(ctx context.Context, r message.Request) (reply message.Reply, err error) {
	b, err := p.Post(ctx, wire.Marshal(message.Encode(r)), message.MaxDeadline)
	if err == nil {
		err = wire.Unmarshal(b, &reply)
	}
	return reply, err
}
