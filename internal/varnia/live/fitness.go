package live

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"example.com/hopscotch/internal/varnia/check"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A few full machines decide a large run's result, and spoil it. So each machine says whether it is fit, before the
// world is founded and again at time zero. If one is not, all give up. Journals 2363 and 2711 have where the numbers come from.

const (
	// cutOffShare is about how many of those online a wave cuts off.
	cutOffShare = 1.0 / 3
	// waveLasts is the time over which the work for them comes.
	waveLasts = 10 * time.Second
	// calmBusy is the most of its processors, and of its open files, that a machine may use in calm.
	calmBusy = 0.85
	// spareMiB is what must be left of the memory, and of each disk.
	spareMiB = 1024
	// rollCallTime is how long after time zero the first machine waits for the others' word.
	rollCallTime = 8 * time.Second
)

// A cost is what one person adds to the processes of a role, with their proxies.
type cost struct {
	online, cutOff time.Duration // of processor time at a Speed of 1, the first in each second
	onlineKiB      float64
	cutOffKiB      float64 // beyond that
}

var costs = map[scenario.Role]cost{
	scenario.Client:   {340 * time.Microsecond, 30 * time.Millisecond, 600, 600},
	scenario.Relay:    {250 * time.Microsecond, 3 * time.Millisecond, 150, 100},
	scenario.Node:     {0, 7 * time.Millisecond, 0, 0},
	scenario.Portal:   {190 * time.Microsecond, 6 * time.Millisecond, 200, 100},
	scenario.Council:  {0, 6 * time.Millisecond, 0, 100},
	scenario.Gateway:  {0, 5 * time.Millisecond, 0, 300},
	scenario.Lifeline: {0, 5 * time.Millisecond, 0, 200},
}

// memberKiB is what an idle member holds.
var memberKiB = map[scenario.Role]float64{scenario.Node: 11_000, scenario.Relay: 600}

// A burden is what one machine has to carry.
type burden struct {
	standing, wave   time.Duration // of processor time at a Speed of 1, the first in each second
	calmMiB, waveMiB float64       // the second is beyond the first
}

func burdenOf(p *plan.Plan, machine int) (b burden) {
	online := p.Scenario.Demand.Online * float64(p.Scenario.Population.Clients)
	cutOff := 0.0
	if _, ok := p.Scenario.FirstWave(); ok {
		cutOff = online * cutOffShare
	}
	for role, c := range costs {
		share := 0.0
		if role == scenario.Client {
			share = p.Layout.ShareOf(machine)
		}
		for _, m := range p.Members(role) {
			if m.Machine == machine {
				share += 1 / float64(len(p.Members(role)))
				b.calmMiB += memberKiB[role] / 1024
			}
		}
		b.calmMiB += share * online * c.onlineKiB / 1024
		b.waveMiB += share * cutOff * c.cutOffKiB / 1024
		if machine >= p.Layout.Large { // Whether servers bear a wave on machines of their own is what the run is to find out.
			b.standing += time.Duration(share * online * float64(c.online))
			b.wave += time.Duration(share * cutOff * float64(c.cutOff))
		}
	}
	return b
}

// A calm is how a machine spent the last seconds of the warm-up.
type calm struct {
	own float64 // processors that the run would use in real time
	// foreign is those that other programs and the kernel took. What the machine's host takes is left out: it
	// is mostly the time to wake an idle processor, which shrinks as the machine fills (journal 2711).
	foreign float64
}

func calmOf(samples []history.Usage, cores, factor int) (c calm) {
	var span time.Duration
	var used, busy float64
	for _, u := range samples {
		span += u.Until.Sub(u.From)
		busy += (u.Busy - u.Stolen) * u.Until.Sub(u.From).Seconds()
		for _, cpu := range u.CPU {
			used += cpu.Seconds()
		}
	}
	if span == 0 {
		return c
	}
	c.own = used / span.Seconds()
	c.foreign = max(0, busy/span.Seconds()*float64(cores)-c.own/float64(factor))
	return c
}

// need returns the processors that a machine needs in calm and at the height of a wave, at these factors of slow motion.
func (c calm) need(b burden, speed float64, calmFactor, waveFactor int) (inCalm, inWave float64) {
	return c.foreign + c.own/float64(calmFactor), c.foreign + (c.own+b.wave.Seconds()/speed/waveLasts.Seconds())/float64(waveFactor)
}

// complaints collects the reasons for which a machine is unfit.
type complaints []string

func (c *complaints) unless(fine bool, format string, args ...any) {
	if !fine {
		*c = append(*c, fmt.Sprintf(format, args...))
	}
}

