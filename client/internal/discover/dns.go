package discover

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Requests that go as DNS queries tell the line's resolver that this person uses Hopscotch.
// So they need the person's consent, and are sent only while every front of every gateway keeps failing.

const (
	// A gateway whose fronts have failed is tried again after recheckAfter. That they failed counts for failedFor.
	recheckAfter, failedFor = 5 * time.Second, 45 * time.Second
)

// OnlyDNSIsLeft reports whether all the fronts of a network have failed, and it has a zone. If n is nil it judges by the link.
func OnlyDNSIsLeft(e *gatewayhttp.Experience, n *record.Network, link *record.Link) bool {
	if e.Obstacle() == gatewayhttp.NoFault {
		return false
	}
	var listed []listing
	if n != nil {
		listed = listedIn(n)
	} else {
		listed = byURL(link.Gateways)
	}
	return slices.ContainsFunc(listed, func(l listing) bool { return l.fronts[0].Zone.Name != "" }) &&
		!slices.ContainsFunc(listed, func(l listing) bool { return e.FailedAt(l.URL).IsZero() })
}

// byDNS returns the path to take in place of all direct ones, if there is one. There is never more, since all would share
// one slow resolver. Once any gateway has failed, it tries the fronts of the others too. The lock must be held.
func (g *Gateways) byDNS(listed []listing) []path {
	if g.dns == nil || g.experience.Obstacle() == gatewayhttp.NoFault {
		return nil
	}
	var paths []path
	for _, r := range g.routes {
		if zone := listed[slices.IndexFunc(listed, func(l listing) bool { return l.URL == r.gateway.URL })].fronts[0].Zone; zone.Name != "" {
			paths = []path{{Client: r.direct.Client, route: r, zone: zone, set: g}}
			break
		}
	}
	if paths == nil {
		return nil
	}
	for _, r := range g.routes {
		age := time.Since(g.experience.FailedAt(r.gateway.URL))
		if age > failedFor {
			paths = nil
		}
		if age > recheckAfter && !r.rechecking.Swap(true) {
			g.workers.Go(func() {
				defer r.rechecking.Store(false)
				r.direct.Ask(context.Background(), &message.Ping{}) // The experience has the outcome. Closing the route ends it.
			})
		}
	}
	return paths
}

// Connect is that of the path's Client. DNS has no handshake.
func (p path) Connect(ctx context.Context) error {
	if p.set != nil {
		return nil
	}
	return p.Client.Connect(ctx)
}

// Post is that of the path's Client, or the same by DNS.
func (p path) Post(ctx context.Context, body []byte, work time.Duration) ([]byte, error) {
	if p.set == nil {
		return p.Client.Post(ctx, body, work)
	}
	reply, err := p.set.dns.Post(ctx, p.zone, body, work)
	if err == nil {
		p.set.line.Note()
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
