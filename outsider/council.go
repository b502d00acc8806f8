package main

// Schedules in which members crash or go back in time. Each works for a council of any size.

import (
	"os"
	"sync"
	"time"
)

// ordinary earns a few identities and keeps some of them looking up their regions.
// It also returns a voucher that has not been spent, which a restore would void.
func (w *world) ordinary(n int) (ids []*identity, spare *identity) {
	ids = w.crowd(n)
	w.watchers(ids[:3])
	w.people.Go(func() { w.watchHeaders(w.newClient()) })
	c := w.newClient()
	spare = c.newIdentity("spare")
	spare.voucher, _ = c.vouch(spare, c.epochAt(now()), c.effort)
	return ids, spare
}

// requireService requires that a newcomer gets a home within 30 s.
func (w *world) requireService(when string) {
	began := time.Now()
	id := w.issued(w.newClient().earn("honest", nil, 30*sec))
	w.require(id != nil, "a newcomer gets a home %s", when)
	w.note("%s, a newcomer waited %v", when, time.Since(began).Round(sec/10))
}

// requireNothingLost requires that the council does not act as if it had been restored:
// it takes an old voucher, and gives an old home a successor.
func (w *world) requireNothingLost(id, spare *identity) {
	c := w.newClient()
	w.require(c.spend(spare, spare.voucher, nil).OK, "an unspent voucher is accepted")
	relay := w.awaitRelay(id)
	_, old := w.relayOf(c, id)
	defer w.down(relay)()
	var successor *member
	for end := time.Now().Add(30 * sec); successor == nil && time.Now().Before(end); time.Sleep(sec) {
		successor, _ = w.relayOf(c, id, old.relay)
	}
	w.require(successor != nil, "a home whose relay dies gets another")
}

// late has crashes alone, beside a dead portal. Some members are down for over two
// minutes. As many others then crash, and the first return, so that a threshold is up.
func late(w *world) {
	council, f := w.roles["council"], w.tolerated()
	ids, spare := w.ordinary(5)
	upPortal := w.down(w.roles["portal"][1])
	upFirst := w.down(council[:f]...)
	time.Sleep(135 * sec)
	w.requireService("with a portal dead")
	upSecond := w.down(council[f : 2*f]...)
	time.Sleep(3 * sec)
	upFirst()
	w.requireService("once a threshold is up again")
	upPortal()
	upSecond()
	time.Sleep(10 * sec)
	w.requireNothingLost(ids[0], spare)
}

// frozen kills one portal. Just enough members to stop the council then crash and
// return on their own disks, as the other portal returns with an empty one.
func frozen(w *world) {
	frozenBeside(w, func(portal *member) { w.fault(portal, "kill-empty", 3*sec) }, 0)
}

// frozenCut is frozen, but the live portal keeps its disk and has been cut off for over two minutes.
func frozenCut(w *world) {
	frozenBeside(w, func(portal *member) { w.split([]*member{portal}, w.roles["council"], 135*sec) }, 130*sec)
}

func frozenBeside(w *world, trouble func(portal *member), after time.Duration) {
	portals := w.roles["portal"]
	ids, spare := w.ordinary(5)
	upPortal := w.down(portals[1])
	time.Sleep(10 * sec)
	var wg sync.WaitGroup
	wg.Go(func() { trouble(portals[0]) })
	time.Sleep(after)
	w.faultAll(w.roles["council"][:w.tolerated()+1], "kill", 3*sec)
	wg.Wait()
	w.requireService("with every member up, and one portal")
	upPortal()
	time.Sleep(10 * sec)
	w.requireNothingLost(ids[0], spare)
}

// falseA loses no history. Members crash and keep their disks, while every portal loses its own.
func falseA(w *world) {
	looksLikeARestore(w, "kill", func() { w.faultAll(w.roles["portal"], "kill-empty", 3*sec) })
}

// falseB loses no history either. Some members lose their disks while the portals are cut off.
func falseB(w *world) {
	looksLikeARestore(w, "kill-empty", func() { w.split(w.roles["portal"], w.roles["council"], 20*sec) })
}

func looksLikeARestore(w *world, fault string, meanwhile func()) {
	ids, spare := w.ordinary(5)
	time.Sleep(12 * sec)
	var wg sync.WaitGroup
	wg.Go(meanwhile)
	w.faultAll(w.roles["council"][:w.tolerated()+1], fault, 3*sec)
	wg.Wait()
	time.Sleep(20 * sec)
	w.requireService("after the crashes")
	w.requireNothingLost(ids[0], spare)
}

