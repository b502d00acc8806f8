// Package model runs a scenario on a simulated clock: months of a whole country
// in a minute.
//
// Who learns which relay is decided by the council's own seating, and which nodes
// hold a region by the real placement. The model supplies the world around them:
// relays that come and go, people who ask, and the censor. It has no packets and
// no cryptography, so it takes on trust what live runs check: that a hostile node
// learns nothing from what it stores, and how long each step of an ask takes.
package model

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	day = 24 * time.Hour
	// tick is how often the council commits a block.
	tick = time.Second
)

// Options are the choices that a scenario does not make.
type Options struct {
	Design Design // Hopscotch, unless a baseline is wanted
	// ShutPorts has the censor's knock-outs only shut a relay's port, so that its portal gives it up.
	ShutPorts bool
	// Drain, if not zero, has the censor use up relays' monthly caps in place of knocking them out. Each takes this long.
	Drain time.Duration
	// Of asks whose relay works, the share that meet a fault on their own path which is long enough to cost a voucher.
	LongFaults float64
	// Tune may change the shipped settings, to explore others.
	Tune func(*seating.Settings) error
	// Progress is told what share of the run is done, some hundreds of times.
	Progress func(done float64)
}

// A world is the state of one run. Its time starts at zero.
type world struct {
	clock
	sc     *scenario.Scenario
	params record.Params
	set    seating.Settings
	rng    *rand.Rand
	rests  *rand.Rand // apart, so that a change to when phones work leaves a seed its relays and its censor
	dealer dealer

	shutPorts  bool
	drainTime  time.Duration
	longFaults float64

	relays  []relay
	live    []relayID // relays that have not left for good
	pending []relayID // relays whose portal has news for a council that is down
	homes   []home    // by ID
	clients []client
	serial  identity // the last one made

	filtering bool // some clients have lost a carrier

	servers servers
	overlay overlay
	censor  censor
	meter   meter
	picked  [][]int // whom each event hit last
}

// Run models the scenario. The same scenario and options give the same report.
func Run(ctx context.Context, sc *scenario.Scenario, opt Options) (*report.Report, error) {
	w, err := newWorld(sc, opt)
	if err != nil {
		return nil, err
	}
	end := sc.Duration.Duration
	for now := time.Duration(0); now <= end+sc.Demand.Patience.Duration; now += tick {
		w.runUntil(now)
		w.commit()
		if now < end {
			w.demand()
		}
		if now > end || now%w.meter.step != 0 {
			continue
		}
		w.sample()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if opt.Progress != nil {
			opt.Progress(float64(now) / float64(end))
		}
	}
	return w.report(opt), nil
}

// Settings returns what a run would use: the shipped settings, with the
// scenario's epoch and lease.
func Settings(sc *scenario.Scenario, opt Options) (record.Params, seating.Settings, error) {
	p := record.DefaultParams(time.UnixMilli(0))
	if sc.Epoch.Duration > 0 {
		p.Epoch, p.Lease = sc.Epoch.Duration, min(p.Lease, sc.Epoch.Duration/2)
	}
	if sc.Lease.Duration > 0 {
		p.Lease = sc.Lease.Duration
	}
	set := seating.Defaults(0, p.Epoch, uint64(p.Ahead))
	var err error
	if opt.Tune != nil {
		err = opt.Tune(&set)
	}
	return p, set, errors.Join(err, p.Validate(), checkSettings(set))
}

func newWorld(sc *scenario.Scenario, opt Options) (*world, error) {
	if sc.Population.Relays < 1 {
		return nil, errors.New("a model needs at least one relay: raise population.relays")
	}
	params, set, err := Settings(sc, opt)
	if err != nil {
		return nil, err
	}
	w := &world{shutPorts: opt.ShutPorts, drainTime: opt.Drain, longFaults: opt.LongFaults, sc: sc, params: params, set: set, picked: make([][]int, len(sc.Events))}
	w.rng = rand.New(rand.NewPCG(uint64(sc.Seed), 0))
	w.rests = rand.New(rand.NewPCG(uint64(sc.Seed), 1))
	w.homes = make([]home, 1)
	w.servers = newServers(sc)
	w.meter = newMeter(sc)
	w.foundOverlay()

	w.foundRelays()
	sybils := w.foundCensor(opt.Design)
	w.serial = identity(sc.Population.Clients + sybils)
	if w.dealer, err = opt.Design.found(w); err != nil {
		return nil, err
	}
	w.absorb()
	w.foundClients()
	w.startCensor(identity(sc.Population.Clients))

	w.every(0, params.Epoch, w.newEpoch)
	for _, o := range sc.Timeline() {
		w.after(o.At, func() { w.happen(o) })
	}
	return w, nil
}

// commit lets the council catch up with the clock.
func (w *world) commit() {
	if w.servers.councilUp() {
		w.dealer.advance(w.now, w.seed())
		w.absorb()
	}
	if w.now >= w.meter.from {
		w.meter.peak = max(w.meter.peak, report.Ratio(w.meter.known, w.meter.honest))
	}
}

func (w *world) newEpoch() {
	w.commit()
	for id := range w.homes {
		if h := &w.homes[id]; h.clients+h.sybils > 0 {
			w.refresh(homeID(id))
		}
	}
	w.place()
	w.hearPortals()
}

func (w *world) epoch() int { return int(w.now / w.params.Epoch) }

func (w *world) seed() (seed [32]byte) {
	binary.BigEndian.PutUint64(seed[:], w.rng.Uint64())
	return seed
}

// chance draws nothing if p is zero, so a key that a scenario lacks does not shift its other draws.
func (w *world) chance(p float64) bool { return p > 0 && w.rng.Float64() < p }

// exponential draws a duration, capped far beyond any run so that sums cannot overflow.
func (w *world) exponential(mean float64) time.Duration {
	return time.Duration(min(w.rng.ExpFloat64()*mean, float64(20_000*day)))
}
