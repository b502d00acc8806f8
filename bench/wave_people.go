package main

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/varnia/standin"
)

// Each person does what an armed client does. It asks all members how its home stands, and then has them hold a question
// until there is a successor, or a fact that the relay served after the fault should have passed. On that it moves.
// A request that is late goes again through another gateway. People have no goroutines, so that a machine can play a million.

const (
	clientRTT = 150 * time.Millisecond // from a client to its gateway
	maxCopies = 4                      // of one request
	maxAlone  = 5 * time.Second        // the longest that the first goes without a second
	// Times are kept in ticks. A run in which one came later than maxLag does not count.
	tick, maxLag = 2 * time.Millisecond, 500 * time.Millisecond
)

// A client asks in rounds. In each, its gateway waits so long for more answers once it has as many as were wanted.
var lingers = [...]time.Duration{10 * time.Millisecond, 250 * time.Millisecond, message.MaxDeadline}

type stage uint8

const (
	asking stage = iota
	holding
	moving
	served
)

var stageNames = [...]string{"asked", "held", "moved"}

// A person is one of those in the wave, and cannot tell why its relay is silent.
type person struct {
	identity, crowd int
	relay           record.Key
	due             time.Time
	tickets         ticket.Set
	first           *post // which is sealed in calm
	move            *message.ShortMove

	stage     stage
	round     int
	known     message.Hold
	moveDelay time.Duration // the least that the members said in their last answers
	home      uint64        // that it has moved to
	parts     uint64        // the members who have given theirs of that home's key
	hasRecord bool
	partAt    []time.Duration // when each member first gave its part, from due
	partFrom  uint64
	putOff    bool                      // so it signs its move again
	reached   [served + 1]time.Duration // when it came to each stage, from due
}

// A post is one request to the members, of which several copies may be sent.
type post struct {
	*person
	batch message.Batch
	keys  []*ticket.ReplyKey
	to    []int // the members

	of           stage
	held, giveUp time.Time // until when the members may hold it, and the gateway waits
	lingers      bool      // so no more copies are sent
	usual        time.Duration
	copies, open int    // open counts the members' answers still to come, to all copies
	answered     uint64 // the members
	agreed       int    // how many gave a standing
	hints        []time.Duration
	why          string // they gave those
	ended        bool
	sent         []sentBy
}

// A band is the people whom one core plays, with two gateways between them.
type band struct {
	*wave
	roster   *record.Roster
	gateways [2]waveGateway

	mu      sync.Mutex
	alarms  [][]*post // by tick. One that has ended has its person go on
	now     int       // the first tick that has not passed
	waiting int       // people
	lag     time.Duration
	tally
}

// load plays one of some shares of the people, gateways and portals. It calls up, unless that is nil, once the members are.
// It calls after, unless that is nil, once it has judged the wave, and while its portals still run.
func (w *wave) load(share, shares int, up func(), after func([]*person) bool) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if w.portalHosts == nil {
		w.runPortals(ctx, share, shares)
	}
	if up != nil {
		up()
	}
	bands := make([]*band, max(1, w.gateways/2/shares))
	for i := range bands {
		bands[i] = &band{wave: w, roster: w.network.Roster(), alarms: make([][]*post, w.lasts()/tick+1), tally: newTally()}
		for j := range bands[i].gateways {
			bands[i].gateways[j] = bands[i].newGateway(ctx, 2*(share*len(bands)+i)+j)
		}
	}
	var issuers []*ticket.Issuer
	for i := range w.members {
		issuers = append(issuers, ticket.NewIssuer(w.network.ID(), standin.Seed("council", i)))
	}
	people := inParallel((len(w.struck)+shares-1-share)/shares, func(i int) *person { return w.newPerson(i*shares+share, issuers) })
	for i, c := range people {
		b := bands[i%len(bands)]
		b.waiting++
		b.alarm(c.due, &post{person: c, ended: true})
	}
	w.genesis.Seating = nil
	runtime.GC()
	debug.SetGCPercent(200)
	if spare := time.Until(w.at); spare < time.Second {
		fmt.Printf("FAILED: it was ready only %v before the wave: give a later -at\n", spare)
		return false
	}

	fmt.Println("the wave will begin at", w.at.UnixMilli())
	time.Sleep(time.Until(w.at))
	w.begun.Store(true)
	before := cpuTime()
	var wg sync.WaitGroup
	for _, b := range bands {
		wg.Go(b.run)
	}
	wg.Wait()
	used := cpuTime() - before
	if shares > 1 && w.portalHosts == nil { // The other shares need this one's portals.
		time.Sleep(time.Until(w.at.Add(w.lasts())))
	}
	passed := w.judge(people, bands, used)
	return (after == nil || after(people)) && passed
}

