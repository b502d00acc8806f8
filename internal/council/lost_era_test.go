package council

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// vouched has a council of one sign a voucher.
func (w *world) vouched(q *message.Vouch) *record.Voucher {
	v, vote := q.Voucher, record.Vote{Member: w.members[0].ID}
	w.get(w.members[0], q, &vote.Signature)
	v.Signatures = []record.Vote{vote}
	return &v
}

// restoredTwice returns a council of one that has begun era 1 twice, and a voucher of the first time, with its solution.
// The relay is that of client 0.
func restoredTwice(t *testing.T) (_ *world, _ *record.Voucher, _ *message.Vouch, relay record.Key) {
	w := newWorld(t, 1, testParams())
	g := w.found(7, 40, clients(100))
	m, first := w.members[0], w.network.Rosters(0)[0]
	w.home(m, w.homeRequest(seedOf("client", 5), nil, nil))
	m.stop()
	backup := w.backUp(m)
	restore := func() {
		m.wipe()
		m.checkpoint = nil // The portals are on the same disk.
		os.Remove(filepath.Join(m.dir, declarationFile))
		os.Remove(filepath.Join(m.dir, rostersFile))
		w.network = must(record.NewNetwork(first))
		w.declare(backup, m)
		w.start(m)
		w.awaitEra(m, 1)
	}
	restore()
	payer := seedOf("payer", 0)
	solution := w.solved(payer, w.epoch())
	spent := w.vouched(solution)
	w.home(m, w.homeRequest(payer, spent, nil))
	restore()
	return w, spent, solution, g.Relays[g.Homes[0]]
}

func TestACouncilOfOneRefusesALostErasVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, spent, _, relay := restoredTwice(t)
		m, payer := w.members[0], seedOf("payer", 0)
		w.expect(m, w.homeRequest(payer, spent, nil), message.Refused)

		other := seedOf("newcomer", 1)
		v := w.vouched(w.solved(other, w.epoch()))
		m.stop()
		w.start(m)
		portal := seedOf("portal", 0)
		w.keepReporting(portal)
		w.home(m, w.homeRequest(other, v, nil))

		// The offer in a complaint is spent only once this history has signed it.
		moves := func() bool {
			var d message.Decision
			w.get(m, w.signed(portal, responsive(relay, time.Now().Add(-time.Minute), time.Minute)), nil)
			w.get(m, w.offerAt(0, relay, time.Now()), &d)
			return d.Result == message.HasHome
		}
		if moves() {
			t.Error("a voucher of the lost era has bought a move")
		}
		w.vouched(w.solved(seedOf("spare", 0), w.epoch()))
		w.await("the move", moves)
	})
}

func TestACouncilOfOneRefusesALostErasSolution(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 227, "its voucher in two histories")
	fakeclock.Run(t, func(t *testing.T) {
		w, _, solution, _ := restoredTwice(t)
		if w.ask(w.members[0], solution).Status == message.OK {
			t.Error("one puzzle has bought its voucher in two histories")
		}
	})
}

// No client can have begun this puzzle in the present history, since the era is younger than its challenge.
func TestACouncilOfOneRefusesASolutionFromBeforeItsEra(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		p := testParams()
		p.Genesis = p.Genesis.Add(-p.Epoch - time.Minute)
		w := newWorld(t, 1, p)
		w.found(7, 40, clients(100))
		m := w.members[0]
		w.directory(m, 2)
		m.stop()
		backup := w.backUp(m)
		m.wipe()
		w.declare(backup, m)
		w.start(m)
		w.awaitEra(m, 1)
		for range 2 { // It outlasts a restart.
			w.expect(m, w.solved(seedOf("payer", 0), 0), message.WrongEpoch)
			w.vouched(w.solved(seedOf("newcomer", 0), 1))
			m.stop()
			w.start(m)
		}
	})
}

// The newer members have no notes, so the founder's no longer count.
func TestAGrownCouncilRefusesALostErasVoucher(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 227, "a home in two histories")
	fakeclock.Run(t, func(t *testing.T) {
		w, spent, _, _ := restoredTwice(t)
		w.grow(2)
		if w.ask(w.members[0], w.homeRequest(seedOf("payer", 0), spent, nil)).Status == message.OK {
			t.Error("one voucher has bought a home in two histories")
		}
	})
}

// grow passes an amendment that adds members until there are that many.
func (w *world) grow(size int) {
	next := *w.network.Roster()
	sitting := w.members[:len(next.Members)]
	next.Version++
	growTo(size)(w, &next)
	for _, m := range sitting {
		must(0, Approve(m.dir, w.network, next))
	}
	w.await("the amendment passes", func() bool {
		var update message.Update
		w.get(sitting[0], &message.AskUpdate{Roster: next.Version}, &update)
		must(0, w.network.Extend(update.Rosters...))
		return len(update.Rosters) > 0
	})
}
