// Package discover sends a client's requests to gateways, and through them to replicas
// and the council. It verifies every answer, and keeps nothing on disk.
//
// It trusts the network's first roster. A hostile gateway, or a hostile minority of a
// shard's replicas or of the council, can delay a request but cannot falsify its answer.
//
// There are two layers of retries. A request goes to one gateway, and also to the next
// if the first is late (package schedule). A query for several servers takes up to three rounds,
// each a request for the servers that have yet to answer (rounds.go). A lookup may then try
// every gateway at once. After that it fails with a [RetryError], and the caller decides whether to try again.
package discover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// A Cause is why a request must be made again.
type Cause string

const (
	Offline   Cause = "no gateway can be reached: this machine may be offline, or the gateways blocked or down"
	Busy      Cause = "the network is busy"
	NotReady  Cause = "the network is not ready: it may still be waiting for its servers, or they may be down"
	NoQuorum  Cause = "too few of the servers that hold your relay's address answered"
	NoRelay   Cause = "no relay is registered for you at the moment"
	NoTime    Cause = "none of the servers that can be trusted with the time answered"
	NoCouncil Cause = "the servers that hand out relays are busy or down"
	NoHome    Cause = "the network has no relay to give you just now"
)

// A RetryError says that a request may work later.
type RetryError struct {
	After time.Duration
	Cause Cause
}

func (e *RetryError) Error() string {
	return fmt.Sprintf("%s: retry after %v", e.Cause, e.After.Round(time.Millisecond))
}

var errIncomplete = errors.New("the gateway's answer lacks what was asked for")

// Config configures a Client.
type Config struct {
	Host       *host.Host
	Clock      *host.Clock // is set from the council's replies
	Tunnel     Tunnel      // may be nil
	Network    *record.Network
	Guards     []string                // from [Client.Guards] in an earlier run
	Openers    []record.Opener         // of the relays that an earlier run knew
	Experience *gatewayhttp.Experience // may be nil
	DNS        *gatewaydns.Channel     // may be nil, and needs Experience
	Linked     []record.Gateway        // the fronts of the user's link
	Begun      uint32                  // an epoch in which an earlier run heard from the council, or 0
	// OnKey, if not nil, is given each key that is fetched for an identity's home, to keep it.
	OnKey func(*wallet.Identity)
	// Gateways, if not nil, replaces Host, Tunnel and the roster's gateways. Clients may share it.
	Gateways *Gateways
}

// A Client makes requests in one network. It is safe for concurrent use.
type Client struct {
	gateways *Gateways
	network  *record.Network
	clock    *host.Clock

	farReplicas atomic.Bool // the last lookup that heard a majority had to wait long for it

	ahead atomic.Bool // see [message.Lookup]

	unwatched atomic.Pointer[time.Time] // when the last question about a failing relay ended, if it brought no fresh fact
	moveDelay atomic.Int64              // how long the last answer said that a move would wait, so that it is not sent again meanwhile

	opened      atomic.Pointer[[]record.Opener] // of the last relays that were unsealed
	keysChecked atomic.Pointer[keyCheck]
	onKey       func(*wallet.Identity)

	headers  [2]atomic.Pointer[keyspace.Epoch] // the last fetched for an even epoch, and for an odd one
	shard    atomic.Pointer[keyspace.Shard]    // the last fetched
	recalled atomic.Pointer[keyspace.Epoch]    // the one that came from the disk

	mu           sync.Mutex
	newestRoster uint32 // the highest version that an honest member is known to have
}

// New returns a Client, which must be closed. It does not use the network yet.
func New(cfg Config) *Client {
	c := &Client{gateways: cfg.Gateways, network: cfg.Network, clock: cfg.Clock, onKey: cfg.OnKey}
	if c.gateways == nil {
		c.gateways = newGateways(line.NewMeter(cfg.Host.Dial), cfg, follow(c.network, cfg.Experience, cfg.Linked))
	}
	c.opened.Store(new(cfg.Openers))
	c.gateways.notePassed(c.network.Params().Start(cfg.Begun))
	for _, url := range slices.Backward(cfg.Guards) {
		c.gateways.reorder(false, url, 0)
	}
	return c
}

// Close ends every connection and every request.
func (c *Client) Close() { c.gateways.Close() }

// HangUp gives up the direct connections, which would otherwise idle out while the client is dormant.
func (c *Client) HangUp() { c.gateways.reset() }

