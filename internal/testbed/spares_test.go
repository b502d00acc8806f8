package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestSomeoneWhoIsBlockedAgainAndAgainHasASpareEachTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const epoch = time.Hour // a sixth of the real one, so six minutes are one
	testbed.Run(t, testbed.Plan{Params: func(p *record.Params) { p.Epoch = epoch }}, func(w *testbed.World) {
		p := w.Newcomer()
		p.Open()
		p.AwaitRelay(time.Minute)
		w.Block(p.Relay()) // before a newcomer's first spare is due
		p.AwaitRelay(time.Minute)
		for range 3 {
			w.Await("a spare", time.Minute+5*time.Second, func() bool { return p.Client.Status().Spares > 0 })
			w.Block(p.Relay())
			p.AwaitRelay(time.Minute)
		}
		if p.Paid() != 5 {
			w.T.Errorf("a first home and four moves cost %d vouchers", p.Paid())
		}
	})
}

func TestAPersonSeesTheirAllowanceRunDown(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1, Lifeline: func(_ int, cfg *lifeline.Config) { cfg.Allowance = 1_200_000 }}, func(w *testbed.World) {
		p := w.People[0]
		left := func(mb int) func() bool { return func() bool { return p.Client.Status().LifelineMB == mb } }
		w.Members.Kill()
		blocked := time.Now()
		unblock := w.Block(p.Relay())
		w.Await("two megabytes", lifelineWithin, left(2))
		w.Await("one", time.Minute, left(1))
		if after := p.Client.Status().CutOffAt.Sub(blocked); after < 0 || after > lifelineWithin {
			w.T.Errorf("they are said to have been cut off %v after the block", after)
		}
		unblock()
		p.AwaitRelay(time.Minute)
		w.Await("none to be shown beside a relay", time.Second, left(0))
		w.Await("the outage to be over", time.Second, func() bool { return p.Client.Status().CutOffAt.IsZero() })
	})
}
