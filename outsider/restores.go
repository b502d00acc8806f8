package main

// Scenarios aimed at what the council forgets: restores, and seats given just before them.

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// faultAll puts the same fault on each of ms, and returns when all are over.
func (w *world) faultAll(ms []*member, kind string, d time.Duration) {
	var wg sync.WaitGroup
	for _, m := range ms {
		wg.Go(func() { w.fault(m, kind, d) })
	}
	wg.Wait()
}

// declareRestore is the operators' step. The first of them runs "hopscotchd restore" on
// the last backup of one member, and the others on the origin that it makes. Their
// members may be up or down. If they are up, it waits until clients can learn of the era.
// The flags are for the first operator. The witnesses' logs are pruned first, so that all since the backup is lost.
func (w *world) declareRestore(copied *member, operators []*member, flags ...string) {
	for _, m := range slices.Concat(w.roles["portal"], w.roles["gateway"]) {
		pruneLog(filepath.Join(m.dir, "data"))
	}
	w.runRestore(copied, operators, []string{"--lossy"}, flags)
}

// runRestore gives some flags to every operator, and others to the first. Without any for all, each must be told that nothing is lost.
func (w *world) runRestore(copied *member, operators []*member, all, flags []string) {
	era, backup := w.newClient().newestEra().number, filepath.Join(must(os.MkdirTemp(w.dir, "backup")), "data")
	must(0, exec.Command("cp", "-a", copied.dir+".old", backup).Run())
	for i, m := range operators {
		args := []string{"restore", "--dir", m.dir, "--bind", m.ips[0], "--network", filepath.Join(w.dir, "network.json")}
		said, err := exec.Command(w.bin, slices.Concat(args, all, flags, []string{backup})...).CombinedOutput()
		if late := i >= w.quorum && strings.Contains(string(said), "passed already"); err != nil && !late {
			panic(m.name + ": " + string(said))
		}
		w.require(len(all) > 0 || strings.Contains(string(said), "Nothing is lost"), "%s's operator is told that nothing is lost", m.name)
		backup, flags = filepath.Join(operators[0].dir, "origin"), nil
	}
	if len(operators) >= w.quorum && !operators[0].busy.Load() {
		w.awaitEra(era + 1)
	}
}

// pruneLog removes the blocks that a portal or gateway keeps in its data.
func pruneLog(data string) {
	for _, file := range must(filepath.Glob(filepath.Join(data, "blocks", "*", "*"))) {
		os.Remove(file)
	}
}

// awaitListening gives a server that has just been started ten seconds to open its port.
func awaitListening(m *member) {
	for end := time.Now().Add(10 * sec); time.Now().Before(end); time.Sleep(sec / 20) {
		if conn, err := net.DialTimeout("tcp", m.addr, sec); err == nil {
			conn.Close()
			return
		}
	}
}

// awaitEra waits until every gateway has the roster of an era with at least that number. They ask for one every 30 s at the least.
func (w *world) awaitEra(era int) {
	c, end := w.newClient(), time.Now().Add(45*sec)
	for gateway := range c.gateways {
		for c.gw = gateway; c.eraAtGateway().number < era && time.Now().Before(end); c.gw = gateway {
			time.Sleep(sec / 4)
		}
	}
	w.require(time.Now().Before(end), "the gateways learn of era %d", era)
}

// hoarders returns n hoarders, each in a home of its own.
func (w *world) hoarders(n int) (ids []*identity) {
	for len(ids) < n {
		c := w.newClient()
		id := w.issued(c.earn("greedy", nil, 20*sec))
		if id == nil {
			panic("a hoarder got no home")
		}
		if !slices.ContainsFunc(ids, func(other *identity) bool { return other.home == id.home }) {
			ids = append(ids, id)
			w.people.Go(func() { w.hoard(c, id) })
		}
		w.crowd(35)
	}
	return ids
}

// awaitRelay returns the relay that serves id's home, once it has one with no fault on it.
func (w *world) awaitRelay(id *identity) *member {
	c := w.newClient()
	for end := time.Now().Add(2 * w.epochLength()); time.Now().Before(end); time.Sleep(sec / 2) {
		if m, _ := w.relayOf(c, id); m != nil {
			return m
		}
	}
	panic(id.name + " was given no relay in two epochs")
}

// withdrawUntil has m withdraw now, and return at a given time.
func (w *world) withdrawUntil(m *member, back time.Time) {
	w.people.Go(func() { w.fault(m, "withdraw", time.Until(back)) })
	time.Sleep(sec)
}

