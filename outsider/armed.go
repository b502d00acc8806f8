package main

// The scenario "tickets": what a client gains by arming its spares, and that nobody else gains anything.

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"
)

// armedMoves plays its games side by side. Those that harm a relay have a home of their own.
func armedMoves(w *world) {
	w.armed = true
	homes := w.fillHomes(4)
	calm := homes[0]
	w.watchers(calm[:3])
	for _, members := range homes[:4] {
		w.awaitRelay(members[0])
	}
	var games sync.WaitGroup
	for _, game := range []func(*client){
		func(c *client) { w.askUnderTickets(c, calm[3]) },
		func(c *client) { w.forgeArmings(c, calm[4], calm[5]) },
		func(*client) { w.forgeShortMoves(homes[3]) },
		func(c *client) { w.replayAnArming(c, calm[8], calm[9]) },
		func(c *client) { w.replayLate(c, calm[10]) },
		func(c *client) { w.claimAGift(c, calm[11]) },
		func(c *client) { w.moveTwice(c, homes[1][0]) },
		func(c *client) { w.replayOverASuccessor(c, homes[2][0]) },
	} {
		games.Go(func() { game(w.newClient()) })
	}
	games.Wait()
	w.outlastRestarts(w.newClient(), calm[12])
}

// armedSpare earns a spare, and has it armed for from.
func (w *world) armedSpare(c *client, prefix string, from *identity) (*identity, tickets) {
	spare := w.spare(c, prefix)
	if spare == nil {
		panic("no voucher for " + prefix)
	}
	held, ev := c.arm(spare, from, now())
	if !ev.OK {
		panic(fmt.Sprintf("%s was given no tickets: %+v", spare.name, ev.Answers))
	}
	return spare, held
}

func (c *client) sealShort(held tickets, spare, from *identity, m move) *sealedBatch {
	return c.underTickets(held, kindShortMove, c.shortMove(from.seed, keyOf(spare.seed), m))
}

func (c *client) moveShort(held tickets, spare, from *identity, m move) event {
	return c.sendOffer(c.sealShort(held, spare, from, m), spare, from, m)
}

// said reports whether a threshold of members answered so.
func (c *client) said(ev event, so func(answer) bool) bool {
	return len(slices.DeleteFunc(slices.Clone(ev.Answers), func(a answer) bool { return a.Delivery != 1 || !so(a) })) >= c.quorum
}

func withStatus(status int) func(answer) bool {
	return func(a answer) bool { return a.Status == status }
}

func saysStay(a answer) bool { return a.ok() && a.Reason == "stay" }

// requireUnspent waits out the time for which a member may hold a move, and asks the council.
func (w *world) requireUnspent(c *client, spare *identity, after string) {
	time.Sleep(10 * sec)
	ev := c.spend(spare, nil, nil)
	w.require(c.said(ev, withStatus(statusUnknown)), "a spare is unspent after %s: %+v", after, ev.Answers)
}

// requireHome requires that a move gave a home whose relay carries a page, and that a check-in gives the same.
func (w *world) requireHome(c *client, ev event, spare *identity, what string) {
	w.require(ev.OK, "%s gives a home: %+v", what, ev.Answers)
	if !ev.OK {
		return
	}
	w.issued(spare)
	again := &identity{name: spare.name, seed: spare.seed}
	w.require(c.spend(again, nil, nil).OK && bytes.Equal(again.key, spare.key), "a check-in after %s gives the same home and key", what)
	w.awaitRelay(spare)
	_, g := w.relayOf(c, spare)
	w.require(g != nil && w.use(c, spare, []string{digest(g.raw)}), "a page loads after %s", what)
}