// needPower complains of too few processors only in a run on several machines. One machine wastes little by trying:
// the checker voids its run if it falls behind.
func (cfg *Config) needPower(c *complaints, fine bool, format string, args ...any) {
	if cfg.Layout.Shared() {
		c.unless(fine, format, args...)
	} else if !fine {
		fmt.Fprintln(cfg.Progress, "this machine may be too slow:", fmt.Sprintf(format, args...))
	}
}

// rollCall returns an error if any machine is unfit, or has given up.
func (cfg *Config) rollCall(ctx context.Context, c complaints) error {
	if cfg.Overfull && len(c) > 0 {
		fmt.Fprintln(cfg.Progress, "going on, although", strings.Join(c, "; "))
		c = nil
	}
	if err := meetingOf(cfg.Layout, cfg.Machine).RollCall(ctx, strings.Join(c, "; ")); err != nil {
		return fmt.Errorf("the run is given up before the wave. Use more or faster machines, slower motion, or --overfull:\n%w", err)
	}
	return nil
}

// checkRoom finds a machine that cannot carry its part, before anything is started.
func (cfg *Config) checkRoom(ctx context.Context, p *plan.Plan) error {
	var c complaints
	b := burdenOf(p, cfg.Machine)
	cfg.lacksRoom(&c, b.calmMiB+b.waveMiB)
	probe := ProbeMachine(time.Second, 0)
	wave, _ := cfg.Scenario.FirstWave()
	_, least := calm{own: b.standing.Seconds()}.need(b, 1, 1, cfg.SlowMotion.FactorAt(wave))
	if least > probe.Power { // The estimate is good only to about a third, so it refuses nothing.
		fmt.Fprintf(cfg.Progress, "this machine may be too slow: its power is %.1f, and its people alone need %.1f\n", probe.Power, least)
	}
	cfg.speed = probe.Speed
	return cfg.rollCall(ctx, c)
}

func (cfg *Config) lacksRoom(c *complaints, moreMiB float64) {
	free := freeMiB()
	c.unless(float64(free) >= moreMiB+spareMiB, "it has %d MiB of memory free, and needs %.0f", free, moreMiB+spareMiB)
	for _, dir := range []string{cfg.Out, cfg.State} {
		free := freeDiskMiB(dir)
		c.unless(free >= spareMiB, "%s has %d MiB free, and needs %d", dir, free, spareMiB)
	}
}

// checkFitness finds, at time zero, a machine that the warm-up has shown to be too slow or too full.
func (m *machine) checkFitness(ctx context.Context) error {
	var c complaints
	b, cores := burdenOf(m.Plan, m.Machine), runtime.NumCPU()
	wave, _ := m.Scenario.FirstWave()
	inCalm, inWave := calmOf(m.meter.lately(), cores, m.SlowMotion.FactorAt(-usageEvery)).need(b, m.cfg.speed, m.SlowMotion.Least(0), m.SlowMotion.FactorAt(wave))
	fmt.Fprintf(m.cfg.Progress, "of %d processors at speed %.2f, the calm needs %.1f and the wave about %.1f\n", cores, m.cfg.speed, inCalm, inWave)
	m.cfg.needPower(&c, inCalm <= calmBusy*float64(cores), "the calm alone takes %.1f of its %d processors", inCalm, cores)
	m.cfg.lacksRoom(&c, b.waveMiB)
	if kind, files := m.meter.mostFiles(); files > calmBusy {
		m.note("At time zero a process (%s) of machine %d had %.0f%% of the open files that it may.", kind, m.Machine, 100*files)
	}
	m.checkReady(&c)
	if len(c) > 0 {
		m.note("Machine %d was unfit at time zero: %s.", m.Machine, strings.Join(c, "; "))
	}

	deadline := rollCallTime
	if m.Machine > 0 { // They wait for the first to say who is missing.
		deadline *= 2
	}
	ctx, cancel := context.WithDeadline(ctx, m.at(deadline))
	defer cancel()
	return m.cfg.rollCall(ctx, c)
}

// checkReady asks the checker whether this machine's relays and people would make the run void.
func (m *machine) checkReady(c *complaints) {
	h, err := m.historySoFar()
	if err != nil {
		c.unless(false, "its history cannot be read: %v", err)
		return
	}
	late, err := check.Unsettled(h)
	c.unless(err == nil, "%v", err)
	c.unless(len(late) == 0, "%d of its relays were not ready", len(late))
	connected, all, enough := check.Connected(h)
	c.unless(enough, "only %d of its %d people online had connected", connected, all)
	c.unless(h.OnLifeline <= all/20, "%d of its %d people online had only a lifeline", h.OnLifeline, all)
}

// historySoFar returns what this machine has logged, with what the first logs for all.
func (m *machine) historySoFar() (*history.History, error) {
	h, err := history.ReadPart(filepath.Join(m.Out, "history"))
	if err == nil && m.Machine != 0 {
		m.describeRun(h.Add)
	}
	return h, err
}
