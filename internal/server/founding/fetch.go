package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	return fetch(ctx, link, func(g record.Gateway) *gatewayhttp.Client { return gatewayhttp.NewForServer(g, dial) })
}

// FetchAsClient is Fetch by the fronts alone, and so shows that some of them work.
func FetchAsClient(ctx context.Context, link record.Link, dial gatewayhttp.Dialer) (*record.Network, error) {
	return fetch(ctx, link, func(g record.Gateway) *gatewayhttp.Client { return gatewayhttp.New(g, dial) })
}

func fetch(ctx context.Context, link record.Link, client func(record.Gateway) *gatewayhttp.Client) (*record.Network, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	networks, errs := make([]*record.Network, len(link.Gateways)), make([]error, len(link.Gateways))
	var calls sync.WaitGroup
	for i, g := range link.Gateways {
		calls.Go(func() {
			networks[i], errs[i] = fetchFrom(ctx, client(g), link.Network)
		})
	}
	calls.Wait()
	var newest *record.Network
	for i, n := range networks {
		if errs[i] == nil && (newest == nil || Newer(n, newest)) {
			newest = n
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("no gateway answered; check this machine's connection, or get a newer link: %w", errors.Join(errs...))
	}
	for _, n := range networks {
		if n != nil {
			newest.AddFronts(n.FrontsEver()...)
			newest.AddCountersigned(n.Countersigned())
		}
	}
	return newest, nil
}

// Newer reports whether n has a later roster than another file of the same network.
func Newer(n, other *record.Network) bool {
	return cmp.Or(cmp.Compare(n.Roster().Era, other.Roster().Era), cmp.Compare(n.Roster().Version, other.Roster().Version)) > 0
}

// fetchFrom gets a gateway's rosters, a page at a time, and closes the client.
func fetchFrom(ctx context.Context, c *gatewayhttp.Client, id record.Hash) (*record.Network, error) {
	defer c.Close()
	for rosters := []record.Roster(nil); ; {
		var page message.Update
		reply, err := c.Ask(ctx, &message.AskUpdate{Roster: uint32(len(rosters)), Era: math.MaxUint32, Fronts: true})
		if err := cmp.Or(err, reply.Decode(&page)); err != nil {
			return nil, err
		}
		rosters = append(rosters, page.Rosters...)
		if n, err := record.NamedNetwork(id, rosters); err != nil {
			return nil, err
		} else if len(page.Rosters) < message.MaxUpdateRosters {
			page.AddFrontsTo(n, true)
			return n, nil
		}
	}
}
