// Package live runs a scenario for real: servers are processes of the shipped
// binary, relays and clients are the shipped code packed many to a process, and
// all of them talk over sockets, through the border.
//
// Each machine runs its own part of the plan and writes histories, which package
// check judges afterwards. No process takes commands from another. It is test
// equipment: it trusts its machines, and measures how their clocks differ.
package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/slow"
)

// Config configures one machine's part in a run. All machines must agree on
// everything but Machine, Overfull and the paths.
type Config struct {
	Scenario *scenario.Scenario
	Layout   plan.Layout
	Machine  int
	// Powers, if not empty, has what a probe found of each host. A weak one then gets fewer clients, nodes and relays.
	Powers []float64
	// Start is time zero. If it is left out, the warm-up begins when every machine is ready.
	Start time.Time
	// Warmup is how long before time zero members start. Zero suits the scenario.
	Warmup time.Duration
	// RealPuzzle, Starve and Outside are off by default. Their flags in cmd/varnia/live.go say why.

	// RealPuzzle has clients solve the shipped puzzle, at a phone's speed.
	RealPuzzle bool
	// Starve lists roles whose processes all share one processor, which brings
	// their overload within the load generator's reach.
	Starve  []scenario.Role
	Outside Outside
	// CoreScale, if not zero, is how many of this machine's cores stand for one of a throttle's.
	CoreScale float64
	// SlowMotion, unless it is empty, slows every clock from the start of the warm-up. Start is then on the slow one.
	SlowMotion slow.Schedule
	// ServerCores, if not zero, is the quota of each council member, gateway, portal and lifeline.
	ServerCores float64
	// Profile, if not zero, is for how long after the first wave some processes of each kind are profiled.
	Profile time.Duration
	// Overfull keeps this machine from giving a run up because it is unfit.
	Overfull bool

	// Out receives histories and logs, and State the members' disks. A machine
	// that is started again with both as it left them rejoins the run.
	Out, State string
	// Hopscotch is the shipped binary, and HostileCouncil what the censor's
	// council members run instead.
	Hopscotch, HostileCouncil string
	// Part is the command that calls RunPart with the arguments added to it.
	Part     []string
	Progress io.Writer

	badStarts []history.BadStart
	speed     float64 // of its processors, if the run is populous
}

// Outside says which of the scenario's conditions the real network supplies, so
// that they are not imitated.
type Outside struct{ ServerRTT, ClientRTT, Loss bool }

// Run runs this machine's part, and returns when its histories are whole.
func Run(ctx context.Context, cfg Config) error {
	if !supported {
		return errors.New("a live run needs Linux; a model runs anywhere")
	}
	// Time zero is fixed when the network is founded, so the way to wait for slow
	// relays is to found it again. Nothing that is being tested has happened by then.
	free := cfg.Start.IsZero() && cfg.Warmup == 0 && len(cfg.SlowMotion) == 0
	if err := cfg.complete(); err != nil {
		return err
	}
	for try := 1; ; try++ {
		err := cfg.run(ctx, free && try < maxWarmups)
		late, ok := errors.AsType[unsettled](err)
		if !ok {
			return err
		}
		cfg.badStarts = append(cfg.badStarts, history.BadStart{Warmup: cfg.Warmup, Late: int(late)})
		cfg.Warmup *= 2
		fmt.Fprintf(cfg.Progress, "%v: beginning again, with a warm-up of %v\n", err, cfg.Warmup.Round(time.Second))
	}
}

// maxWarmups is how many warm-ups a run may try, each twice as long as the last.
const maxWarmups = 3

// unsettled is the error of an attempt in which so many relays were late.
type unsettled int

func (n unsettled) Error() string {
	return fmt.Sprintf("%d relays were not ready at time zero", int(n))
}

