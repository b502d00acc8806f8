package council

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// outgrow amends a network of one member, confirms an identity, and leaves that member stopped, with its disk and its
// portals' as they were before. It returns that identity's request for its home.
func outgrow(t *testing.T, amend func(*world, *record.Roster)) (*world, *testMember, message.Request) {
	w := newWorld(t, 1, testParams())
	w.found(7, 40, clients(100))
	m, newcomer := w.members[0], seedOf("newcomer", 1)
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	m.stop()
	putBack, old := m.snapshot(), m.checkpoint

	w.start(m)
	next := *w.network.Roster()
	next.Version++
	amend(w, &next)
	must(0, Approve(m.dir, w.network, next))
	must(0, w.network.Extend(*w.rosterWithin(time.Minute, m)))
	w.home(m, w.homeRequest(newcomer, w.voucher(newcomer.Signer().Key()), nil))

	putBack()
	os.Remove(filepath.Join(m.dir, amendmentFile))
	m.checkpoint, w.patient = old, true
	return w, m, w.homeRequest(newcomer, nil, nil)
}

// keepListed stands for any amendment after which the council is still one member.
func keepListed(*world, *record.Roster) {}

func TestBugANewerMemberLetsTheFirstCatchUp(t *testing.T) {
	t.Parallel()
	w, m, request := outgrow(t, func(w *world, next *record.Roster) {
		next.Members, next.Threshold = append(slices.Clone(next.Members), w.members[1].Member), record.Threshold(2)
		w.start(w.members[1])
	})
	w.start(m)
	w.expect(m, request, message.OK)
}

func TestBugANewerGatewayStopsACouncilOfOne(t *testing.T) {
	t.Parallel()
	w, m, request := outgrow(t, keepListed)
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	cfg := w.sourceConfig(t.TempDir(), w.network)
	cfg.Client = w.client
	gateway := directory.Open(cfg)
	wg.Go(func() { gateway.WatchRosters(ctx) })
	w.start(m)
	if reply, ok := w.answersWithin(loneWait+3*time.Second, m, request); ok {
		t.Errorf("a confirmed identity is told %q", reply.Reason)
	}
}

// It has answered, and made blocks of its own, before anybody reaches it.
func TestBugACouncilOfOneStopsWhenItIsToldLate(t *testing.T) {
	t.Parallel()
	w, m, request := outgrow(t, keepListed)
	w.patient = false
	w.start(m)
	w.ask(m, request)
	forged := *w.network.Roster()
	forged.Portals = forged.Portals[:1]
	w.expect(m, &control.OfferRoster{Roster: forged}, message.Refused)
	w.ask(m, request)

	w.get(m, &control.OfferRoster{Roster: *w.network.Roster()}, nil)
	for range 2 {
		if reply, ok := w.answersWithin(2*time.Second, m, request); ok {
			t.Fatalf("a confirmed identity is told %q", reply.Reason)
		}
		m.stop()
		w.start(m)
	}
}

// No fix exists. To the member this run is a plain restart of a network that never grew, in which it must answer.
func TestBugASnapshotFromBeforeGrowthThatNobodyReaches(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 317)
	w, m, request := outgrow(t, keepListed)
	w.start(m)
	if reply, ok := w.answersWithin(loneWait+10*time.Second, m, request); ok {
		t.Errorf("a confirmed identity is told %q", reply.Reason)
	}
}

// The founder makes blocks of its own before the second member is back. Removing its data is the remedy in a larger council.
func TestBugAFoundersOwnBlocksStopACouncilOfTwo(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 342)
	w, m, request := outgrow(t, func(w *world, next *record.Roster) {
		next.Members, next.Threshold = append(slices.Clone(next.Members), w.members[1].Member), record.Threshold(2)
		w.start(w.members[1])
	})
	w.members[1].stop()
	w.patient = false
	w.start(m)
	for i := 2; i < 12; i++ {
		w.home(m, w.homeRequest(seedOf("newcomer", i), w.voucher(keyOf("newcomer", i)), nil))
	}
	w.start(w.members[1])
	time.Sleep(loneWait)
	m.wipe()
	w.start(m)
	if reply, ok := w.answersWithin(30*time.Second, m, request); !ok || reply.Status != message.OK {
		t.Error("it does not catch up from the other member, which has the state")
	}
}

// The second restore signs the same roster as the first, so the lost amendment follows that one too.
func TestBugALostRosterStopsAServerThatWasRestoredTwice(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 343)
	w := newWorld(t, 1, testParams())
	w.found(7, 40, clients(100))
	m, first := w.members[0], w.network.Rosters(0)[0]
	request := w.homeRequest(seedOf("client", 5), nil, nil)
	w.home(m, request)
	m.stop()
	backup := w.backUp(m)
	restore := func() {
		m.wipe()
		m.checkpoint = nil // The portals are on the same disk.
		for _, name := range []string{declarationFile, rostersFile, amendmentFile} {
			os.Remove(filepath.Join(m.dir, name))
		}
		w.network = must(record.NewNetwork(first))
		w.declare(backup, m)
		w.start(m)
		w.awaitEra(m, 1)
	}
	restore()
	next := *w.network.Roster()
	next.Version++
	must(0, Approve(m.dir, w.network, next))
	var update message.Update
	w.await("the amendment passes", func() bool {
		w.get(m, &message.AskUpdate{Roster: next.Version}, &update)
		return len(update.Rosters) > 0
	})
	restore()
	w.home(m, request)
	w.ask(m, &control.OfferRoster{Roster: update.Rosters[0]})
	if _, ok := w.answersWithin(15*time.Second, m, request); !ok {
		t.Error("a stranger with the lost roster has stopped it")
	}
}
