package connect

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/tunnel"
)

// A release is asked of so many gateways, and as many lifelines, at most, since each sees the client's address.
const releaseServers = 8

// ReleaseWays returns a function that lists the ways to a release, the best first.
// Those that are not Direct are listed only while they are open, so using them never wakes a dormant client.
func (c *Client) ReleaseWays() func() []release.Way {
	var mu sync.Mutex
	fronts := map[record.Gateway]*gatewayhttp.Client{} // of a link, or of lifelines that a roster has listed
	byFront := func(name string, front record.Gateway, open func(record.Gateway, gatewayhttp.Dialer, *gatewayhttp.Experience) *gatewayhttp.Client, passed time.Time) release.Way {
		mu.Lock()
		defer mu.Unlock()
		if fronts[front] == nil {
			fronts[front] = open(front, c.cfg.Host.Dial, c.experience)
			fronts[front].SetPassed(passed)
			context.AfterFunc(c.ctx, fronts[front].Close)
		}
		return fronts[front].ReleaseWay(name, true)
	}
	return func() (ways []release.Way) {
		c.mu.Lock()
		servers, view, onRelay, held, named := c.servers, c.view, c.onRelay(), c.wallet.Pass, c.linkNames
		c.mu.Unlock()
		if servers != nil {
			named = servers.Network().Release()
		}
		defer func() {
			for i := range ways {
				ways[i].Named = named
			}
		}()
		if servers == nil || !c.isStarted() { // A running client judges its link, and keeps its fronts up to date.
			for i, front := range linkedFronts(c.cfg.Link) {
				ways = append(ways, byFront(fmt.Sprint("the link's front ", i+1), front, gatewayhttp.NewCensored, c.cfg.Link.Passed()))
			}
		}
		if servers == nil {
			return ways
		}
		portal := release.Way{Name: "the relay", Direct: view.Dormant, Piece: release.MaxPiece, Get: c.askPortal}
		if view.Dormant { // Asking it wakes the client, which may then need to show its address to no other.
			return append(ways, portal)
		}
		if onRelay && view.Sound {
			ways = append(append(ways, portal), servers.ReleaseWays(schedule.Guards, true)...)
		}
		direct, network := servers.ReleaseWays(releaseServers, false), servers.Network()
		lifelines, first := network.Roster().Lifelines, 0
		if held != nil {
			first = int(held.Serial[0])
		}
		var doors []release.Way
		for i := range min(releaseServers, len(lifelines)) {
			i = (first + i) % len(lifelines)
			doors = append(doors, byFront(fmt.Sprint("lifeline ", i+1), lifelines[i].Front, gatewayhttp.NewLifeline, network.Params().Start(network.Roster().Since)))
		}
		guards, usual := min(schedule.Guards, len(direct)), min(schedule.Guards, len(doors))
		ways = slices.Concat(ways, direct[:guards], doors[:usual])
		if view.Lifeline { // Strangers cannot use this one up, since it takes a pass.
			portal.Name, portal.Direct = "the lifeline's tunnel", true
			ways = append(ways, portal)
		}
		return slices.Concat(ways, direct[guards:], doors[usual:])
	}
}

// FetchRosters asks which release the council has named, for a client that is not to be started. It asks only the link's
// gateways, if there is one. If that fails, the ways name what the wallet does.
func (c *Client) FetchRosters(ctx context.Context) {
	if c.cfg.Link == nil {
		c.servers.FetchRosters(ctx)
		return
	}
	linked, err := discover.Bootstrap(ctx, c.discovery(nil), *c.cfg.Link)
	if err != nil {
		return
	}
	defer linked.Close()
	if c.servers != nil {
		_ = c.servers.Network().Extend(linked.Network().Rosters(0)...) // as far as they verify
	}
	c.update(func() { c.linkNames = linked.Network().Release() })
}

func (c *Client) isStarted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.started
}

func linkedFronts(link *record.Link) []record.Gateway {
	if link == nil {
		return nil
	}
	return link.Gateways
}

func (c *Client) askPortal(ctx context.Context, a release.Ask) ([]byte, error) {
	stream, err := c.Dial(ctx, tunnel.BulletinTarget+string(a.Encode()))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	return io.ReadAll(io.LimitReader(stream, int64(a.Length)+1))
}