// redeemAgain shows a spent voucher to the council until a threshold answers for good, and reports whether it was accepted.
func (w *world) redeemAgain(id *identity, when string) bool {
	c, again := w.newClient(), &identity{name: id.name, seed: id.seed}
	final := func(a answer) bool { return a.Delivery == 1 && a.Status > statusRetry }
	ev := c.spend(again, id.voucher, nil)
	for end := time.Now().Add(20 * sec); !ev.OK && !slices.ContainsFunc(ev.Answers, final) && time.Now().Before(end); {
		time.Sleep(sec)
		ev = c.spend(again, id.voucher, nil)
	}
	w.note("%s, %s of home %d redeems its spent voucher again: accepted=%v, home %d", when, id.name, id.home, ev.OK, again.home)
	return ev.OK
}

// whole loses every member's disk twice, and one gateway's, with a single copy from before. The logs are left alone,
// so the checker excuses nothing: all who were given a home check in at the end.
func whole(w *world) {
	council := w.roles["council"]
	ids, _ := w.ordinary(5)
	w.copyCouncil()
	for _, flags := range [][]string{nil, {"--again"}} {
		later, spare := w.ordinary(5)
		up := w.down(council...)
		for _, m := range council {
			must(0, os.RemoveAll(filepath.Join(m.dir, "data")))
		}
		if flags != nil {
			w.fault(w.roles["gateway"][0], "kill-empty", sec)
			awaitListening(w.roles["gateway"][0]) // A restore that cannot hear it rightly refuses.
		}
		w.runRestore(council[0], council[:w.quorum], nil, flags)
		up()
		w.requireService("after the restore")
		c := w.newClient()
		for _, id := range slices.Concat(ids, later) {
			again := &identity{name: id.name, seed: id.seed}
			w.require(c.spend(again, nil, nil).OK && again.home == id.home, "%s keeps its home", id.name)
			friend := c.newIdentity("friend")
			invited := c.homeRequest(friend.seed, c.epochAt(now()), id.voucher, id.seed)
			w.require(!c.redeem(friend, "invited", func(int) []byte { return invited }).OK, "its voucher, as an invitation, buys no other")
		}
		w.requireNothingLost(later[0], spare)
	}
}

// rollback puts every member back to an old disk while no portal can reach the
// council, as when a host restores its machines and its firewall with them. Nobody
// has proof, so the operators declare it before they start the members, which crash
// once more before the portals are heard again.
func rollback(w *world) { rollBack(w, true) }

// unnoticed is rollback, but the operators know nothing of it. The council must spend and grant
// nothing twice, and must stop and say why. Everyone checks in once they have declared a restore.
func unnoticed(w *world) { rollBack(w, false) }

func rollBack(w *world, declared bool) {
	council := w.roles["council"]
	settled := w.hoarders(2)
	time.Sleep(5 * sec)
	for _, m := range council {
		w.backUp(m)
	}
	time.Sleep(15 * sec)

	// What will be forgotten: a seat in each home, and two vouchers.
	for _, id := range settled {
		w.withdrawUntil(w.awaitRelay(id), time.Now().Add(130*sec))
		w.awaitRelay(id)
	}
	c := w.newClient()
	first, second := c.earn("lost", nil, 20*sec), c.earn("lost", nil, 20*sec)
	if first == nil || second == nil {
		panic("a newcomer got no home")
	}
	time.Sleep(10 * sec)

	var cut sync.WaitGroup
	cut.Go(func() { w.split(w.roles["portal"], council, 55*sec) })
	w.session.rec.add(event{Kind: "phase", Note: "after the restore", T0: now()})
	if declared {
		up := w.down(council...)
		for _, m := range council {
			m.putBack()
		}
		w.declareRestore(council[0], council)
		time.Sleep(2 * sec)
		up()
	} else {
		for _, m := range council {
			m.args = append(m.args, "--metrics", m.ips[0]+":9700")
		}
		w.faultAll(council, "kill-old", 2*sec)
	}
	w.require(!w.redeemAgain(first, "with the portals cut off"), "a spent voucher is not accepted with the portals cut off")
	for _, m := range council {
		w.require(declared || says(m, "wait for these portals", "once decided a block"), "%s says that it waits for the portals, or that the gateways have proof", m.name)
	}
	w.faultAll(council, "kill", 12*sec)
	cut.Wait()

	time.Sleep(20 * sec)
	w.require(!w.redeemAgain(second, "with the portals back"), "a spent voucher is not accepted with the portals back")
	if !declared {
		for _, m := range council {
			w.require(saysWentBack(m), "%s says that the council has gone back", m.name)
		}
		w.declareRestore(council[0], council)
		w.requireService("after the restore")
		w.require(!w.redeemAgain(second, "after the restore"), "a spent voucher is not accepted after the restore")
	}
	time.Sleep(w.epochLength())
}