// askUnderTickets requires the answers that signed questions get, held or not, and no others.
func (w *world) askUnderTickets(c *client, id *identity) {
	signed, _ := c.ask(id, now(), noRelay)
	spare, held := w.armedSpare(c, "asker", id)
	ask := func(q query) (standing, event) { return c.askBy(id, c.underTickets(held, kindQuestion, q.bytes())) }

	s, ev := ask(query{at: now(), have: noRelay})
	w.require(s.prospect == seated && bytes.Equal(s.relay, signed.relay), "a question under a ticket names the home's relay: %+v", ev.Answers)
	w.require(c.said(ev, func(a answer) bool { return len(a.Regs) == 1 }), "and has its registration: %+v", ev.Answers)

	need := now() + 1500
	s, ev = ask(query{at: now(), have: s.relay, need: need, hold: 4500, summary: s.summary, serving: true})
	w.require(s.run != nil && s.run.Heard > need, "a held question is answered with the fact that it needs: %+v", ev.Answers)
	s, ev = ask(query{at: now(), have: s.relay, hold: 2000, summary: s.summary, serving: true})
	w.require(ev.OK && ev.T1-ev.T0 >= 2000, "a question with no news is held to its end: %d ms, %+v", ev.T1-ev.T0, ev.Answers)

	// Bytes after the last field make the batch so long that it goes in parts.
	long := postOf(kindQuestion, cat(c.question(id.seed, now(), noRelay), make([]byte, 4000)))
	s, ev = c.askBy(id, c.sealForCouncil(long, false))
	w.require(bytes.Equal(s.relay, signed.relay), "a batch in parts is answered: %+v", ev.Gateway)

	for _, sign := range []int64{-1, 1} {
		_, ev = ask(query{at: now() + sign*110_000, have: noRelay})
		w.require(ev.OK, "a question within two minutes is answered: %+v", ev.Answers)
		_, ev = ask(query{at: now() + sign*130_000, have: noRelay})
		w.require(c.said(ev, withStatus(statusWrongEpoch)), "any other gets WrongEpoch: %+v", ev.Answers)
	}

	q := query{at: now(), have: noRelay}.bytes()
	swapped := slices.Clone(held)
	for i := range swapped {
		swapped[i].member = held[(i+1)%len(held)].member
	}
	for what, b := range map[string]*sealedBatch{
		"another member's ticket": c.underTickets(swapped, kindQuestion, q),
		"an altered ticket":       c.tamperedWith(held, kindQuestion, q, func(head, _ []byte) { head[100] ^= 1 }),
		"an altered kind":         c.tamperedWith(held, kindShortMove, q, func(head, _ []byte) { head[0] = kindQuestion }),
		"an altered payload":      c.tamperedWith(held, kindQuestion, q, func(_, payload []byte) { payload[nonceSize+8] ^= 1 }),
		"a check-in for its body": c.underTickets(held, kindHome, c.homeRequest(id.seed, c.epochAt(now()), nil, nil)),
	} {
		ev := event{Kind: "tampered", Note: what}
		c.send(&ev, b)
		w.require(ev.Gateway.ok() && !slices.ContainsFunc(ev.Answers, answer.ok), "no member serves a request with %s: %+v", what, ev.Answers)
	}

	w.requireUnspent(c, spare, "arming and questions")
	w.require(c.spend(spare, spare.voucher, nil).OK, "arming reserves nothing: the voucher still buys a first home")
}

// forgeArmings sends requests for tickets that every member must decline.
func (w *world) forgeArmings(c *client, victim, thief *identity) {
	spare, box := w.spare(c, "forger"), random(32)
	armingBy := func(seed, voucher []byte, from *identity, at int64) []byte {
		return c.arming(seed, voucher, keyOf(from.seed), at)
	}
	good := armingBy(spare.seed, spare.voucher, victim, now())
	request := func(arming []byte) []byte { return c.ticketRequest(arming, boxOf(box), victim.seed, spare.seed) }
	redirected := c.ticketRequest(good, boxOf(random(32)), victim.seed, spare.seed)
	copy(redirected[len(good):], boxOf(box))
	for what, body := range map[string][]byte{
		"for a stranger":          c.ticketRequest(good, boxOf(box), thief.seed, spare.seed),
		"unsigned by the spare":   c.ticketRequest(good, boxOf(box), victim.seed, victim.seed),
		"with another reply box":  redirected,
		"of a stranger's voucher": c.ticketRequest(armingBy(thief.seed, spare.voucher, thief, now()), boxOf(box), thief.seed, thief.seed),
		"armed by another key":    request(armingBy(victim.seed, spare.voucher, victim, now())),
		"with no votes":           request(armingBy(spare.seed, cat(unsigned(spare.voucher), count(0)), victim, now())),
		"three minutes old":       request(armingBy(spare.seed, spare.voucher, victim, now()-180_000)),
		"three minutes ahead":     request(armingBy(spare.seed, spare.voucher, victim, now()+180_000)),
	} {
		_, ev := c.fetchTickets(body, box)
		w.refused("a request for tickets "+what, ev)
	}
	held, ev := c.fetchTickets(request(good), box)
	w.require(len(held) >= c.quorum, "the true request gets tickets: %+v", ev.Answers)
}

