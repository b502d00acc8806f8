package main

// Scenarios in which vouchers are offered in moves, true and false.

import (
	"bytes"
	"fmt"
	"maps"
	mrand "math/rand/v2"
	"slices"
	"sync"
	"time"
)

// offers plays a different game in each of six homes, while council members fail.
// The checker decides whether each voucher that was spent should have been.
func offers(w *world) {
	w.real()
	homes := w.fillHomes(6)
	council := w.roles["council"]
	for _, m := range council {
		w.backUp(m)
	}
	end := time.Now().Add(100 * sec)
	games := []func(c *client, members []*identity){
		func(c *client, members []*identity) { w.offerFalsely(c, members, end) },
		func(c *client, members []*identity) { w.offerForTheDead(c, members) },
		func(c *client, members []*identity) { w.offerAfterADeparture(c, members, council[0]) },
		func(c *client, members []*identity) {
			for ; len(members) >= 3 && time.Now().Before(end); members = members[3:] {
				w.raceOffer(c, members[:2])
				w.hangUp(members[2])
				time.Sleep(8 * sec)
			}
		},
		func(c *client, members []*identity) {
			for _, id := range members {
				w.people.Go(func() { w.honest(w.newClient(), id) })
			}
			w.fault(w.awaitRelay(members[0]), "block", time.Until(end))
		},
	}
	var wg sync.WaitGroup
	for i, game := range games {
		w.people.Go(func() { w.hoard(w.newClient(), homes[i][0]) })
		wg.Go(func() { game(w.newClient(), homes[i][1:]) })
	}
	wg.Go(func() { w.offerInPauses(w.newClient(), homes[len(games)]) }) // no hoarder, so the first question finds the relay unwatched
	// With the member that is paused, two of the seven are out at a time.
	kinds := []string{"kill", "stop", "cut", "kill-old", "mute"}
	for time.Sleep(5 * sec); time.Now().Before(end); time.Sleep(6 * sec) {
		w.fault(council[1+w.rng.IntN(6)], kinds[w.rng.IntN(len(kinds))], time.Duration(1+w.rng.IntN(4))*sec)
	}
	wg.Wait()
	time.Sleep(5 * sec)
}

// fillHomes has people join until there are n homes of some size, and returns the members of each.
func (w *world) fillHomes(n int) (homes [][]*identity) {
	byHome := map[int][]*identity{}
	for range 5 * n {
		for _, id := range w.crowd(32) {
			byHome[id.home] = append(byHome[id.home], id)
		}
		small := func(members []*identity) bool { return len(members) < 16 }
		if homes = slices.DeleteFunc(slices.Collect(maps.Values(byHome)), small); len(homes) >= n {
			return homes
		}
	}
	panic("the crowds filled too few homes")
}

// leaving returns a move from the relay that a home has now, as far as the council will say.
func (c *client) leaving(id *identity) move {
	s, _ := c.ask(id, now(), noRelay)
	return move{now(), s.relay, forBlock}
}

// offerFalsely makes moves from a sound relay of which none may spend a voucher,
// though their parts together would. Each member may get a different one.
func (w *world) offerFalsely(c *client, members []*identity, end time.Time) {
	for ; time.Now().Before(end); w.rest(500 * time.Millisecond) {
		from := members[mrand.IntN(len(members))]
		spare, relay := w.spare(c, "liar"), c.leaving(from).Relay
		if spare == nil {
			continue
		}
		lies := []move{
			{now(), noRelay, forVacancy},
			{now(), relay, forVacancy},
			{now(), random(32), forDoubt},
			{now() - 35_000, relay, forBlock},
			{now() + 300_000, relay, forBlock},
		}
		if toss() {
			c.offer(spare, from, lies[mrand.IntN(len(lies))])
			continue
		}
		post := func(int) []byte { return postOf(kindHome, c.offering(spare, from, lies[mrand.IntN(len(lies))])) }
		c.sendOffer(c.seal(c.epochAt(now()), c.quorum, c.members, post, false), spare, from, lies...)
	}
}

// offerForTheDead stops a home's relay, twice. Several members sign moves at once, which
// are held up until the relay has been found gone, and sent again once there is a successor.
func (w *world) offerForTheDead(c *client, members []*identity) {
	for _, how := range []string{"stop", "kill"} {
		relay, tried := w.awaitRelay(members[0]), c.leaving(members[0]).Relay
		var wg sync.WaitGroup
		w.people.Go(func() { w.fault(relay, how, 60*sec) })
		for _, from := range members[:min(6, len(members))] {
			wg.Go(func() {
				c := w.newClient()
				spare := w.spare(c, "mourner")
				if spare == nil {
					return
				}
				k := move{now(), tried, forBlock}
				held := c.sealOffer(spare, from, k)
				for end := now() + 15_000; now() < end && bytes.Equal(c.leaving(from).Relay, tried); time.Sleep(sec / 4) {
					c.offer(spare, from, move{now(), tried, forVacancy}) // as if a member had said that none will come
				}
				for range 4 {
					time.Sleep(3 * sec)
					c.sendOffer(held, spare, from, k)
				}
			})
		}
		wg.Wait()
		time.Sleep(20 * sec)
	}
}

