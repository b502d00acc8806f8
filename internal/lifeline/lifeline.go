// Package lifeline runs a lifeline: a slow public relay, behind a front, that carries a person's
// session to its portal while they have no relay of their own. It admits whoever shows a pass,
// within that pass's allowance and its operator's budget, and needs no council to do so.
//
// It sees its clients' addresses, and keeps and logs none. It cannot read what it carries, and learns
// no identity, home or relay. Portals dial it from their egress, so it learns no ingress either.
// It trusts only the council's signatures.
package lifeline

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/server/releases"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// Limits bound what a lifeline spends. Bytes are those of requests and answers together.
type Limits struct {
	Daily       int64 // bytes in a day, for everyone
	RequestCost int64 // bytes of Daily that each request counts for, besides its own
	Allowance   int64 // bytes for one pass, of which an identity gets one a week
	Rate        int64 // bytes a second for one pass
	MaxClients  int   // passes in use at once
}

// DefaultLimits stand in for any that are zero. The allowance lasts eight minutes at
// the full rate, which is longer than anyone can be left in doubt about a relay. At $0.085 a GB and $0.01
// for 10,000 requests, one costs as much as 12 KB. The places outnumber two weeks' passes of 5,000 identities by a wave.
var DefaultLimits = Limits{Daily: 100e9, RequestCost: 12e3, Allowance: 128e6, Rate: 256e3, MaxClients: 16384}

// Config sets up a lifeline.
type Config struct {
	Dir     string // it writes a cache and its accounts, under Dir/data
	Seed    record.Seed
	Network *record.Network
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry

	Listen       string // for clients, or their front
	PortalListen string
	Plain        bool // as for a gateway
	Limits
	Releases releases.Config

	// Wrap, if not nil, wraps the job of each request. Tests use it to make a hostile lifeline.
	Wrap func(request []byte, honest frontdoor.Job) frontdoor.Job
}

// refreshEvery is how often it asks for new rosters and the time.
const refreshEvery = 10 * time.Second

type lifeline struct {
	Config
	answered answered
	calls    *callLog
	box      record.Box
	clock    *host.Clock
	accounts *accounts
	books    *books
	callers  *callers
	checks   *checks
	portals  portals
}

// Run runs a lifeline until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	l := newLifeline(cfg)
	forPortals, err := uplinkserver.ListenEnroller(l.Host, l.PortalListen, l.Network.ID(), l.Seed.Signer())
	if err != nil {
		return fmt.Errorf("listening for portals (is another lifeline using the port?): %w", err)
	}
	defer forPortals.Close()
	forClients, err := l.Host.Listen(l.Listen)
	if err != nil {
		return fmt.Errorf("listening (is another server using the port?): %w", err)
	}
	council := rpc.NewClient(l.Network, rpc.PoolConfig{Dial: l.Host.Dial})
	defer council.Close()
	data := filepath.Join(l.Dir, "data")
	source := directory.NewSource(directory.Config{Dir: data, Network: l.Network, Clock: l.clock, Client: council, Dial: l.Host.Dial, Log: l.Log})
	l.books = openBooks(filepath.Join(data, "accounts"), l.accounts, l.Log)
	defer l.books.close()
	l.calls = &callLog{path: filepath.Join(data, "calls"), disk: &l.books.disk}
	defer l.calls.close()
	if err := l.calls.load(&l.answered); err != nil {
		l.Log.Warn("cannot read which calls have been answered, so a front could have each charged once more", "err", err)
	}
	streams := lifelinehttp.NewServer(l.accept, func(ctx context.Context) netip.Addr { return frontdoor.CallerOf(ctx).Addr() })
	defer streams.Close()
	l.publish(streams, func() error { return cmp.Or(source.CheckDisk(), l.books.disk.Check()) })

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { l.portals.serve(ctx, forPortals) })
	tasks.Go(func() { l.books.keep(ctx) })
	tasks.Go(func() {
		directory.Follow(ctx, refreshEvery, nil, func() bool {
			source.Refresh(ctx, func(uint32) bool { return true }) // It needs no directory.
			return l.clock.IsSet()
		})
	})
	store := releases.Open(l.Releases, l.Dir, l.Log, l.Metrics)
	tasks.Go(func() { store.Follow(ctx, l.Network, l.Seed.Signer(), l.Host.Dial) })
	l.Log.Info("lifeline started", "listen", metrics.Public(forClients.Addr().String()))
	parse := func(request []byte) (frontdoor.Job, error) {
		job, err := streams.Parse(request)
		if err == nil && l.Wrap != nil {
			job = l.Wrap(request, job)
		}
		return job, err
	}
	turnedAway := func(why string) func() {
		return l.Metrics.Counter("lifeline_turned_away_total", "Requests that were not looked at.", "why", why).Inc
	}
	return frontdoor.Serve(ctx, forClients, store.AtDoor(frontdoor.Config{
		Role: "lifeline", Seed: l.Seed, Plain: l.Plain, Host: l.Host, Metrics: l.Metrics, Panics: l.Metrics.Panics("lifeline", l.Log), Fronts: l.fronts, Listed: l.fronts,
		Parse: parse, Opens: lifelinehttp.Opens, OnShed: turnedAway("shed"), OnJunk: turnedAway("junk"),
	}))
}