// forgeShortMoves tries each forgery on a victim of its own. Strangers have their own tickets. A hostile member has the
// victim's, with its key, and a move that the victim signed and that spends nothing. Here it even has all members' tickets.
func (w *world) forgeShortMoves(people []*identity) {
	type cast struct {
		*client
		victim, thief, spare *identity
		held, thiefs         tickets
		harmless, costly     move
	}
	signedBy := func(x cast, signer *identity, label string, m move) *sealedBatch {
		body := func(m move) []byte { return shortMoveBody(keyOf(x.victim.seed), keyOf(x.spare.seed), m) }
		return x.underTickets(x.held, kindShortMove, cat(body(x.costly), x.sign(signer.seed, label, body(m))))
	}
	forgeries := []struct {
		what     string
		byMember bool
		forge    func(x cast) *sealedBatch
	}{
		{"by a stranger, on its own ticket", false, func(x cast) *sealedBatch { return x.sealShort(x.thiefs, x.spare, x.thief, x.costly) }},
		{"on a stranger's ticket", false, func(x cast) *sealedBatch { return x.sealShort(x.thiefs, x.spare, x.victim, x.costly) }},
		{"unsigned, on a stranger's ticket", false, func(x cast) *sealedBatch { x.held = x.thiefs; return signedBy(x, x.thief, "short move", x.costly) }},
		{"with no ticket", false, func(x cast) *sealedBatch {
			return x.sealForCouncil(postOf(kindShortMove, x.shortMove(x.victim.seed, keyOf(x.spare.seed), x.costly)), true)
		}},
		{"by a stranger, on the victim's ticket", true, func(x cast) *sealedBatch { return x.sealShort(x.held, x.spare, x.thief, x.costly) }},
		{"with another move's signature", true, func(x cast) *sealedBatch { return signedBy(x, x.victim, "short move", x.harmless) }},
		{"signed by the spare", true, func(x cast) *sealedBatch { return signedBy(x, x.spare, "short move", x.costly) }},
		{"signed as a home request", true, func(x cast) *sealedBatch { return signedBy(x, x.victim, "home request", x.costly) }},
		{"on another spare's ticket", true, func(x cast) *sealedBatch {
			_, others := w.armedSpare(x.client, "victim", x.victim)
			return x.sealShort(others, x.spare, x.victim, x.costly)
		}},
	}
	victims, thieves := people[:len(forgeries)], people[len(forgeries):]
	var tries sync.WaitGroup
	for i, f := range forgeries {
		tries.Go(func() {
			x := cast{client: w.newClient(), victim: victims[i], thief: thieves[i%len(thieves)]}
			x.spare, x.held = w.armedSpare(x.client, "victim", x.victim)
			_, x.thiefs = w.armedSpare(x.client, "thief", x.thief)
			x.harmless, x.costly = move{now(), noRelay, forVacancy}, x.leaving(x.victim)
			ev := x.moveShort(x.held, x.spare, x.victim, x.harmless)
			w.require(x.said(ev, saysStay), "a short move for a vacancy that is none is told to stay: %+v", ev.Answers)

			ev = event{}
			x.send(&ev, f.forge(x))
			w.require(x.said(ev, withStatus(statusRefused)), "a short move %s is refused: %+v", f.what, ev.Answers)
			w.requireUnspent(x.client, x.spare, "a short move "+f.what)

			// A member that has been sent a false signature under the victim's own ticket is busy for that spare's short moves.
			if f.byMember {
				ev = x.spend(x.spare, x.spare.voucher, x.victim)
			} else {
				ev = x.moveShort(x.held, x.spare, x.victim, x.leaving(x.victim))
			}
			w.requireHome(x.client, ev, x.spare, "the true move after one "+f.what)
		})
	}
	tries.Wait()
}

