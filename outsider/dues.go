package main

import (
	"os/exec"
	"time"
)

// expect records whether something that the protocol promises came true.
func (w *world) expect(what string, ok bool) {
	w.session.rec.add(event{Kind: "expect", Note: what, OK: ok, T1: now()})
}

// pay solves a puzzle for id's own key, and spends it on dues. It takes the next
// epoch's challenge, since the present one may have been counted already.
func (c *client) pay(id *identity, puzzles int) event {
	voucher, ev := c.vouch(id, c.epochAt(now())+1, puzzles*c.effort)
	if voucher == nil {
		return ev
	}
	return c.spend(id, voucher, nil)
}

// dues has two identities in one home, of which only one goes on paying, and a real client.
func dues(w *world) {
	// The time that comes with a home, one puzzle's, and the rest of the last period.
	const lapsedAfter = 13 + 6 + 4
	c := w.newClient()
	w.real()
	payer, sleeper := w.issued(c.earn("payer", nil, 20*sec)), c.earn("sleeper", nil, 20*sec)
	if payer == nil || sleeper == nil || payer.home != sleeper.home {
		w.expect("two newcomers to a small network share a home", false)
		return
	}
	joined := c.epochAt(now())
	// opens reports who can open a registration of the present epoch.
	opens := func() (byPayer, bySleeper bool) {
		for _, d := range c.lookup(payer, c.epochAt(now()), false).Found {
			byPayer = byPayer || c.opens(c.reg(d), payer) != nil
			bySleeper = bySleeper || c.opens(c.reg(d), sleeper) != nil
		}
		return byPayer, bySleeper
	}

	var openedInTime, openedLate, payerOpenedLate bool
	for paidIn := joined; c.epochAt(now()) <= joined+lapsedAfter+3; time.Sleep(sec) {
		epoch := c.epochAt(now())
		if epoch >= paidIn+4 && c.pay(payer, 1).OK {
			paidIn = epoch
		}
		c.spend(sleeper, nil, nil) // asking costs nothing, and must buy nothing
		byPayer, bySleeper := opens()
		late := epoch > joined+lapsedAfter
		openedInTime = openedInTime || bySleeper && epoch >= joined+12
		openedLate, payerOpenedLate = openedLate || late && bySleeper, payerOpenedLate || late && byPayer
	}
	w.expect("an identity opens registrations for as long as it has paid", openedInTime && payerOpenedLate)
	w.expect("one that has lapsed opens none", !openedLate)
	w.refused("a check-in after lapsing", c.spend(sleeper, nil, nil))
	w.refused("dues after lapsing", c.pay(sleeper, 4))

	// Its relay has not failed, so it has not moved: only its dues can have kept its keys good.
	m := w.roles["connect"][0]
	var err error
	for range 3 { // an epoch of seconds may end during a lookup
		if err = exec.Command(w.bin, "lookup", "--dir", m.dir, "--bind", m.ips[0]).Run(); err == nil {
			break
		}
	}
	w.expect("the real client has paid its dues", err == nil)
}
