// Package relay is the volunteer's role. A relay enrols with a portal (enrol.go), keeps an
// uplink to it or to another of the operator's portals (failover.go), and waits until the
// council gives it seats. It then keeps a registration alive for each seat (seat.go), and
// forwards its clients' connections over the uplink (instance.go).
//
// It trusts the link that it was given, and through that the council's signatures. It
// relies on its portal to deliver messages, but checks every grant and every
// acknowledgement itself. It trusts neither its own clock nor its disk.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/uplink"
)

// Config configures Run.
type Config struct {
	Dir  string // if empty, nothing is kept on disk
	Seed record.Seed
	Link uplink.Link
	// Enroller, if set, is the enroller to try first, and the relay then seeks no nearer portal.
	Enroller string

	// Domain, Private and Caps.Clients are off by default. Their flags in cmd/internal/user/relay.go say why.

	// Carrier is the relay's disguise. Zero means web if there is a Domain, and otherwise
	// tls or tcp; udp without BBR; or punch if no port can be opened: see door.go.
	Carrier kinds.Kind
	// OnCarrier, if not nil, is told each carrier that the relay tries.
	OnCarrier func(kinds.Kind)
	// Domain is that of the volunteer's web server, if the relay is behind one.
	Domain string
	// Listen is the local address. If it has no port, or 0, the relay chooses one.
	Listen string
	// Advertise is where clients reach the relay. If it is not valid, that is
	// the port listened on, at the address from which the enroller sees the relay.
	Advertise netip.AddrPort
	// MapPort lets the relay ask a home router to forward its port.
	MapPort bool
	Caps    Caps
	// PartTime says that the relay may be up for only a few hours, and so should be used before its probation ends.
	PartTime bool
	// Private, if not nil, makes the relay private. It reads the secret behind the relay's link,
	// and is called every second: see private.go.
	Private func() (record.Seed, error)
	// Revoked, if not nil, reads the message.RevocationOf each of the last message.MaxRevokedInAll links. Revoke must then
	// replace a secret, if Private still gives it. It is called if the council shows that the disk has forgotten its revocation.
	Revoked func() []record.Hash
	Revoke  func(context.Context, record.Seed) error
	Page    bool // serve the status page
	// Releases, if not nil, is given the relay's way to updates.
	Releases *Releases

	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry
	Hooks   Hooks
}

// Hooks let a test watch a relay, or make it misbehave. Each may be nil, and
// is called from many goroutines.
type Hooks struct {
	// Status is called whenever the relay's state or its reason changes.
	Status func(Status)
	// Write is called before a record is first sent, and after each round of sending it.
	Write func(Write)
	// Recognised is called for each peer that the carrier takes for a holder of its secret.
	Recognised func(net.Addr)
	// Client wraps each client's connection, as the relay sees it.
	Client func(net.Conn) net.Conn
	// Portal wraps each connection to an enroller or an ingress, inside its encryption.
	Portal func(net.Conn) net.Conn
}

// A Write is how far a registration or a withdrawal has spread.
type Write struct {
	Registration []byte
	Withdrawal   bool
	Replicas     []record.Key
	Acknowledged []record.Key // those that have this very record
	Saved        bool         // they are a majority
}

// ErrVanish, as the cause of a context's end, stops a relay the way a crash
// would: without withdrawing.
var ErrVanish = errors.New("the relay stops without withdrawing")

var (
	errAddressChanged = errors.New("the relay's address has changed")
	errCapReached     = errors.New("the monthly cap is used up")
)

// A relay is the state that survives a change of address. The rest is in an [instance].
type relay struct {
	Config
	clock    *host.Clock
	calendar *host.Clock               // set only to the council's time: see date
	timed    atomic.Bool               // a portal has given it the council's time
	recalled sync.Once                 // see recallTime
	opened   atomic.Pointer[time.Time] // see open
	opening  chan struct{}             // opened has changed
	early    *premature
	local    netip.AddrPort         // that it listens on
	doors    []door                 // that it may use, the present one first
	noHoles  atomic.Pointer[string] // why punching has failed, if it has
	mapped   atomic.Uint32          // the outside port that should lead here, or 0 until the router has been asked
	saved    *store
	meter    *meter
	reporter *reporter

	applications map[door]*uplink.Application
	closedDoors  int     // how often it has left a door that could not be reached
	search       *search // belongs to whichever goroutine is seeking a portal
	greeter      string  // the enroller that last answered it, while it is enrolling
}

// Run runs a relay until ctx ends, and then withdraws its registrations.
func Run(ctx context.Context, cfg Config) error {
	r, err := loadRelay(cfg)
	if err != nil {
		return err
	}
	if cfg.Page {
		defer statuspage.Serve(cfg.Dir, r.page, nil)()
	}
	return r.run(ctx)
}