// replayAnArming arms one spare for two identities in turn. The first arming, sent again, must not come back into force.
func (w *world) replayAnArming(c *client, first, second *identity) {
	spare, box := w.spare(c, "rearmed"), random(32)
	request := c.ticketRequest(c.arming(spare.seed, spare.voucher, keyOf(first.seed), now()-2000), boxOf(box), first.seed, spare.seed)
	old, ev := c.fetchTickets(request, box)
	w.require(ev.OK, "a spare is armed: %+v", ev.Answers)
	held, ev := c.arm(spare, second, now())
	w.require(ev.OK, "and armed for another key: %+v", ev.Answers)
	_, ev = c.fetchTickets(request, box)
	w.refused("an arming that was replaced, sent again", ev)

	ev = c.moveShort(old, spare, first, c.leaving(first))
	w.refused("a short move under an arming that was replaced", ev)
	w.requireUnspent(c, spare, "a move under an arming that was replaced")
	w.requireHome(c, c.moveShort(held, spare, second, c.leaving(second)), spare, "a move under the later arming")
}

// replayLate has a gateway hold back a move that would have been made, until it has expired.
func (w *world) replayLate(c *client, from *identity) {
	spare, held := w.armedSpare(c, "delayed", from)
	m := c.leaving(from)
	b := c.sealShort(held, spare, from, m)
	time.Sleep(time.Until(time.UnixMilli(m.Time + moveLife + leeway)))
	ev := c.sendOffer(b, spare, from, m)
	w.require(c.said(ev, withStatus(statusWrongEpoch)), "a short move that has expired gets WrongEpoch: %+v", ev.Answers)
	w.requireUnspent(c, spare, "a move that has expired")
}

// replayOverASuccessor has a gateway hold back a move from a relay that has died, until its successor is seated.
func (w *world) replayOverASuccessor(c *client, from *identity) {
	spare, held := w.armedSpare(c, "mourner", from)
	relay := w.awaitRelay(from)
	s, _ := c.ask(from, now(), noRelay)
	m := move{now(), s.relay, forBlock}
	b := c.sealShort(held, spare, from, m)
	defer w.down(relay)()
	for end := now() + 20_000; now() < end && (s.prospect != seated || bytes.Equal(s.relay, m.Relay)); {
		q := query{at: now(), have: m.Relay, hold: 3000, summary: s.summary, serving: s.run != nil}
		if next, ev := c.askBy(from, c.underTickets(held, kindQuestion, q.bytes())); ev.OK {
			s = next
		}
		time.Sleep(sec / 10)
	}
	w.require(s.prospect == seated && !bytes.Equal(s.relay, m.Relay), "held questions under a ticket bring the successor")
	ev := c.sendOffer(b, spare, from, m)
	w.require(c.said(ev, saysStay), "a short move from the relay before is told to stay: %+v", ev.Answers)
	w.requireUnspent(c, spare, "a move from the relay before")
}

