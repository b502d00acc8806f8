package sim

import (
	"io"
	"time"

	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/varnia/hostile"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A phone is a client with clocks of its own.
type phone struct {
	w        *world
	home     int
	skew     time.Duration // of its wall clock
	lost     time.Duration // by its steady clock, while it was suspended
	estimate timebound.Estimate
}

// RunFalseTime plays a schedule in which any number of replicas, up to all, agree
// on a false time. Phones are wrong, often by just as much, and are suspended and
// restarted. One council member lies, and the others are often out of reach.
func RunFalseTime(seed uint64, flaw Flaw, trace io.Writer) Result {
	w := newWorld(seed, flaw, trace)
	liars := w.rand.IntN(record.Replicas + 1)
	for i := range record.Replicas {
		w.nodes = append(w.nodes, newNode(w, i, false))
		if i < liars {
			w.nodes[i].liar = hostile.NewLiar(hostile.Conduct{Behaviours: []scenario.Behaviour{scenario.Mistime}}, w.params)
		}
	}
	for home := range homes {
		w.planRelay(home)
	}
	for i := range 4 * homes {
		p := &phone{w: w, home: i % homes}
		p.restart()
		p.live()
	}
	w.play()
	return w.Result
}

func (p *phone) read() timebound.Reading {
	return timebound.Reading{Steady: p.w.time().Add(-p.lost), Wall: p.w.time().Add(p.skew)}
}

func (p *phone) restart() {
	const year = 365 * 24 * time.Hour
	skews := []time.Duration{0, -lease, -epoch, lease, year, -year}
	p.skew = skews[p.w.rand.IntN(len(skews))]
	p.estimate = timebound.Unconfirmed(p.read())
}

// live does one thing after another.
func (p *phone) live() {
	w, pause := p.w, p.w.upTo(10*time.Second)
	switch w.rand.IntN(12) {
	case 0:
		p.restart()
	case 1:
		p.skew += w.upTo(2*epoch) - epoch
		p.askCouncil(0) // so that the change does not fall in the same interval as a suspension
		return
	case 2:
		pause = []time.Duration{lease, epoch}[w.rand.IntN(2)]
		p.lost += pause
	case 3, 4:
		p.askCouncil(w.rand.IntN(3))
		return
	default:
		p.lookUp()
		return
	}
	w.after(pause, p.live)
}

// askCouncil hears the member that lies, and the three others but for those that
// are down. The gateway holds the answers back for as long as it likes.
func (p *phone) askCouncil(down int) {
	const members, quorum = 4, 2
	w, sent := p.w, p.read().Steady
	said := []time.Time{hostile.FalseTime(w.params, w.time())}
	for range members - 1 - down {
		said = append(said, w.time())
	}
	w.after(w.upTo(w.upTo(3*w.params.Slack())+1), func() {
		var witnesses []timebound.Sample
		for _, t := range said {
			witnesses = append(witnesses, timebound.Sample{Said: timebound.Exactly(t), Sent: sent, Received: p.read().Steady})
		}
		if w.flaw == BelieveOneMember {
			p.hear(witnesses[:1], 1)
		} else {
			p.hear(witnesses, quorum)
		}
		p.live()
	})
}

func (p *phone) hear(witnesses []timebound.Sample, quorum int) {
	if told := timebound.Agree(witnesses, quorum, p.w.params.Slack(), p.read().Steady); told.Known() {
		p.estimate = p.estimate.At(p.read()).Told(told)
	}
}

func (p *phone) span() timebound.Span {
	now := p.read()
	switch {
	case p.w.flaw == BelievePhone && !p.estimate.Span.Known():
		return timebound.Exactly(now.Wall)
	case p.w.flaw == IgnoreSuspension:
		now.Wall = time.Time{}
	}
	return p.estimate.At(now).Span
}

// lookUp asks in the phone's epoch, or in the one that the liars would send it to.
func (p *phone) lookUp() {
	w, believed := p.w, p.estimate.At(p.read()).Guess
	if w.rand.IntN(2) == 0 {
		believed = hostile.FalseTime(w.params, w.time())
	}
	s := &search{home: p.home, epoch: min(w.params.EpochAt(believed), uint32(len(w.shards)-1)), span: p.span}
	s.end = func(result lookup.Result) {
		if w.flaw == BelieveReplicas && !result.ReplicaTime.IsZero() {
			result = s.Result(w.time(), timebound.Exactly(result.ReplicaTime))
		}
		p.judge(s, result)
		w.after(w.upTo(4*time.Second), p.live)
	}
	w.begin(s)
}

// judge allows no slack, since the council's honest members keep true time here.
func (p *phone) judge(s *search, result lookup.Result) {
	w := p.w
	w.Lookups++
	w.logf("a phone %v off looks up epoch %d: majority %v, %d entries", p.skew, s.epoch, result.Majority, len(result.Entries))
	if !result.Majority {
		w.Hinted++
	}
	for _, e := range result.Entries {
		w.Checked++
		if !w.time().Before(e.Expires()) {
			w.violation("P2: home %d was given an entry %v after it expired", s.home, w.time().Sub(e.Expires()))
		}
		if w.time().Before(w.params.Start(s.epoch).Add(-w.params.Slack())) {
			w.violation("P2: home %d was given an entry for an epoch that had not begun", s.home)
		}
	}
}