func (w *wave) newPerson(place int, issuers []*ticket.Issuer) *person {
	c := &person{identity: w.struck[place]}
	c.due, c.crowd = w.comes(place)
	c.relay = w.genesis.Relays[w.genesis.Homes[c.identity]]
	signer := standin.Seed("identity", c.identity).Signer()
	c.tickets = make(ticket.Set, len(issuers))
	for i, issuer := range issuers {
		c.tickets[i] = issuer.Issue(signer.Key(), filler("spare", c.identity))
	}
	c.first = w.request(c, c.due)
	if !w.dead[c.relay] {
		w.signMove(c, signer, c.due.Add(w.settle))
	}
	return c
}

func (w *wave) signMove(c *person, signer record.Signer, now time.Time) {
	c.move = message.NewShortMove(w.network.ID(), signer, filler("spare", c.identity), message.Move{Time: now, Relay: c.relay}, nil)
}

// request seals what a person would send now.
func (w *wave) request(c *person, now time.Time) *post {
	roster := w.network.Roster()
	p := &post{person: c, of: c.stage, usual: 350 * time.Millisecond, batch: message.Batch{Want: uint8(roster.HonestAmong()), Linger: lingers[c.round]}}
	question := &message.Question{Time: now, Have: c.relay, Need: c.due.Add(w.settle)}
	request := question.Unsigned()
	switch c.stage {
	case holding:
		question.Hold, p.held = &c.known, now.Add(message.MaxHold)
		question.Hold.For = message.MaxHold
	case moving:
		if c.move == nil || now.Sub(c.move.Time) > timing.MoveLife*2/3 || c.putOff {
			w.signMove(c, standin.Seed("identity", c.identity).Signer(), now)
		}
		request, p.usual, c.putOff = c.move, 2*p.usual+c.moveDelay, false
		p.batch.Want = uint8(max(1, int(roster.Threshold)-bits.OnesCount64(c.parts)))
	}
	tickets := make(ticket.Set, 0, len(c.tickets))
	p.to = make([]int, 0, len(c.tickets))
	for i, t := range c.tickets {
		if c.parts&(1<<i) == 0 || !c.hasRecord {
			tickets, p.to = append(tickets, t), append(p.to, i)
		}
	}
	p.keys = ticket.Seal(&p.batch, request, tickets)
	return p
}

func (b *band) alarm(at time.Time, p *post) {
	i := min(max(int(at.Sub(b.at)/tick), b.now), len(b.alarms)-1)
	b.alarms[i] = append(b.alarms[i], p)
}

// run returns once everyone is served, or has given up.
func (b *band) run() {
	for waiting := true; waiting; time.Sleep(tick) {
		b.mu.Lock()
		for passed := min(int(time.Since(b.at)/tick), len(b.alarms)-1); b.now < passed; {
			due, now := b.alarms[b.now], time.Now()
			b.lag = max(b.lag, now.Sub(b.at)-time.Duration(b.now)*tick)
			b.alarms[b.now] = nil
			b.now++
			for _, p := range due {
				b.ring(p, now)
			}
		}
		waiting = b.waiting > 0 && b.now < len(b.alarms)-1
		b.mu.Unlock()
	}
}

func (b *band) ring(p *post, now time.Time) {
	c := p.person
	switch {
	case p.ended && p.copies > 0: // Its end has set another alarm.
	case now.Sub(c.due) > b.patience:
		p.ended = true
		b.waiting--
	case p.ended:
		p, c.first = c.first, nil
		if p == nil {
			p = b.request(c, now)
		}
		p.giveUp = now.Add(message.MaxDeadline)
		b.send(p, now)
	case p.lingers && now.Before(p.giveUp):
	case p.copies < maxCopies && now.Before(p.giveUp):
		b.counts[stageNames[p.of]+" and hedged"]++
		b.send(p, now)
	default:
		p.why = cmp.Or(p.why, "no answer in time")
		b.end(p, now)
	}
}

func (b *band) send(p *post, now time.Time) {
	next := now
	if p.held.After(now) {
		next = p.held
	}
	grace := time.Duration(0) // as in package schedule
	if p.copies == 0 {
		grace = timing.DoorWait
	}
	next = next.Add(min(3*clientRTT/2+p.usual<<p.copies+grace, maxAlone<<p.copies))
	p.copies, p.open = p.copies+1, p.open+len(p.to)
	if p.copies == maxCopies || next.After(p.giveUp) {
		next = p.giveUp.Add(tick)
	}
	b.alarm(next, p)
	b.gateways[(p.identity+p.copies)%len(b.gateways)].send(p)
}

