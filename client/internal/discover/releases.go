package discover

import (
	"fmt"
	"slices"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
)

// ReleaseWays returns the ways to the releases at some of the gateways, the best first: through the tunnel if hidden, or else directly.
func (c *Client) ReleaseWays(most int, hidden bool) (ways []release.Way) {
	g := c.gateways
	g.refresh(true)
	urls, listed := g.urls(hidden), c.network.Roster().Gateways
	g.mu.Lock()
	routes := make([]*route, 0, most)
	for _, url := range urls[:min(most, len(urls))] {
		if g.routes[url] != nil {
			routes = append(routes, g.routes[url])
		}
	}
	g.mu.Unlock()
	for _, r := range routes {
		name := fmt.Sprint("gateway ", 1+slices.IndexFunc(listed, func(l record.Gateway) bool { return l.URL == r.URL }))
		if hidden {
			ways = append(ways, r.tunnelled.ReleaseWay(name+", through the relay", false))
		} else {
			ways = append(ways, r.direct.ReleaseWay(name, true))
		}
	}
	return ways
}