// run makes one attempt. If it may begin again, it ends at time zero with
// unsettled unless the relays are ready.
func (cfg *Config) run(ctx context.Context, mayBeginAgain bool) error {
	s := setup{Machine: cfg.Machine, Out: cfg.Out, State: cfg.State, Outside: cfg.Outside, RealPuzzle: cfg.RealPuzzle, SlowMotion: cfg.SlowMotion}
	s.Cramped = cramped(cfg.Scenario, cfg.Layout, freeMiB())
	last, rejoining := readPulse(cfg.Out)
	prepare := cfg.found
	if rejoining = rejoining && last.Start.Equal(cfg.Start); rejoining {
		s.Boot, prepare = last.Boot+1, cfg.rejoin
	}
	w, err := prepare(ctx)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(s) // It holds nothing that can fail.
	if err := os.WriteFile(filepath.Join(cfg.State, setupFile), text, 0o600); err != nil {
		return err
	}
	c, err := newCountry(s, w, machinePart)
	if err != nil {
		return err
	}
	m := &machine{country: c, cfg: *cfg, mayBeginAgain: mayBeginAgain}
	if rejoining {
		m.logOutage(last.At)
	} else {
		m.logPlan()
	}
	return errors.Join(m.run(ctx), c.history.Close())
}

func (cfg *Config) complete() error {
	s, l := cfg.Scenario, &cfg.Layout
	if err := l.Complete(s); err != nil {
		return err
	}
	switch {
	case cfg.Machine < 0 || cfg.Machine >= l.Machines():
		return fmt.Errorf("this machine's index must be from 0 to %d", l.Machines()-1)
	case s.Machines > 1 && !l.Shared() && len(cfg.SlowMotion) == 0:
		return fmt.Errorf("the scenario is for %d machines: name them with --hosts, or rehearse it with --slow-motion", s.Machines)
	case cfg.ServerCores < 0:
		return errors.New("--server-cores must be above zero")
	case len(cfg.SlowMotion) > 0 && (len(cfg.Starve) > 0 || s.Censor.Council > 0 || cfg.Outside != Outside{}):
		return errors.New("slow motion cannot slow the one processor of --starve, the real network of --outside, or the censor's council members")
	case s.Censor.Council > 0 && cfg.HostileCouncil == "":
		return errors.New("the censor has council members: name their program with --hostile-council")
	}
	if len(cfg.Powers) > 0 {
		const leastParts = 4 // With fewer to a machine, the shares would be too coarse.
		if err := l.Apportion(max(clientParts(s, *l), leastParts), cfg.Powers); err != nil {
			return err
		}
	}
	lead := onlineLead(s, *l, cfg.SlowMotion)
	if cfg.Warmup == 0 {
		members := s.Population.Nodes + s.Population.Relays/4
		cfg.Warmup = 8*time.Second + time.Duration(members/l.Volunteers().Count)*20*time.Millisecond
		if l.Shared() {
			cfg.Warmup += 30*time.Second + time.Duration(members)*3*time.Millisecond
		}
		cfg.Warmup += lead
	}
	if cfg.Warmup <= lead {
		return fmt.Errorf("the online clients alone need %v to connect: choose a longer --warmup", lead)
	}
	if cfg.Profile > 0 {
		if err := slow.CheckBuilt(cfg.Hopscotch); err != nil {
			return err
		}
	}
	return cfg.SlowMotion.Check(cfg.Hopscotch)
}

// rejoin takes up a run that this machine dropped out of.
func (cfg *Config) rejoin(context.Context) (*founding.World, error) {
	if err := history.Seal(filepath.Join(cfg.Out, "history")); err != nil {
		return nil, err
	}
	w, err := founding.Load(filepath.Join(cfg.State, worldFile))
	if err != nil {
		return nil, err
	}
	return w, cfg.SlowMotion.Fix(w.Start, w.Warmup).Engage()
}

// A pulse says that a machine was running, so that after a loss of power it can
// tell since when its members have been down.
type pulse struct {
	Start, At time.Time
	Boot      int
}

const pulseFile = "pulse"

func readPulse(out string) (p pulse, ok bool) {
	text, err := os.ReadFile(filepath.Join(out, pulseFile))
	return p, err == nil && json.Unmarshal(text, &p) == nil
}

func (p pulse) write(out string) error {
	text, _ := json.Marshal(p) // It holds nothing that can fail.
	path := filepath.Join(out, pulseFile)
	return errors.Join(os.WriteFile(path+".new", text, 0o644), os.Rename(path+".new", path))
}