// moveTwice arms two spares in calm, the second for the first. It is blocked, and moves on evidence; then it moves again.
// A gateway sends the first move again all the while.
func (w *world) moveTwice(c *client, from *identity) {
	spare, held := w.armedSpare(c, "mover", from)
	next, nexts := w.armedSpare(c, "mover", spare)
	relay := w.awaitRelay(from)
	_, g := w.relayOf(c, from)
	w.people.Go(func() { w.fault(relay, "block", 25*sec) })
	time.Sleep(sec / 2)
	var seen suspicion
	var m *move
	for end := now() + 20_000; m == nil && now() < end; {
		m = c.decide(from, []string{digest(g.raw)}, &seen)
	}
	if m == nil {
		panic("questions under a ticket brought no evidence of a block")
	}
	b := c.sealShort(held, spare, from, *m)
	w.requireHome(c, c.sendOffer(b, spare, from, *m), spare, "a short move from a blocked relay")
	w.require(spare.home != from.home, "that home is another")
	s, _ := c.ask(from, now(), noRelay)
	w.require(s.left(), "members say that the identity has left")

	// The checker holds every answer to the one home that the spare has bought.
	ev := c.sendOffer(b, spare, from, *m)
	w.require(ev.OK, "the same move, sent again, gives the same home: %+v", ev.Answers)
	time.Sleep(time.Until(time.UnixMilli(m.Time + moveLife + leeway)))
	ev = c.sendOffer(b, spare, from, *m)
	w.require(ev.OK, "and so it does once it has expired: %+v", ev.Answers)
	w.requireUnspent(c, next, "replays of the move before it")

	s, ev = c.ask(spare, now(), noRelay)
	w.require(s.prospect == seated && !bytes.Equal(s.relay, m.Relay) && c.said(ev, func(a answer) bool { return a.Ticketed }),
		"a ticket from before its key was an identity asks about the new home: %+v", ev.Answers)
	w.requireHome(c, c.moveShort(nexts, next, spare, move{now(), s.relay, forBlock}), next, "the next move in the chain")
}

// claimAGift has someone with a home claim an invitation, and spend it later.
func (w *world) claimAGift(c *client, from *identity) {
	gift, mine := w.spare(c, "gift"), random(32)
	w.spares.Delete(gift)
	taker := &identity{name: gift.name, seed: mine} // the checker knows a voucher by its name
	request := func(seed, from []byte, m *move, gifted []byte, claim bool) func(int) []byte {
		body := homeBody(keyOf(seed), c.epochAt(now()), boxOf(seed), gift.voucher, keyOf(from), m)
		body = cat(body[:len(body)-2], boolean(gifted != nil), gifted, boolean(claim))
		signed := cat(body, u8(1), c.sign(from, "home request", body), c.sign(seed, "home request", body))
		return func(int) []byte { return signed }
	}
	var ev event
	c.batch(&ev, c.epochAt(now()), c.quorum, c.members, kindHome, request(mine, gift.seed, nil, nil, true))
	w.require(c.said(ev, func(a answer) bool { return a.ok() && bytes.HasPrefix(a.body, cat(u8(claimed), count(0))) }), "an invitation is claimed: %+v", ev.Answers)

	ev = c.spend(gift, gift.voucher, nil)
	spent := func(a answer) bool { return a.Status == statusRefused && bytes.Equal(a.body, u8(5)) }
	w.require(c.said(ev, spent), "and is then refused for its own key, with the byte 5: %+v", ev.Answers)

	gifted := c.sign(gift.seed, "invited move", keyOf(mine))
	w.requireHome(c, c.redeem(taker, "from "+from.name, request(mine, from.seed, new(c.leaving(from)), gifted, false)), taker, "a move with a claimed invitation")
}

// outlastRestarts moves with tickets from before every member was killed, and one lost its data.
func (w *world) outlastRestarts(c *client, from *identity) {
	spare, held := w.armedSpare(c, "patient", from)
	council := w.roles["council"]
	unarmed, up := w.spare(c, "patient"), w.down(council[:w.tolerated()+1]...)
	early, ev := c.arm(unarmed, from, now())
	w.require(len(early) == 0, "no member gives a ticket before the ledger has the arming: %+v", ev.Answers)
	up()
	w.faultAll(council, "kill", sec)
	w.requireService("after every member was killed")
	w.fault(council[0], "kill-empty", sec)
	time.Sleep(10 * sec)
	s, ev := c.askBy(from, c.underTickets(held, kindQuestion, query{at: now(), have: noRelay}.bytes()))
	w.require(s.prospect == seated, "a ticket outlasts restarts: %+v", ev.Answers)
	defer w.down(council[1 : 1+w.tolerated()]...)() // so that the member that lost its data is needed
	w.requireService("while a member is down")
	w.requireHome(c, c.moveShort(held, spare, from, move{now(), s.relay, forBlock}), spare, "a short move after restarts")
}