// heard takes what came of one copy at the member that is ith among the post's. Even an answer that comes too late is checked.
func (b *band) heard(p *post, i int, outcome message.Outcome, now time.Time) {
	p.open--
	member, hint := p.to[i], time.Duration(-1)
	switch outcome.Delivery {
	case message.Busy:
		hint, p.why = outcome.RetryAfter, "shed"
	case message.Answered:
		reply, err := p.keys[i].Open(outcome.Reply)
		switch {
		case err != nil:
			b.counts["WRONG: a reply that does not open"]++
		case reply.Status == message.Retry, reply.Status == message.WrongEpoch && now.Sub(p.due) > timing.MoveLife:
			hint, p.why = reply.RetryAfter, reply.Reason
		case reply.Status != message.OK:
			b.counts["WRONG: refused: "+reply.Reason]++
		case p.of == moving:
			b.decided(p, member, reply)
		default:
			b.stands(p, member, reply)
		}
		p.answered |= 1 << member
	}
	if p.ended {
		return
	}
	if hint >= 0 {
		p.hints = append(p.hints, hint)
	}
	switch {
	case p.open == 0, p.stage != p.of, p.agreed >= b.roster.HonestAmong():
		b.end(p, now)
	case !p.lingers && bits.OnesCount64(p.answered) >= int(p.batch.Want): // whatever they said
		p.lingers, p.giveUp = true, now.Add(min(p.batch.Linger, p.giveUp.Sub(now)))
		b.alarm(p.giveUp.Add(tick), p)
	}
}

func (b *band) stands(p *post, member int, reply message.Reply) {
	c, s := p.person, new(message.Standing)
	if reply.Decode(s) != nil {
		b.counts["WRONG: a standing that cannot be read"]++
		return
	}
	b.noteStanding(c, s, reply.Body)
	if p.ended || c.stage != p.of {
		return
	}
	if p.agreed == 0 || reply.RetryAfter < c.moveDelay {
		c.moveDelay = reply.RetryAfter
	}
	p.agreed++
	if s.Fact != nil {
		c.known.Serving = s.Fact.Claim.State == fact.Serving
	}
	c.known.Known = s.Summary()
	switch {
	case len(s.Record) > 0, s.Prospect == message.Seated && s.Relay != c.relay && !s.Left && b.mustLookUp():
		c.stage = served
	case s.Prospect == message.NoneWillCome, c.stage == holding && c.known.Serving && s.Fact != nil && s.Fact.Claim.Heard.After(c.due.Add(b.settle)):
		c.stage = moving
	case p.agreed >= b.roster.HonestAmong():
		c.stage = holding
	}
}

func (b *band) decided(p *post, member int, reply message.Reply) {
	c, d := p.person, new(message.Decision)
	if reply.Decode(d) != nil || d.Result != message.HasHome {
		b.counts["WRONG: a move was stopped"]++
		return
	}
	b.noteDecision(c, member, d, reply.Body)
	c.home = d.Home.ID
	if c.partFrom&(1<<member) == 0 {
		c.partFrom, c.partAt = c.partFrom|1<<member, append(c.partAt, time.Since(c.due))
	}
	if p.ended {
		return
	}
	c.parts, c.hasRecord = c.parts|1<<member, c.hasRecord || len(d.Records) > 0
	if bits.OnesCount64(c.parts) >= int(b.roster.Threshold) && (c.hasRecord || b.mustLookUp()) {
		c.stage = served
	}
}

// end has a person go on, once the answers have reached it and any hint has passed.
func (b *band) end(p *post, now time.Time) {
	c, pause := p.person, clientRTT
	p.ended = true
	for _, s := range p.sent {
		s.gateway.withdraw(s.id)
	}
	switch honest := b.roster.HonestAmong(); {
	case c.stage != p.of, p.agreed >= honest:
		c.round = 0
	case len(p.hints) >= honest, c.round == len(lingers)-1:
		b.counts[fmt.Sprintf("%s and turned away: %s", stageNames[p.of], p.why)]++
		c.round, c.parts, c.putOff, pause = 0, 0, p.of == moving, pause+lookup.Hint(p.hints, honest)
	default:
		b.counts["further rounds"]++
		c.round++
	}
	for s := p.of + 1; s <= c.stage; s++ {
		c.reached[s] = now.Sub(c.due) + clientRTT
	}
	if c.stage == served {
		c.tickets = nil
		b.waiting--
		return
	}
	b.alarm(now.Add(pause), &post{person: c, ended: true})
}