func newLifeline(cfg Config) *lifeline {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	d := DefaultLimits
	cfg.Limits = Limits{cmp.Or(cfg.Daily, d.Daily), cmp.Or(cfg.RequestCost, d.RequestCost), cmp.Or(cfg.Allowance, d.Allowance), cmp.Or(cfg.Rate, d.Rate), cmp.Or(cfg.MaxClients, d.MaxClients)}
	l := &lifeline{Config: cfg, box: cfg.Seed.Box(), clock: cfg.Host.NewClock(), checks: newChecks(), portals: portals{network: cfg.Network, log: cfg.Log}}
	l.accounts, l.callers = newAccounts(cfg.Limits, l.date), newCallers(cfg.Limits)
	return l
}

// date goes by the council's time, or by the wall clock if that has not been heard since the machine started.
func (l *lifeline) date() date {
	now := l.clock.Now()
	return date{day: uint32(now.Unix() / (24 * 60 * 60)), week: pass.WeekOf(l.Network.Params().EpochAt(now))}
}

// fronts returns the one that the roster lists for it, if any.
func (l *lifeline) fronts() []record.Gateway {
	listed, key := l.Network.Roster().Lifelines, l.Seed.Signer().Key()
	if i := slices.IndexFunc(listed, func(o record.Lifeline) bool { return o.Key == key }); i >= 0 {
		return []record.Gateway{listed[i].Front}
	}
	return nil
}

// checkListing fails if clients would not come.
func (l *lifeline) checkListing() error {
	if len(l.fronts()) == 0 {
		return metrics.Public("the roster does not list this lifeline's key: restore the key from a backup, or ask the council to add this one")
	}
	return nil
}

func (l *lifeline) publish(streams *lifelinehttp.Server, checkDisk func() error) {
	m := l.Metrics
	l.accounts.carried = m.Counter("lifeline_bytes_total", "Bytes of clients' requests and answers, with an estimate for their headers.")
	m.WaitsFunc("lifeline_people", "People being carried, by how long they have been.", l.callers.stays)
	m.GaugeFunc("lifeline_streams", "Connections being carried.", func() int64 { return int64(streams.Streams()) })
	m.GaugeFunc("lifeline_spent_today_bytes", "Bytes carried since midnight UTC, with the cost of each request.", l.accounts.spentToday)
	m.ExactFunc("lifeline_budget_bytes", "The most that it carries in a day.", func() float64 { return float64(l.Daily) })
	m.ExactFunc("lifeline_portals", "Portals attached.", func() float64 { return float64(l.portals.attached()) })
	m.Check("listing", l.checkListing)
	m.Check("portals", l.portals.check)
	m.Check("budget", l.accounts.check)
	m.Check("disk", checkDisk)
}
