// Package connect implements the client: it gets an identity, finds a relay, and keeps
// a tunnel up whatever happens to that relay. Package client is its public API.
//
// Packages paths and moves make the decisions. This package carries them out (drive.go, move.go), solves
// puzzles for vouchers (vouchers.go), keeps a connected client's relays, rosters and clock
// up to date (lookup.go), and spares a phone's battery (device.go).
//
// It trusts its own disk, and what package discover has verified.
package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/tunnel"
)

// A Store keeps a client's state between runs. Package client has its contract.
type Store interface {
	Load() ([]byte, error)
	Save([]byte) error
}

// Config configures a Client.
type Config struct {
	// Network or Link names the network. Neither is needed once Store holds it.
	Network *record.Network
	Link    *record.Link
	Store   Store
	Host    *host.Host
	// One of these is set if Link came from it.
	Invitation *record.Invitation
	Private    *record.PrivateLink

	// OverDNS, if not nil, looks up the TXT records by which requests may go once every front has failed.
	OverDNS func(ctx context.Context, name string) ([]string, error)
	// PuzzleCap is the most time to spend on puzzles in a day. Zero means ladder.DailyCap.
	PuzzleCap time.Duration
	// DormantAfter is the least time without a stream after which the tunnel is closed. Zero means 30 s.
	DormantAfter time.Duration
	// Pace, if not nil, is called before each hash of a puzzle.
	Pace func(context.Context) error
	// OnStatus, if not nil, is called for each change, in order. It must not block.
	OnStatus func(Status)
	// OnLookup, OnStanding and OnHomeRequest, if not nil, are given the outcome of each such request,
	// secrets included, so that tests can audit the Client.
	OnLookup      func(id *wallet.Identity, r discover.Result, err error, took time.Duration)
	OnStanding    func(id *wallet.Identity, s discover.Standing)
	OnHomeRequest func(q discover.HomeRequest, a discover.Answer, err error, took time.Duration)
	// LookupFront, if not nil, asks the resolver that Host's dials use.
	LookupFront gatewayhttp.Lookup
	Proxied     bool // see machine.Now
	WithoutTLS  bool // likewise
}

// ErrClosed is returned by a Client that has been closed.
var ErrClosed = errors.New("the client is closed")

// A Client is one user of a network. It is safe for concurrent use.
type Client struct {
	outdated atomic.Pointer[wallet.Relay] // see settlePrivateOperator

	cfg           Config
	clock         *host.Clock
	tunnel        *tunnel.Client
	experience    *gatewayhttp.Experience
	lastLifeline  atomic.Pointer[gatewayhttp.Client]
	lifelineMB    int      // as a lifeline last said; guarded by mu
	lifelineHints sync.Map // of *lifelinehttp.Hint, by the key of each that a roster has listed

	loaded     time.Time                // when the wallet was, by host.Steady
	loadedSeen map[record.Key]time.Time // its relays' Seen at that time

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	news       statusQueue
	saving     sync.Mutex    // keeps saves in order
	inviting   chan struct{} // filled by the call of Invite that is being served
	saveFailed chan struct{} // wakes keepSaving
	relayPort  atomic.Pointer[relayPort]
	ownAddress atomic.Pointer[ownAddress]
	hearsSTUN  atomic.Bool                    // at the last dial of a relay behind NAT
	savedShard atomic.Pointer[keyspace.Shard] // see noteLookup
	lastView   atomic.Pointer[machine.View]   // for those that cannot take the lock

	mu        sync.Mutex
	servers   *discover.Client // nil until the network is known, and then never replaced
	wallet    *wallet.Wallet   // its parts are replaced, never modified in place
	started   bool
	onBattery bool
	writing   bool          // the Store is saving
	nextSave  chan struct{} // closed after a save that has yet to begin; nil if none is waiting

	waiters []*waiter // see await

	onNetwork    context.Context // see presentNetwork
	leaveNetwork context.CancelFunc
	survey       *lineSurvey // the latest, if any
	sites        sites       // since the tunnel was last given a connection

	driver
	tickets          usedTickets
	needsMoreEffort  bool                 // the council has no home for vouchers of the effort that the client has
	refusedSince     time.Time            // when the council began to have no home for it; zero once it has one
	invitationEffort int                  // of the voucher that Invite is waiting for, or 0
	unspent          map[record.Seed]bool // spares that this run began and has not offered, by their seeds
	drawn            record.Seed          // of the last puzzle that this run began
	earned           record.Seed          // of the last voucher that this run had signed
	aside            map[record.Seed]bool // see setAside
	unsaved          *wallet.Spare        // an invitation's, which may not be redeemed until its seed is on the disk
	view             machine.View         // as of the machine's last step
	puzzleStatus     Status               // of the puzzle being solved, if any
	linkNames        release.Named        // see FetchRosters
	linkJudged       bool                 // what is wrong with the link may be shown
	status           Status
}

