package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/border"
	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/scribe"
	"example.com/hopscotch/internal/varnia/slow"
)

// A setup is what a machine's processes are told. They work out the rest.
type setup struct {
	Machine    int
	Out        string // histories and logs
	State      string // members' disks
	Outside    Outside
	RealPuzzle bool
	SlowMotion slow.Schedule
	Cramped    bool // for memory
	// Boot counts this machine's starts in this run, from 0.
	Boot int
}

const (
	setupFile = "setup.json"
	worldFile = "world"
)

// A country is one process's view of the run.
type country struct {
	setup
	*founding.World
	history       *history.Writer
	news          *news
	stalls        scribe.Stalls // watched only in the processes that run clients
	lifelineBytes atomic.Int64  // that this process's clients have exchanged with lifelines
	// abandon ends this process, and so its machine's part, with an error.
	abandon context.CancelCauseFunc
	// zero is the scenario's time zero, on the monotonic clock.
	zero time.Time
	// commonest returns the carrier that block_carrier drops.
	commonest func() kinds.Kind
	carriers  sync.Map   // by relay, since its keys are slow to derive
	restores  []*restore // only in the machine's first process, which runs the council
	replayer  *replayer  // nil in the machine's first process, which dials nothing
}

func newCountry(s setup, w *founding.World, process string) (*country, error) {
	log, err := history.Create(filepath.Join(s.Out, "history"), fmt.Sprintf("%d-%d-%s", s.Machine, s.Boot, process))
	if err != nil {
		return nil, err
	}
	c := &country{setup: s, World: w, history: log, zero: time.Now().Add(time.Until(w.Start))}
	c.news, c.commonest = newNews(c.Plan), sync.OnceValue(c.findCommonest)
	c.news.foresee(w)
	return c, nil
}

// enterCountry reads what the machine's first process left in its state directory.
func enterCountry(state, process string) (*country, error) {
	var s setup
	text, err := os.ReadFile(filepath.Join(state, setupFile))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, err
	}
	w, err := founding.Load(filepath.Join(state, worldFile))
	if err != nil {
		return nil, err
	}
	return newCountry(s, w, process)
}

func (c *country) now() time.Duration { return time.Since(c.zero) }

// at returns the time of day of a time in the plan, or none for plan.Never.
func (c *country) at(t time.Duration) time.Time {
	if t == plan.Never {
		return time.Time{}
	}
	return c.zero.Add(max(t, -c.Warmup))
}

// end is when the last ask runs out of patience.
func (c *country) end() time.Duration {
	return c.Scenario.Duration.Duration + c.Scenario.Demand.Patience.Duration
}

// sleepUntil reports whether time t came before ctx ended.
func (c *country) sleepUntil(ctx context.Context, t time.Duration) bool {
	timer := time.NewTimer(min(max(t, -c.Warmup), c.end()+time.Hour) - c.now())
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

func (c *country) note(format string, args ...any) {
	c.history.Log(history.Note{Text: fmt.Sprintf(format, args...)})
}

// void records trouble that makes the run worthless.
func (c *country) void(format string, args ...any) {
	c.history.Log(history.Note{Text: fmt.Sprintf(format, args...), Void: true})
}

func memberDir(state string, m *plan.Member) string {
	return filepath.Join(state, "members", m.Origin.Name())
}

func (c *country) dirOf(m *plan.Member) string { return memberDir(c.State, m) }

func (c *country) logOf(m *plan.Member) string { return filepath.Join(c.Out, "logs", m.Name()+".log") }

// local lists the members of a role that run on this machine.
func (c *country) local(role scenario.Role) (list []*plan.Member) {
	for _, m := range c.Members(role) {
		if m.Machine == c.Machine {
			list = append(list, m)
		}
	}
	return list
}

func who(m *plan.Member) history.Member { return history.Member{Role: m.Role, Index: m.Index} }

// conditions adds, to the plain conditions of a link, what has befallen its two
// ends. The far end is nil if it is no member.
func (c *country) conditions(plain border.Conditions, near []plan.Fault, to *plan.Member) border.Conditions {
	t, link := c.now(), plain
	var far []plan.Fault
	if to != nil {
		far = to.Faults
	}
	a, b := plan.StateAt(near, t), plan.StateAt(far, t)
	link.RTT += a.AddedRTT + b.AddedRTT
	link.Loss = plan.AddLoss(link.Loss, plan.AddLoss(a.AddedLoss, b.AddedLoss))
	link.Gone = a.Silent
	silent := a.Silent || b.Silent || c.news.knockedOut(to, t)
	link.CutOut = link.CutOut || silent || plan.Cut(near, far, t)
	link.CutIn = link.CutIn || silent || plan.Cut(far, near, t)
	if until := max(a.PausedUntil, b.PausedUntil); until > t {
		link.PausedUntil = c.at(until)
	}
	return link
}

// dialAs connects a member to addr over the link between their sites.
func (c *country) dialAs(ctx context.Context, m *plan.Member, source netip.Addr, network, addr string) (net.Conn, error) {
	to, err := c.destination(addr)
	if err != nil {
		return nil, err
	}
	return dialOver(ctx, c.linkOf(m, to, addr), &host.Host{Bind: source}, network, addr)
}

// linkGrain is less than the jitter of a real line.
const linkGrain = 4 * time.Millisecond

// linkOf returns the link from a member to addr, where to listens unless it is nil.
func (c *country) linkOf(m, to *plan.Member, addr string) border.Link {
	var plain border.Conditions
	if to != nil && !c.Outside.ServerRTT {
		plain.RTT = c.RTT(m, to)
	}
	return border.Link{Grain: linkGrain, Record: c.recorder(addr), Conditions: func() border.Conditions {
		link := plain
		if c.news.knockedOut(m, c.now()) {
			link.CutOut, link.CutIn = true, true
		}
		return c.conditions(link, m.Faults, to)
	}}
}

// destination returns the member at addr, or nil for the web server. Nothing
// else may be dialed, whatever a hostile member says: a run stays at home.
func (c *country) destination(addr string) (*plan.Member, error) {
	parsed, _ := netip.ParseAddrPort(addr)
	if to := c.At(parsed); to != nil || parsed == c.Web {
		return to, nil
	}
	return nil, errors.New("the address is not in this country")
}

func dialOver(ctx context.Context, link border.Link, direct *host.Host, network, addr string) (net.Conn, error) {
	if network == "udp" {
		return link.DialUDP(ctx, func(ctx context.Context) (net.Conn, error) { return direct.Sockets().DialUDP(ctx, addr) })
	}
	return link.Dial(ctx, func(ctx context.Context) (net.Conn, error) { return direct.Dial(ctx, addr) })
}

// hostOf returns the Host of a member that runs in this process.
func (c *country) hostOf(m *plan.Member) *host.Host {
	h := dialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		return c.dialAs(ctx, m, m.Source, network, addr)
	}).host()
	h.NowFunc = func() time.Time { return time.Now().Add(plan.StateAt(m.Faults, c.now()).Skew) }
	return h
}

// bareLink is a link to a member with nothing on it but that member's faults.
func (c *country) bareLink(to *plan.Member) border.Link {
	return border.Link{Conditions: func() border.Conditions { return c.conditions(border.Conditions{}, nil, to) }}
}
