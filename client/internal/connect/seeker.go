// Package connect is the client: it earns an identity, finds a relay, and keeps
// a tunnel up through whatever happens to that relay. Package client is its
// public face.
//
// It trusts its own disk, and what package discover has verified.
package connect

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
)

// A Store keeps a client's state between runs.
type Store interface {
	// Load returns what was last saved, or nothing if nothing was.
	Load() ([]byte, error)
	// Save replaces it. Once Save has returned nil the bytes survive a power
	// cut; otherwise Load returns the old bytes or the new, never a mixture.
	Save([]byte) error
}

// Config configures a Seeker.
type Config struct {
	// Network or Link names the network. Neither is needed once Store holds it.
	Network *record.Network
	Link    *record.Link
	Store   Store
	Host    *host.Host

	// Pace, if not nil, is called before each hash of a puzzle.
	Pace func(context.Context) error
	// OnStatus, if not nil, is told of each change, in order. It must not block.
	OnStatus func(Status)
	// OnLookup and OnClaim, if not nil, see the evidence for what the Seeker
	// believes, secrets included, so that it can be audited.
	OnLookup func(Lookup)
	OnClaim  func(Claim)
}

// ErrClosed is returned by a Seeker that has been closed.
var ErrClosed = errors.New("the client is closed")

// A Seeker is one client. It is safe for concurrent use.
type Seeker struct {
	cfg   Config
	clock *host.Clock

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	doubting atomic.Bool // the session has a carrier, but that is late

	saving, telling sync.Mutex // keep saves, and calls of OnStatus, in order

	mu        sync.Mutex
	changed   chan struct{} // closed and replaced whenever anything below changes
	runner    *discover.Client
	wallet    *wallet.Wallet // its parts are replaced, never modified in place
	session   *tunnel.Client
	started   bool
	urgent    bool   // someone is waiting for a voucher
	effort    uint32 // what that voucher should cost, if more than the least
	status    Status
	linkFault LinkFault
	lineFault LineFault
	freeze    reach.Freeze // of the present identity's relay
}

// New loads a client. It uses the network only once it is asked to.
func New(cfg Config) (*Seeker, error) {
	saved, err := cfg.Store.Load()
	if err != nil {
		return nil, err
	}
	w, err := wallet.Decode(saved)
	if err != nil {
		return nil, fmt.Errorf("%w: restore it from a backup, or move it away to start afresh", err)
	}
	network, err := chooseNetwork(cfg, w.Rosters)
	if err != nil {
		return nil, err
	}

	s := &Seeker{cfg: cfg, clock: cfg.Host.NewClock(), wallet: w, changed: make(chan struct{})}
	s.clock.Restore(w.Clock)
	s.status = Status{Phase: Idle, Spares: len(w.Spares)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if network != nil {
		s.runner = s.newRunner(network, w)
	}
	return s, nil
}

func (s *Seeker) newRunner(network *record.Network, saved *wallet.Wallet) *discover.Client {
	return discover.New(discover.Config{Host: s.cfg.Host, Clock: s.clock, Tunnel: inside{s}, Network: network, Saved: saved})
}

// chooseNetwork returns nil if the network has yet to be fetched.
func chooseNetwork(cfg Config, saved []record.Roster) (*record.Network, error) {
	other := errors.New("the saved identity belongs to another network: if you did not mean to change networks this one may be a fake, so do not use it; if you did, use a separate directory for each")
	switch {
	case cfg.Network != nil:
		if len(saved) > 0 && saved[0].Hash() != cfg.Network.ID() {
			return nil, other
		}
		return cfg.Network, cfg.Network.Extend(saved...)
	case len(saved) > 0:
		if cfg.Link != nil && saved[0].Hash() != cfg.Link.Network {
			return nil, other
		}
		return record.NewNetwork(saved[0], saved[1:]...)
	case cfg.Link == nil:
		return nil, errors.New("no network is known yet: give a hopscotch:// link or a network file")
	}
	return nil, nil
}

// Close ends the tunnel and everything in progress.
func (s *Seeker) Close() error {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.wg.Wait()
	if s.session != nil {
		s.session.Close()
	}
	if s.runner != nil {
		s.runner.Close()
	}
	return nil
}

// Connect returns once the tunnel is up. From its first call until Close the
// Seeker keeps trying, whatever becomes of ctx.
func (s *Seeker) Connect(ctx context.Context) error {
	_, err := s.connected(ctx)
	return err
}

func (s *Seeker) connected(ctx context.Context) (session *tunnel.Client, err error) {
	s.mu.Lock()
	if !s.started && s.ctx.Err() == nil {
		s.started = true
		s.wg.Go(s.run)
	}
	s.mu.Unlock()
	err = s.await(ctx, func() bool {
		session = s.session
		return attached(session)
	})
	return session, err
}

func attached(session *tunnel.Client) bool {
	return session != nil && session.Status().State != tunnel.Down
}

// Dial opens a stream to a host:port through the tunnel. It does not wait for
// the portal, whose refusal comes from the first Read.
func (s *Seeker) Dial(ctx context.Context, target string) (*tunnel.Stream, error) {
	session, err := s.connected(ctx)
	if err != nil {
		return nil, err
	}
	return session.Open(ctx, target)
}

// inside is the tunnel as a way to the gateways.
type inside struct{ s *Seeker }

func (t inside) session() *tunnel.Client {
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	return t.s.session
}

func (t inside) Up() bool { return attached(t.session()) && !t.s.doubting.Load() }

func (t inside) Dial(ctx context.Context, addr string) (net.Conn, error) {
	session := t.session()
	if !attached(session) {
		return nil, errors.New("the tunnel is down")
	}
	stream, err := session.Open(ctx, addr)
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// await waits until ready, which runs with the lock held, is true.
func (s *Seeker) await(ctx context.Context, ready func() bool) error {
	for s.ctx.Err() == nil {
		s.mu.Lock()
		ok, changed := ready(), s.changed
		s.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-s.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ErrClosed
}

// update runs change with the lock held, and tells whoever is waiting or watching.
func (s *Seeker) update(change func()) {
	s.telling.Lock()
	defer s.telling.Unlock()
	s.mu.Lock()
	before := s.status
	change()
	s.status.Spares = len(s.wallet.Spares)
	s.status.ClockError = s.clockError()
	s.status.Link, s.status.Line = s.linkFault, s.lineFault
	after := s.status
	close(s.changed)
	s.changed = make(chan struct{})
	s.mu.Unlock()
	if after != before && s.cfg.OnStatus != nil {
		s.cfg.OnStatus(after)
	}
}

// view returns the wallet as it is now.
func (s *Seeker) view() wallet.Wallet {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.wallet
}

// save changes the wallet and writes it out. If the disk fails the client
// carries on and says so: the voucher in the old wallet still redeems to the same home.
func (s *Seeker) save(change func(*wallet.Wallet)) {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.update(func() { change(s.wallet) })
	w := s.view()
	s.runner.Save(&w)
	w.Clock = s.clock.Save()
	problem := ""
	if err := s.cfg.Store.Save(w.Encode()); err != nil {
		problem = err.Error()
	}
	s.update(func() { s.status.SaveError = problem })
}