// New loads a client. It uses the network only once it is asked to.
func New(cfg Config) (*Client, error) {
	saved, err := cfg.Store.Load()
	if err != nil {
		return nil, err
	}
	w, err := wallet.Decode(saved)
	if err != nil {
		return nil, fmt.Errorf("%w: restore it from a backup, or move it away to start afresh", err)
	}
	network, err := chooseNetwork(cfg, w.Rosters)
	if errors.Is(err, errOtherNetwork) && w.HoldsNothing() {
		w = new(wallet.Wallet) // Even its times may be false.
		network, err = chooseNetwork(cfg, nil)
	}
	if err != nil {
		return nil, err
	}

	if cfg.Link != nil {
		w.UsePrivate(cfg.Private)
	}

	cfg.PuzzleCap = cmp.Or(cfg.PuzzleCap, ladder.DailyCap)
	cfg.DormantAfter = cmp.Or(cfg.DormantAfter, 30*time.Second)
	c := &Client{cfg: cfg, clock: cfg.Host.NewClock(), tunnel: tunnel.NewClient(), wallet: w, view: machine.View{Phase: machine.Idle}}
	c.inviting, c.unspent, c.aside = make(chan struct{}, 1), map[record.Seed]bool{}, map[record.Seed]bool{}
	c.saveFailed = make(chan struct{}, 1)
	c.lastView.Store(new(c.view))
	c.clock.Restore(w.Clock)
	c.loaded, c.loadedSeen = host.Steady(), map[record.Key]time.Time{}
	for _, relay := range w.Relays {
		c.loadedSeen[relay.Key] = relay.Seen
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.onNetwork, c.leaveNetwork = context.WithCancel(c.ctx)
	c.experience = gatewayhttp.NewExperience(w.Ways, cfg.LookupFront, func() {
		if _, leave, err := c.enter(c.ctx); err == nil {
			defer leave()
			c.update(func() {})
		}
	})
	c.experience.SetFreezes(w.Frozen)
	if network != nil {
		network.AddFronts(w.Fronts...)
		network.AddCountersigned(w.Countersigned)
		c.servers = discover.New(c.discovery(network))
		c.servers.Recall(w.Header, w.Shard)
	}
	c.status = c.currentStatus()
	return c, nil
}

func (c *Client) discovery(network *record.Network) discover.Config {
	cfg := discover.Config{Host: c.cfg.Host, Clock: c.clock, Tunnel: gatewayTunnel{c}, Network: network, Guards: c.wallet.Gateways, Experience: c.experience, OnKey: c.keepKey}
	if c.cfg.Link != nil {
		cfg.Linked = c.cfg.Link.Gateways
	}
	if id := c.wallet.Identity; id != nil {
		cfg.Begun = id.CheckedIn
		for _, r := range c.wallet.Relays {
			cfg.Openers = append(cfg.Openers, record.Opener{Relay: r.Key, Home: id.Home.Name(), Secret: r.Opener})
		}
	}
	if c.cfg.OverDNS != nil && network != nil {
		cfg.DNS = gatewaydns.NewChannel(network.ID(), c.cfg.OverDNS)
	} else if c.cfg.OverDNS != nil {
		cfg.DNS = gatewaydns.NewChannel(c.cfg.Link.Network, c.cfg.OverDNS)
	}
	return cfg
}

var errOtherNetwork = errors.New("the saved identity belongs to another network: if you did not mean to change networks this one may be a fake, so do not use it; if you did, use a separate directory for each")

// chooseNetwork returns nil if the network has yet to be fetched.
func chooseNetwork(cfg Config, saved []record.Roster) (*record.Network, error) {
	switch {
	case cfg.Network != nil:
		if len(saved) > 0 && saved[0].Hash() != cfg.Network.ID() {
			return nil, errOtherNetwork
		}
		if len(saved) > 0 && saved[len(saved)-1].Era < cfg.Network.Roster().Era { // A restore may have lost the client's.
			return cfg.Network, nil
		}
		if cfg.Network.Extend(saved...) != nil { // or the file's
			return record.NewNetwork(saved[0], saved[1:]...)
		}
		return cfg.Network, nil
	case len(saved) > 0:
		if cfg.Link != nil && saved[0].Hash() != cfg.Link.Network {
			return nil, errOtherNetwork
		}
		return record.NewNetwork(saved[0], saved[1:]...)
	case cfg.Link == nil:
		return nil, errors.New("no network is known yet: give a hopscotch:// link")
	}
	return nil, nil
}

// Close ends the tunnel and everything in progress. It fails if the wallet could not be saved.
func (c *Client) Close() error {
	c.mu.Lock()
	first := c.ctx.Err() == nil
	c.cancel()
	c.mu.Unlock()
	c.wg.Wait()
	c.mu.Lock()
	c.shortage.watch(nil, false)
	c.mu.Unlock()
	c.tunnel.Close()
	if c.servers != nil {
		c.servers.Close()
	}
	if !first { // The Store may be another Client's by now.
		return nil
	}
	c.update(func() {})
	return c.saveAtClose()
}

// enter makes a caller's work part of the Client's: Close ends the context returned, and waits for leave.
func (c *Client) enter(ctx context.Context) (_ context.Context, leave func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, nil, ErrClosed
	}
	c.wg.Add(1)
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
		c.wg.Done()
	}, nil
}