// undeclared puts every member back to an old disk, and nobody declares a restore. Once
// the portals have shown proof, the council must say so and judge nothing, even after
// it has been restarted with no portal up.
func undeclared(w *world) {
	council := w.roles["council"]
	w.watchers(w.crowd(3))
	for _, m := range council {
		w.backUp(m)
		m.args = append(m.args, "--metrics", m.ips[0]+":9700")
	}
	time.Sleep(10 * sec)
	lost := w.newClient().earn("lost", nil, 20*sec)
	if lost == nil {
		panic("a newcomer got no home")
	}
	time.Sleep(3 * sec) // for the portals to save what they will

	stopped := func(when string) {
		for _, m := range council {
			w.require(saysWentBack(m), "%s, %s says that the council has gone back", when, m.name)
		}
		c, again := w.newClient(), &identity{name: lost.name, seed: lost.seed}
		hinted := map[int]bool{}
		for range 10 {
			_, vouch := c.vouch(c.newIdentity("newcomer"), c.epochAt(now()), c.effort)
			answers := slices.Concat(c.spend(again, nil, nil).Answers, c.spend(again, lost.voucher, nil).Answers, vouch.Answers)
			for _, a := range answers {
				if a.Delivery == 1 {
					w.require(a.Status == statusRetry, "%s, member %d judges no identity, voucher or puzzle", when, a.member)
					hinted[a.member] = true
				}
			}
			time.Sleep(sec)
		}
		w.require(len(hinted) == len(council), "%s, every member answers with a hint", when)
	}
	w.session.rec.add(event{Kind: "phase", Note: "after the restore", T0: now()})
	w.faultAll(council, "kill-old", 2*sec)
	stopped("with the portals up")
	up := w.down(w.roles["portal"]...)
	w.faultAll(council, "kill", 2*sec)
	stopped("restarted with no portal")
	up()
	w.ids.Clear() // the council stays stopped, so nobody checks in at the end
}

// saysWentBack reports whether, within a minute, a member's health tells its operator to restore.
func saysWentBack(m *member) bool { return says(m, "hopscotchd restore --help") }

func says(m *member, anyOf ...string) bool {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(sec / 2) {
		health, _ := exec.Command("curl", "-s", "--noproxy", "*", "http://"+m.ips[0]+":9700/healthz").Output()
		if slices.ContainsFunc(anyOf, func(words string) bool { return strings.Contains(string(health), words) }) {
			return true
		}
	}
	return false
}

// lastSeat takes three homes to their fourth relay, has that withdraw, and has the last
// seat given to a fifth. The fourth relays then return: one while the council is split
// and the portals are on old disks, one while no member has any data, and one
// after a restore to a copy in which it is still in service.
func lastSeat(w *world) {
	w.people.Go(func() { w.watchHeaders(w.newClient()) })
	council, portals := w.roles["council"], w.roles["portal"]
	ids := w.hoarders(3)
	zero := time.UnixMilli(w.session.start(w.epochAt(now()) + 3))
	at := func(d time.Duration) { time.Sleep(time.Until(zero.Add(d))) }
	var fourths []*member
	for _, id := range ids {
		for range maxSeats - 2 {
			w.withdrawUntil(w.awaitRelay(id), zero.Add(135*sec))
		}
		fourths = append(fourths, w.awaitRelay(id))
	}
	time.Sleep(3 * sec) // for the portals to save what they will
	for _, m := range portals {
		w.backUp(m)
	}
	w.copyCouncil()

	at(-16 * sec)
	for i, away := range []time.Duration{40 * sec, 85 * sec, 115 * sec} {
		w.withdrawUntil(fourths[i], zero.Add(away))
	}
	for _, id := range ids {
		w.note("home %d has a fifth relay, %s", id.home, w.awaitRelay(id).name)
	}

	at(30 * sec)
	var split sync.WaitGroup
	split.Go(func() { w.split(council[:2], council[2:], 35*sec) })
	time.Sleep(3 * sec)
	w.faultAll(portals, "kill-old", sec)
	split.Wait()

	at(75 * sec)
	w.faultAll(council, "kill-empty", sec)
	time.Sleep(20 * sec)
	c := w.newClient()
	ev := c.spend(ids[0], nil, nil)
	decided := slices.ContainsFunc(ev.Answers, func(a answer) bool { return a.Delivery == 1 && a.Status != statusRetry })
	w.session.rec.add(event{Kind: "attempt", Note: "a council with no data judged an identity", OK: !decided})
	w.session.rec.add(event{Kind: "phase", Note: "after the restore", T0: now()})
	w.fault(council[0], "kill-old", sec)
	w.declareRestore(council[0], council)

	at(160 * sec)
	for _, id := range ids {
		s, _ := c.ask(id, now(), noRelay)
		w.note("at the end home %d has %d relays registered, and its prospect is %d", id.home, len(c.lookup(id, c.epochAt(now()), true).Found), s.prospect)
	}
	homed := len(w.crowd(10))
	w.session.rec.add(event{Kind: "attempt", Note: "newcomers are shut out after the restore", OK: homed == 10})
}