// offerAfterADeparture has one person leave a relay, so that its portal is watching it, and
// then plays offerInPauses there. One member is paused meanwhile, and wakes to old news.
func (w *world) offerAfterADeparture(c *client, members []*identity, paused *member) {
	var pause sync.WaitGroup
	defer pause.Wait()
	pause.Go(func() { w.fault(paused, "stop", 75*sec) })
	time.Sleep(sec)
	leaver := w.spare(c, "leaver")
	for tries := 0; tries < 5 && !c.offer(leaver, members[0], c.leaving(members[0])); tries++ {
		time.Sleep(sec)
	}
	w.offerInPauses(c, members[1:])
}

// raceOffer sends one voucher as an offer and outright at once, from several identities,
// with a different move at each member.
func (w *world) raceOffer(c *client, froms []*identity) {
	spare := w.spare(c, "racer")
	if spare == nil {
		return
	}
	var wg sync.WaitGroup
	start := make(chan struct{})
	for _, from := range froms {
		tried := c.leaving(from).Relay
		moves := []move{{now(), tried, forBlock}, {now() - 1, tried, forDoubt}, {now(), noRelay, forVacancy}}
		post := func(int) []byte {
			return postOf(kindHome, c.offering(spare, from, moves[mrand.IntN(len(moves))]))
		}
		mixed := c.seal(c.epochAt(now()), c.quorum, c.members, post, false)
		for _, run := range []func(*client){
			func(c *client) { c.sendOffer(mixed, spare, from, moves...) },
			func(c *client) { c.offer(spare, from, moves[0]) },
			func(c *client) {
				time.Sleep(mrand.N(100 * time.Millisecond))
				c.spend(spare, spare.voucher, from)
			},
		} {
			wg.Go(func() {
				<-start
				run(w.newClient())
			})
		}
	}
	close(start)
	wg.Wait()
}

// hangUp offers a voucher and hangs up within a few milliseconds. Whether or not that
// was in time, offering it again must give its one home.
func (w *world) hangUp(from *identity) {
	c := w.newClient()
	spare, tried := w.spare(c, "quitter"), c.leaving(from).Relay
	if spare == nil {
		return
	}
	for _, h := range c.http {
		h.Timeout = time.Millisecond + mrand.N(20*time.Millisecond)
	}
	c.offer(spare, from, move{now(), tried, forBlock})
	time.Sleep(2 * sec)
	c = w.newClient()
	w.session.rec.add(event{Kind: "withdrawal", Who: spare.name, Note: "a relay that others leave", OK: !c.trace(spare), T1: now()})
	c.offer(spare, from, move{now(), tried, forBlock})
}

// offerInPauses has dials swallowed by a short pause of the relay, and moves if any fact makes them evidence. It also
// moves as if a member had said that none will come, and replays that once the relay is back. Nobody hangs up.
func (w *world) offerInPauses(c *client, members []*identity) {
	relay := w.awaitRelay(members[0])
	for _, from := range members[:min(12, len(members))] {
		spare, tried := w.spare(c, "sleeper"), c.leaving(from).Relay
		if spare == nil {
			continue
		}
		var pause sync.WaitGroup
		pause.Go(func() { w.fault(relay, "stop", 700*time.Millisecond) })
		failed := []int64{now() + 100, now() + 600}
		time.Sleep(450 * time.Millisecond)
		k := move{now(), tried, forVacancy}
		held := c.sealOffer(spare, from, k)
		c.sendOffer(held, spare, from, k)
		for range 12 {
			if s, _ := c.ask(from, now(), tried); s.run.provesBlock(failed) {
				c.offer(spare, from, move{k.Time, tried, forBlock})
			}
			time.Sleep(sec / 4)
		}
		pause.Wait()
		c.sendOffer(held, spare, from, k)
		time.Sleep(3 * sec)
	}
}

// forgeOffers sends offers that every member must decline.
func (w *world) forgeOffers(c *client, victim *identity) {
	me, spare := w.crowd(1), w.spare(c, "forger")
	if len(me) == 0 || spare == nil {
		return
	}
	k := c.leaving(victim)
	try := func(what string, body []byte) {
		for _, shared := range []bool{false, true} {
			var ev event
			c.send(&ev, c.sealForCouncil(postOf(kindHome, body), shared))
			w.refused(fmt.Sprintf("offer, shared=%v: %s", shared, what), ev)
		}
	}
	try("another key's voucher", c.offering(&identity{seed: random(32), voucher: spare.voucher}, victim, k))
	try("ten minutes old", c.offering(spare, victim, move{now() - 600_000, k.Relay, forBlock}))

	const signatures = 1 + 64 + 64
	altered := c.offering(spare, victim, k)
	altered[len(altered)-signatures-2] = forDoubt
	try("altered on the way", altered)

	theirs := c.offering(spare, victim, k)
	body := theirs[:len(theirs)-signatures]
	try("from a stranger, unsigned", cat(body, u8(0), c.sign(spare.seed, "home request", body)))
	try("from a stranger, signed by me", cat(body, u8(1), c.sign(me[0].seed, "home request", body), c.sign(spare.seed, "home request", body)))
}
