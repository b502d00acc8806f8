package founding

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

const fetchTimeout = 10 * time.Second

// Fetch returns the network that a link names. It asks all the link's gateways
// and keeps the longest chain, since a gateway can leave rosters out.
func Fetch(ctx context.Context, link record.Link, dial gatewayhttp.Dialer) (*record.Network, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	networks, errs := make([]*record.Network, len(link.Gateways)), make([]error, len(link.Gateways))
	var calls sync.WaitGroup
	for i, g := range link.Gateways {
		calls.Go(func() {
			c := gatewayhttp.New(g, dial)
			defer c.Close()
			networks[i], errs[i] = fetchFrom(ctx, c, link.Network)
		})
	}
	calls.Wait()
	var newest *record.Network
	for i, n := range networks {
		if errs[i] == nil && (newest == nil || n.Roster().Version > newest.Roster().Version) {
			newest = n
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("no gateway answered; check this machine's connection, or get a newer link: %w", errors.Join(errs...))
	}
	return newest, nil
}

func fetchFrom(ctx context.Context, c *gatewayhttp.Client, id record.Hash) (*record.Network, error) {
	rosters, err := askRosters(ctx, c, 0)
	if err != nil {
		return nil, err
	}
	n, err := record.NamedNetwork(id, rosters)
	for err == nil && len(rosters) == message.MaxUpdateRosters {
		if rosters, err = askRosters(ctx, c, n.Roster().Version+1); err == nil {
			err = n.Extend(rosters...)
		}
	}
	return n, err
}

func askRosters(ctx context.Context, c *gatewayhttp.Client, from uint32) ([]record.Roster, error) {
	reply, err := c.Ask(ctx, &message.AskUpdate{Roster: from})
	if err != nil {
		return nil, err
	}
	var b message.Update
	err = reply.Decode(&b)
	return b.Rosters, err
}