// Connect returns once the tunnel is up, through a relay or a lifeline. From its
// first call until Close the Client keeps trying, even if ctx ends.
func (c *Client) Connect(ctx context.Context) error { return c.connect(ctx, c.up) }

// AwaitRelay is Connect, except that a lifeline will not do.
func (c *Client) AwaitRelay(ctx context.Context) error { return c.connect(ctx, c.onRelay) }

func (c *Client) connect(ctx context.Context, ready func() bool) error {
	c.mu.Lock()
	c.begin()
	c.mu.Unlock()
	for {
		var up bool
		if err := c.await(ctx, func() bool { up = ready(); return up || c.view.Dormant }); err != nil || up {
			return err
		}
		c.wake()
	}
}

// begin starts the client, if nothing has yet. The lock must be held.
func (c *Client) begin() {
	if !c.started && c.ctx.Err() == nil {
		c.started = true
		c.wg.Go(c.run)
		c.wg.Go(c.keepSaving)
	}
}

func (c *Client) up() bool { return c.tunnel.Status().State == tunnel.Up }

// onRelay reports whether the tunnel is up through a relay. The lock must be held.
func (c *Client) onRelay() bool { return c.up() && !c.view.Lifeline }

// Dial opens a stream to a host:port through the tunnel. It does not wait for
// the portal, whose refusal comes from the first Read.
func (c *Client) Dial(ctx context.Context, target string) (*tunnel.Stream, error) {
	for {
		if err := c.Connect(ctx); err != nil {
			return nil, err
		}
		if stream, err := c.tunnel.Open(ctx, target); err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.sites = c.sites.with(target, stream)
			return stream, nil
		} else if !errors.Is(err, tunnel.ErrDown) {
			return nil, err
		}
	}
}

// A gatewayTunnel adapts the client's tunnel to discover.Tunnel.
type gatewayTunnel struct{ c *Client }

func (t gatewayTunnel) Up() bool         { return t.c.up() && t.c.lastView.Load().Sound }
func (t gatewayTunnel) OnLifeline() bool { return t.c.up() && t.c.lastView.Load().Lifeline }

func (t gatewayTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	stream, err := t.c.tunnel.Open(ctx, addr)
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// A waiter is a call of await. Each update looks at it, which costs far less than to wake it.
type waiter struct {
	ready func() bool
	done  chan struct{}
}

// await waits until ready is true. That runs with the lock held, on any goroutine, and not again once it has been.
func (c *Client) await(ctx context.Context, ready func() bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	if ready() {
		return nil
	}
	w := &waiter{ready, make(chan struct{})}
	c.waiters = append(c.waiters, w)
	c.mu.Unlock()
	select {
	case <-w.done:
	case <-c.ctx.Done():
	case <-ctx.Done():
	}
	c.mu.Lock()
	i := slices.Index(c.waiters, w)
	if i < 0 {
		return nil
	}
	c.waiters = slices.Delete(c.waiters, i, i+1)
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// update runs change with the lock held, and then notifies OnStatus and any callers of await.
func (c *Client) update(change func()) {
	c.mu.Lock()
	before := c.status
	change()
	c.status = c.currentStatus()
	if c.status != before && c.cfg.OnStatus != nil {
		c.news.add(c.status)
	}
	var ready []*waiter
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		is := c.ctx.Err() == nil && w.ready()
		if is {
			ready = append(ready, w)
		}
		return is
	})
	c.mu.Unlock()
	c.news.deliver(c.cfg.OnStatus)
	for _, w := range ready {
		close(w.done)
	}
}

// snapshot returns the wallet as it is now.
func (c *Client) snapshot() wallet.Wallet {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.wallet
}