func loadRelay(cfg Config) (*relay, error) {
	if err := errors.Join(cfg.Link.Validate(), cfg.Caps.validate()); err != nil {
		return nil, err
	}
	if err := cfg.Complete(); err != nil {
		return nil, err
	}
	local, err := net.ResolveTCPAddr("tcp", cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("cannot listen; choose another address or port with --listen: %w", err)
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	r := &relay{Config: cfg, clock: cfg.Host.NewClock(), calendar: cfg.Host.NewClock(), local: local.AddrPort()}
	if r.saved = loadStore(cfg.Dir, cfg.Link, cfg.Log); r.saved.unread != nil {
		return nil, fmt.Errorf("cannot read the relay's saved state; mend that file, or remove it to enrol afresh: %w", r.saved.unread)
	}
	if r.early, err = loadPremature(cfg.Dir); err != nil {
		return nil, fmt.Errorf("cannot read which handshakes it must not answer; mend that file, or remove it: %w", err)
	}
	r.endSearch()
	r.doors = r.allDoors(cmp.Or(r.saved.read().Placed, r.saved.read().Door))
	r.applications = map[door]*uplink.Application{}
	r.opening = make(chan struct{}, 1)
	r.meter = newMeter(cfg.Caps, r.saved, r.date, cfg.Metrics)
	r.meter.wall = cfg.Host.Now
	if cfg.Private != nil { // It may well have one user.
		r.meter.rations = nil
	}
	r.reporter = newReporter(r)
	return r, nil
}

// run serves until ctx ends, and then saves what it can within stopTimeout.
func (r *relay) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, r.saved.disk.GiveUp) })()
	var tasks sync.WaitGroup
	defer r.reporter.set(Stopped, "the relay is not running", 0)
	defer tasks.Wait()
	defer tasks.Go(r.meter.save)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { r.saveUsage(ctx) })
	tasks.Go(func() { r.meter.keepTally(ctx) })
	tasks.Go(func() { r.keepClock(ctx) })
	tasks.Go(func() { r.early.keep(ctx, &r.saved.disk) })
	return r.runAtSomeDoor(ctx)
}

// runAtDoor runs one instance after another.
func (r *relay) runAtDoor(ctx context.Context) error {
	for ctx.Err() == nil {
		switch err := r.serve(ctx); {
		case errors.Is(err, errCapReached):
			r.awaitNextMonth(ctx)
		case errors.Is(err, errAddressChanged):
			r.Log.Warn("this machine's address has changed, so it starts again as a new relay")
			r.saved.update(func(s *savedState) { s.Placed = door{} })
			if r.Carrier == kinds.Punched { // Its new router may forward a port.
				return errPortClosed
			}
		case errors.Is(err, errRevoked):
			r.Log.Info("the link has been revoked, so it starts again as a new relay")
		case ctx.Err() == nil:
			return err
		}
	}
	return nil
}

// serve runs an instance, and another whenever the router moves its port. The port is
// forwarded only while it is the relay's, or it might lay another program open.
func (r *relay) serve(ctx context.Context) error {
	var mapping sync.WaitGroup
	defer mapping.Wait()
	listening, stop := context.WithCancel(ctx)
	defer stop()
	for first := true; ; first = false {
		in, ln, err := r.openInstance(ctx, first)
		if err != nil {
			return err
		}
		if first {
			mapping.Go(func() { r.mapPort(listening) })
		}
		if err := in.run(ctx, ln); !errors.Is(err, errPortMoved) {
			return err
		}
		r.Log.Info("starting again as a new relay, at the port that leads here", "port", r.outsidePort())
	}
}

// openInstance finds the relay's address, and makes an instance there. Unless it is the first, the router has already given it that port.
func (r *relay) openInstance(ctx context.Context, first bool) (*instance, net.Listener, error) {
	if r.meter.spent() {
		return nil, nil, errCapReached
	}
	addr, fromPortal, err := r.findAddress(ctx)
	if err != nil {
		return nil, nil, err
	}
	secret, err := r.secret()
	if err != nil {
		return nil, nil, err
	}
	in := newInstance(r, secret, addr, fromPortal)
	r.Releases.follow(in)
	if first && r.hasOtherPort() && r.mapsPort() && r.isTaken(ctx, addr) {
		return nil, nil, errPortTaken
	}
	ln, err := in.openDoor(carrier.ListenConfig{
		Sockets: r.Host.Sockets(), Addr: r.listenAddr(), Meter: r.recognise,
		Now: r.networkTime, NotBefore: r.notBefore, Skew: in.skew, Premature: r.early, Refused: func() { host.Wake(in.refused) },
	})
	if err != nil && r.hasOtherPort() {
		return nil, nil, errPortTaken
	} else if err != nil {
		return nil, nil, fmt.Errorf("cannot listen; choose another address or port with --listen: %w", err)
	}
	return in, ln, nil
}

// awaitNextMonth returns when the monthly cap allows traffic again.
func (r *relay) awaitNextMonth(ctx context.Context) {
	r.meter.save() // or a crash would end the rest
	r.reporter.set(Resting, "this month's cap on bytes is used up; the relay starts again on the 1st, or when you raise the cap", 0)
	retry := new(backoff)
	for r.askDate(ctx); r.meter.spent() && host.Sleep(ctx, retry.next(time.Minute)); {
		r.askDate(ctx)
	}
}

// saveUsage saves and publishes the month's count of bytes each minute.
func (r *relay) saveUsage(ctx context.Context) {
	for host.Sleep(ctx, time.Minute) {
		r.meter.checkpoint()
		r.reporter.publish()
	}
}