// PortalChanged gives up the connections through the tunnel, or requests would wait for the old portal.
func (c *Client) PortalChanged() { c.gateways.resetTunnelled() }

// NetworkChanged gives up the connections on the old network. If that still carried them, their
// answers would show that the line works, while relays are dialled on a new one that may not.
func (c *Client) NetworkChanged() {
	c.gateways.line.NetworkChanged()
	c.gateways.reset()
}

// Network returns the network, which the Client extends as it hears of new rosters.
func (c *Client) Network() *record.Network { return c.network }

// Line returns the meter of the client's internet connection. Relays should be dialled through it too.
func (c *Client) Line() *line.Meter { return c.gateways.line }

// Epoch returns the present epoch by the client's clock.
func (c *Client) Epoch() uint32 { return c.network.Params().EpochAt(c.clock.Now()) }

// Connect returns once a request would not have to wait for a handshake, so that
// the caller can decide at the last moment what to ask. It is for a client whose relay has failed.
func (c *Client) Connect(ctx context.Context) error {
	if ctx.Err() == nil {
		c.gateways.distrustTunnel()
	}
	return c.gateways.hedge(ctx, nil, timing{crowded: true}, func(*attempt) error { return nil })
}

// Guards returns the URLs of the gateways that the next run should try first.
func (c *Client) Guards() []string {
	urls := c.gateways.urls(false)
	return urls[:min(schedule.Guards, len(urls))]
}

// Header returns an epoch's verified header. It also fetches any new rosters, since
// their members may have signed it.
func (c *Client) Header(ctx context.Context, number uint32) (*keyspace.Epoch, error) {
	return c.header(ctx, number, timing{})
}

func (c *Client) header(ctx context.Context, number uint32, t timing) (*keyspace.Epoch, error) {
	epoch := c.headers[number%2].Load()
	if epoch != nil && epoch.Number() == number && !epoch.Header().Void(c.network) {
		return epoch, nil
	}
	err := c.askUpdate(ctx, c.gateways, message.AskUpdate{Epoch: number, Epochs: 1}, false, t, func(update *message.Update) (err error) {
		if len(update.Headers) == 0 || update.Headers[0].Epoch != number {
			return errIncomplete
		}
		epoch, err = update.Headers[0].Verify(c.network)
		return err
	})
	if err != nil {
		c.updateRosters(ctx)
		return nil, err
	}
	c.headers[number%2].Store(epoch)
	params := c.network.Params()
	c.gateways.notePassed(params.Start(number - min(number, params.Ahead))) // It was signed no earlier.
	return epoch, nil
}

// guessHeader begins to fetch a header. It returns a function that waits for that, unless the council's replies have since shown it to be another epoch.
func (c *Client) guessHeader(ctx context.Context, number uint32, t timing) (await func()) {
	fetched := make(chan struct{})
	fetching := c.gateways.start(func() {
		defer close(fetched)
		c.header(ctx, number, t)
	})
	return func() {
		if fetching && c.Epoch() == number {
			<-fetched
		}
	}
}

// Shard returns the verified shard that holds a home's region in an epoch.
func (c *Client) Shard(ctx context.Context, number uint32, secret record.Seed) (*keyspace.Shard, error) {
	epoch, err := c.Header(ctx, number)
	if err != nil {
		return nil, err
	}
	region := epoch.RegionSecret(secret).Region()
	shard := c.shard.Load()
	if shard != nil && shard.Epoch().Header().Same(epoch.Header()) && shard.Covers(region) {
		return shard, nil
	}
	err = c.gateways.send(ctx, &message.AskShard{Epoch: number, Index: epoch.ShardOf(region)}, timing{brief: true}, func(a *attempt) (err error) {
		var proof keyspace.Proof
		if err := a.reply.Decode(&proof); err != nil {
			return err
		}
		if shard, err = epoch.Shard(proof); err == nil && !shard.Covers(region) {
			return errIncomplete
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.shard.Store(shard)
	return shard, nil
}

// Prefetch gets any new rosters, and the next epoch's header. Without that, every client
// would have to fetch the header at once if relays were blocked early in an epoch.
func (c *Client) Prefetch(ctx context.Context) (err error) {
	c.updateRosters(ctx)
	if c.network.Params().Ahead > 1 {
		_, err = c.Header(ctx, c.Epoch()+1)
	}
	c.rejoin(ctx)
	return err
}