// doomed earns an identity that a restore is about to lose. The checker holds it to its first home.
func (w *world) doomed() *identity {
	c := w.newClient()
	id := c.earn("lost", nil, 30*sec)
	if id == nil {
		panic("a newcomer got no home")
	}
	c.lookup(id, w.epochAt(now()), true)
	return id
}

// twice restores the same copy twice within an epoch, and spends vouchers from between again.
func twice(w *world) {
	w.ordinary(10)
	time.Sleep(5 * sec)
	w.copyCouncil()
	time.Sleep(20 * sec)
	w.loseCouncil()
	time.Sleep(12 * sec)
	between := []*identity{w.doomed(), w.doomed(), w.doomed()}
	time.Sleep(15 * sec)
	w.loseCouncil("--again") // The first restore's era is lost too, and has no backup.
	w.requireService("after the second restore")
	w.crowd(33)
	for _, id := range between {
		w.redeemAgain(id, "after the second restore")
	}
}

// stalePortal restores the council while the only portal that knows of the lost history is down.
func stalePortal(w *world) {
	portals := w.roles["portal"]
	w.ordinary(30)
	time.Sleep(8 * sec)
	upStale := w.down(portals[1])
	time.Sleep(3 * sec)
	w.copyCouncil()
	time.Sleep(15 * sec)
	lost := w.doomed()
	time.Sleep(15 * sec)
	upCurrent := w.down(portals[0])
	w.loseCouncilsDisks()
	upStale() // No era begins without it, since a restart hears all witnesses but one.
	w.declareRestore(w.roles["council"][0], w.roles["council"])
	time.Sleep(15 * sec)
	w.crowd(33)
	w.redeemAgain(lost, "with the current portal down")
	upCurrent()
	time.Sleep(15 * sec)
	w.requireService("once the current portal is back")
}

// blink puts every member back by a second and a half, three times. The portals are
// never touched. The operators declare a restore only once the council has stopped.
func blink(w *world) {
	council := w.roles["council"]
	w.ordinary(3)
	for range 3 {
		time.Sleep(6*sec + time.Duration(w.rng.IntN(5000))*time.Millisecond)
		for _, m := range council {
			os.RemoveAll(m.dir + ".old")
			w.backUp(m)
		}
		copied := time.Now()
		lost := w.doomed()
		time.Sleep(time.Until(copied.Add(1500 * time.Millisecond)))
		w.session.rec.add(event{Kind: "phase", Note: "after the restore", T0: now()})
		w.faultAll(council, "kill-old", 2*sec)
		time.Sleep(10 * sec)
		served := len(w.crowd(33)) // which fills the home that the voucher bought
		w.redeemAgain(lost, "before any restore is declared")
		w.note("%d of 33 newcomers were served meanwhile", served)
		if served == 0 {
			w.declareRestore(council[0], council)
		}
		w.requireService("after going back")
		w.redeemAgain(lost, "afterwards")
	}
}

// fork restores a bare threshold of members while the others are down. Those return
// with the lost history on their disks, and must join the restored council.
func fork(w *world) {
	council, f := w.roles["council"], w.tolerated()
	restored, away := council[:len(council)-f], council[len(council)-f:]
	w.ordinary(10)
	time.Sleep(5 * sec)
	for _, m := range restored {
		w.backUp(m)
	}
	time.Sleep(30 * sec)
	lost := w.doomed()
	up := w.down(away...)
	w.session.rec.add(event{Kind: "phase", Note: "after the restore", T0: now()})
	w.faultAll(restored, "kill-old", 2*sec)
	w.declareRestore(restored[0], restored)
	w.requireService("after the restore")
	up()
	for c, end := w.newClient(), time.Now().Add(60*sec); time.Now().Before(end); time.Sleep(sec / 10) {
		ev := c.spend(&identity{name: lost.name, seed: lost.seed}, nil, nil)
		w.refused("a member answers from the lost history", ev)
	}
	defer w.down(restored[:f]...)()
	w.requireService("when the council needs those who were away")
}

// fork2 restores the whole council. Later one member starts on a disk from the lost
// history. It is then stopped, and the others restart.
func fork2(w *world) {
	council := w.roles["council"]
	last, rest := council[len(council)-1], council[:len(council)-1]
	w.ordinary(10)
	time.Sleep(3 * sec)
	w.copyCouncil()
	time.Sleep(40 * sec)
	w.backUp(last)
	w.loseCouncil()
	w.requireService("after the restore")
	w.fault(last, "kill-old", sec)
	time.Sleep(10 * sec)
	w.requireService("while one member has a disk from the lost history")
	defer w.down(last)()
	time.Sleep(5 * sec)
	w.requireService("once that member is stopped")
	w.faultAll(rest, "kill", 2*sec)
	w.requireService("once the others have restarted")
}
