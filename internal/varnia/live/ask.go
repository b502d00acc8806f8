package live

import (
	"cmp"
	"context"
	"net/netip"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/scribe"
)

const (
	// phoneHash is how long a phone takes over one hash of the shipped puzzle.
	phoneHash = 15 * time.Millisecond
	// followed is the share of a known relay's clients whom the censor can watch.
	followed = 0.05
	// reload is how soon a person asks for the page again when it fails to load.
	reload = 250 * time.Millisecond
	// maxSteps is how many of an ask's steps are recorded.
	maxSteps = 100
)

// An asking is one open ask.
type asking struct {
	*person
	record  history.Ask
	anyPath bool // a lifeline will do: it is only a page, and not an ask

	clock sync.Mutex // guards the rest, and the record's phases
	phase string
	since time.Time
	heard string // the most that the council has said since the last move began
}

// ask opens the person's client, waits for a first byte, and records how it went.
func (p *person) ask(ctx context.Context, due plan.Arrival) {
	p.mu.Lock()
	a := &asking{person: p, record: history.Ask{
		Client: p.who(), Machine: p.Machine, Crowd: due.Crowd, Newcomer: due.Newcomer, Online: p.online != nil, Home: uint64(p.home),
		Due: p.at(due.At), Start: time.Now(), Phases: map[string]time.Duration{},
	}}
	p.mu.Unlock()
	patience, cancel := context.WithDeadline(ctx, p.at(due.At+p.Scenario.Demand.Patience.Duration))
	defer cancel()
	gone := false
	for !a.record.OK && patience.Err() == nil && !gone {
		if err := a.launch(patience); err != nil {
			a.record.Err = err.Error()
		}
		gone = !a.awaitPhone(patience)
	}
	if !a.record.OK {
		a.record.End = time.Now()
	}
	if ctx.Err() == nil && (!gone || a.record.OK) { // Someone who is killed waits no longer.
		a.finish()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asking, p.asks = false, p.asks+1
	p.touch()
}

// awaitPhone waits out a restart, and reports false if the client is down for good.
func (a *asking) awaitPhone(ctx context.Context) bool {
	for _, f := range a.befallen() {
		if f.Stops() && f.From <= a.now() && !a.record.OK {
			if f.Until == plan.Never {
				return false
			}
			a.enter("down")
			a.sleepUntil(ctx, f.Until)
		}
	}
	return true
}

// launch runs the client until it connects, is killed, or the person relaunches it.
func (a *asking) launch(ctx context.Context) error {
	ctx, quit := context.WithTimeout(ctx, cmp.Or(a.Scenario.Demand.Relaunch.Duration, a.Scenario.Demand.Patience.Duration))
	defer quit()
	a.mu.Lock()
	a.quit = quit
	a.mu.Unlock()
	if a.online != nil {
		return a.online.launch(ctx, a)
	}
	a.enter("opening")
	client, err := clienttest.NewClient(a.config(a.status, a.hear))
	if err != nil {
		<-ctx.Done()
		return err
	}
	defer client.Close()
	return a.persist(ctx, client)
}

// persist asks for the page until it comes.
func (a *asking) persist(ctx context.Context, client *clienttest.Client) error {
	for {
		err := a.load(ctx, client)
		if err == nil || !a.sleepUntil(ctx, a.now()+reload) {
			return err
		}
	}
}

func (p *person) config(onStatus func(clienttest.Status), onAnswer func(withFact bool)) clienttest.Config {
	cfg := clienttest.Config{Store: p, Network: p.Network, Host: p.host(), OnStatus: func(s clienttest.Status) {
		p.lifeline.note(s.Lifeline)
		onStatus(s)
	}}
	p.lifeline.note(false)
	if !p.founder() {
		cfg.Network, cfg.Link = nil, new(p.Network.Link())
	}
	if p.RealPuzzle {
		cfg.Pace = phonePace()
	}
	logs := scribe.Client{Log: p.history, Who: p.who(), Stalls: &p.stalls}
	onLookup := func(l clienttest.Lookup) {
		logs.Lookup(l)
		if p.online != nil && l.Majority {
			p.online.arrived()
		}
	}
	clienttest.Audit(&cfg, onLookup, func(c clienttest.HomeOutcome) {
		logs.HomeRequest(c)
		p.mu.Lock()
		defer p.mu.Unlock()
		if c.Identity != nil {
			p.home, p.issued = c.Identity.Home.ID, c.Identity
		}
		if c.From != nil {
			p.move = &c
		}
	})
	clienttest.OnAnswer(&cfg, onAnswer)
	return cfg
}

// phonePace slows a puzzle to a phone's speed.
func phonePace() func(context.Context) error {
	var next time.Time
	return func(ctx context.Context) error {
		if time.Since(next) > time.Second { // a new puzzle
			next = time.Now()
		}
		next = next.Add(phoneHash)
		time.Sleep(time.Until(next))
		return ctx.Err()
	}
}

// load fetches the page. If a lifeline brought it, it does so again once there is a relay, since only that ends an ask.
func (a *asking) load(ctx context.Context, client *clienttest.Client) error {
	for {
		end, err := a.fetch(ctx, client)
		if err != nil {
			return err
		}
		byLifeline := a.lifeline.mayHaveCarried(end)
		if byLifeline && a.record.Lifeline.IsZero() {
			a.record.Lifeline = end
		}
		if !byLifeline || a.anyPath {
			a.enter("")
			a.record.OK, a.record.End, a.record.Err = true, end, ""
			return nil
		}
		if err := client.AwaitRelay(ctx); err != nil {
			return err
		}
	}
}

func (a *asking) fetch(ctx context.Context, client *clienttest.Client) (time.Time, error) {
	stream, err := client.Dial(ctx, a.Web.String())
	if err != nil {
		return time.Time{}, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	fetchPage := fetch
	if plan.StateAt(a.befallen(), a.record.Due.Sub(a.zero)).LineFrozen {
		fetchPage = fetchLarge
	}
	end, altered, err := fetchPage(stream, a.index)
	a.record.Altered = a.record.Altered || altered
	return end, err
}

func (a *asking) status(s clienttest.Status) {
	if s.Phase == clienttest.Waiting || s.Phase == clienttest.Moving {
		a.enter(string(s.Phase) + ": " + s.Reason)
	} else {
		a.enter(string(s.Phase))
	}
}

// enter charges the time since the last call to the phase that is ending.
func (a *asking) enter(phase string) {
	a.clock.Lock()
	defer a.clock.Unlock()
	now := time.Now()
	if a.phase != "" {
		a.record.Phases[a.phase] += now.Sub(a.since).Round(time.Millisecond)
	}
	if phase != a.phase && phase != "" {
		a.step(now, phase)
	}
	if strings.HasPrefix(phase, string(clienttest.Moving)) {
		a.heard = ""
	}
	a.phase, a.since = phase, now
}

// hear notes the council's first answer about a relay, and the first that has a fact.
func (a *asking) hear(withFact bool) {
	a.clock.Lock()
	defer a.clock.Unlock()
	heard := history.HeardCouncil
	if withFact {
		heard = history.HeardFact
	}
	if heard != a.heard && a.heard != history.HeardFact {
		a.heard = heard
		a.step(time.Now(), heard)
	}
}

func (a *asking) step(now time.Time, name string) {
	if len(a.record.Steps) < maxSteps {
		a.record.Steps = append(a.record.Steps, history.Step{After: now.Sub(a.record.Due).Round(time.Millisecond), Name: name})
	}
}

// finish logs the ask. The client no longer reports to it, so nothing else uses the record.
func (a *asking) finish() {
	a.enter("")
	a.record.Puzzle = a.record.Phases[string(clienttest.Solving)]
	if a.record.OK {
		last, next := a.settle()
		a.record.Relay = next
		if a.Scenario.Censor.Uses(scenario.Follow) && a.news.knows(last) && a.Rand("followed", a.index).Float64() < followed {
			a.history.Log(history.Learned{At: time.Now(), By: history.Member{Role: history.Sybil}, Addr: next, How: "followed"})
			a.news.add(item{Addr: next, At: a.now()}, false)
		}
	}
	a.history.Log(a.record)
}

// settle notes which relay has just worked, and returns it with the one before.
func (p *person) settle() (last *plan.Member, next netip.AddrPort) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w, err := clienttest.DecodeWallet(p.meant); err == nil && len(w.Relays) > 0 {
		next = w.Relays[0].Contact.Addr
	}
	last, p.relay = p.relay, p.At(next)
	p.touch()
	return last, next
}
