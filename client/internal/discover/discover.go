// Package discover makes a client's requests: of gateways, and through them of
// replicas and the council. It checks every answer, and keeps nothing on disk.
//
// It trusts the network's first roster. Gateways are trusted only to be slow
// or useless at worst, and so is any minority of a replica set or of the council.
//
// A request has two layers. A request goes through one gateway, and through the next
// if that is late (hedge.go). A question for several servers takes up to three such
// requests, each for the servers that are still to be heard (rounds.go). After that it fails
// with a hint, and asking again is the caller's business.
package discover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A Cause is why a request must be made again.
type Cause string

const (
	Offline   Cause = "no gateway can be reached"
	Busy      Cause = "the network is busy"
	NoQuorum  Cause = "too few of the servers that hold your relay's address answered"
	NoRelay   Cause = "no relay is registered for you at the moment"
	NoTime    Cause = "none of the servers that can be trusted with the time answered"
	NoCouncil Cause = "the servers that hand out relays are busy or down"
)

// A RetryError says that a request may work later.
type RetryError struct {
	After time.Duration
	Cause Cause
}

func (e *RetryError) Error() string {
	return fmt.Sprintf("%s: retry after %v", e.Cause, e.After.Round(time.Millisecond))
}

var errLacking = errors.New("the gateway's answer lacks what was asked for")

// Config configures a Client.
type Config struct {
	Host    *host.Host
	Clock   *host.Clock // is told whatever the council says of the time
	Tunnel  Tunnel      // may be nil
	Network *record.Network
	Saved   *wallet.Wallet // may be nil; what is taken from it is verified again
	// Gateways, if not nil, replaces Host, Tunnel and the roster's gateways. Clients may share it.
	Gateways *Gateways
}

// A Client makes requests in one network. It is safe for concurrent use.
type Client struct {
	gateways *Gateways
	network  *record.Network
	clock    *host.Clock

	opening sync.Mutex
	opened  []record.Relay // those last unsealed: see open

	mu     sync.Mutex
	places map[uint32]place // by epoch; at most wallet.MaxPlaces
	newest uint32           // the newest roster that an honest member is known to have
}

// A place is a verified wallet.Place.
type place struct {
	epoch *keyspace.Epoch
	shard *keyspace.Shard // nil until it is needed
}

// New returns a Client, which must be closed. It does not use the network yet.
func New(cfg Config) *Client {
	c := &Client{gateways: cfg.Gateways, network: cfg.Network, clock: cfg.Clock, places: make(map[uint32]place)}
	if c.gateways == nil {
		listed := func() []record.Gateway { return c.network.Roster().Gateways }
		c.gateways = NewGateways(line.NewMeter(cfg.Host.Dial), cfg.Tunnel, listed)
	}
	if cfg.Saved == nil {
		return c
	}
	for _, url := range slices.Backward(cfg.Saved.Gateways) {
		c.gateways.move(url, first)
	}
	for _, p := range cfg.Saved.Places {
		if c.clock.Span().Past(c.network.Params().End(p.Header.Epoch)) {
			continue
		}
		if epoch, err := p.Header.Verify(c.network); err == nil {
			var shard *keyspace.Shard
			if p.Shard != nil {
				shard, _ = epoch.Shard(*p.Shard)
			}
			c.keep(place{epoch, shard})
		}
	}
	return c
}

// Close ends every connection and every request.
func (c *Client) Close() { c.gateways.Close() }

// Network returns the network, which the Client extends as it hears of new rosters.
func (c *Client) Network() *record.Network { return c.network }

// Line returns the meter for all that crosses the border. Relays should be dialled through it too.
func (c *Client) Line() *line.Meter { return c.gateways.line }

// Epoch returns the present epoch by the client's clock.
func (c *Client) Epoch() uint32 { return c.network.Params().EpochAt(c.clock.Now()) }

// Connect returns once a request would not have to wait for a handshake, so that
// the caller can decide at the last moment what to ask.
func (c *Client) Connect(ctx context.Context) error { return c.gateways.connect(ctx) }

// Save puts in w the rosters, gateways and places that are worth having in the next run.
func (c *Client) Save(w *wallet.Wallet) {
	urls := c.gateways.order()
	w.Rosters, w.Gateways, w.Places = c.network.Rosters(0), urls[:min(guards, len(urls))], nil
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(c.places)) {
		p := c.places[number]
		saved := wallet.Place{Header: p.epoch.Header()}
		if p.shard != nil {
			saved.Shard = new(p.shard.Proof())
		}
		w.Places = append(w.Places, saved)
	}
}

func (c *Client) keep(p place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := p.epoch.Number()
	if _, known := c.places[number]; known && p.shard == nil {
		return
	}
	delete(c.places, number)
	if len(c.places) == wallet.MaxPlaces {
		delete(c.places, slices.Min(slices.Collect(maps.Keys(c.places))))
	}
	c.places[number] = p
}

func (c *Client) place(number uint32) place {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.places[number]
}

// Header returns an epoch's header. New rosters come with it, since they may have signed it.
func (c *Client) Header(ctx context.Context, number uint32) (*keyspace.Epoch, error) {
	epoch := c.place(number).epoch
	if epoch != nil {
		return epoch, nil
	}
	err := c.update(ctx, c.gateways, message.AskUpdate{Epoch: number, Epochs: 1}, func(b *message.Update) (err error) {
		if len(b.Headers) == 0 || b.Headers[0].Epoch != number {
			return errLacking
		}
		epoch, err = b.Headers[0].Verify(c.network)
		return err
	})
	if err != nil {
		c.refresh(ctx)
		return nil, err
	}
	c.keep(place{epoch: epoch})
	return epoch, nil
}

// Shard returns the replica set of a home's region in an epoch.
func (c *Client) Shard(ctx context.Context, number uint32, secret record.Seed) (*keyspace.Shard, error) {
	epoch, err := c.Header(ctx, number)
	if err != nil {
		return nil, err
	}
	region := epoch.RegionSecret(secret).Region()
	shard := c.place(number).shard
	if shard != nil && shard.Covers(region) {
		return shard, nil
	}
	err = c.gateways.post(ctx, &message.AskShard{Epoch: number, Index: epoch.ShardOf(region)}, timing{}, func(x *try) (err error) {
		var proof keyspace.Proof
		if err := x.reply.Decode(&proof); err != nil {
			return err
		}
		if shard, err = epoch.Shard(proof); err == nil && !shard.Covers(region) {
			return errLacking
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.keep(place{epoch, shard})
	return shard, nil
}

// Prefetch gets any new rosters, and a home's replica sets for the coming epochs,
// so that a lookup in those takes one round trip.
func (c *Client) Prefetch(ctx context.Context, id *wallet.Identity) error {
	c.refresh(ctx)
	epoch := c.Epoch()
	for ahead := range min(wallet.MaxPlaces, c.network.Params().Ahead) {
		if _, err := c.Shard(ctx, epoch+ahead, id.Home.Secret); err != nil {
			return err
		}
	}
	return nil
}
