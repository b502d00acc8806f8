package council

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// answersWithin returns a member's first reply that is no hint, if there is one in time.
func (w *world) answersWithin(wait time.Duration, m *testMember, q message.Request) (message.Reply, bool) {
	for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if reply, err := w.askOnce(m, q); err == nil && reply.Status != message.Retry && reply.Status != message.WrongEpoch {
			return reply, true
		}
	}
	return message.Reply{}, false
}

// snapshot keeps a stopped member's data as a snapshot would, with its files' dates of birth. The
// member goes on with a copy, for which its operator vouches. The result puts the snapshot back.
func (m *testMember) snapshot() (putBack func()) {
	data := filepath.Join(m.dir, "data")
	must(0, os.Rename(data, data+".snapshot"))
	must(0, os.CopyFS(data, os.DirFS(data+".snapshot")))
	must(0, os.WriteFile(filepath.Join(m.dir, goAheadFile), nil, 0o600))
	return func() {
		m.wipe()
		os.Remove(filepath.Join(m.dir, goAheadFile))
		must(0, os.Rename(data+".snapshot", data))
	}
}

// copyOf is snapshot for a backup, which leaves a trace when it is put back.
func (w *world) copyOf(m *testMember) (putBack func()) {
	backup := w.backUp(m)
	return func() { m.putBack(backup) }
}

func (w *world) snapshotOf(m *testMember) (putBack func()) { return m.snapshot() }

// beginsAgain keeps a member's data from before its first start, has it confirm an identity, and
// puts that data back while no portal is in reach.
func beginsAgain(t *testing.T, keep func(*world, *testMember) (putBack func())) {
	w := newWorld(t, 1, testParams())
	w.install(7, 40, clients(100))
	m, newcomer := w.members[0], seedOf("newcomer", 0)
	putBack := keep(w, m)
	w.start(m)
	w.home(m, w.homeRequest(newcomer, w.voucher(newcomer.Signer().Key()), nil))
	putBack()
	w.unwatched = true
	w.start(m)
	if reply, ok := w.answersWithin(4*time.Second, m, w.homeRequest(newcomer, nil, nil)); ok {
		t.Errorf("a confirmed identity is told %q", reply.Reason)
	}
}

func TestBugABackupBeginsAnEraAgain(t *testing.T) {
	t.Parallel()
	beginsAgain(t, (*world).copyOf)
}

func TestBugASnapshotBeginsAnEraAgain(t *testing.T) {
	t.Parallel()
	beginsAgain(t, (*world).snapshotOf)
}

// After the backup the council added a portal, which alone saw an identity confirmed. The others have learnt of that roster from a gateway.
func TestBugAnOldRosterNamesTooFewWitnesses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, testParams())
	w.found(7, 40, clients(100))
	m, newcomer := w.members[0], seedOf("newcomer", 1)
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	m.stop()
	putBack, old := m.snapshot(), m.checkpoint

	w.start(m)
	next := *w.network.Roster()
	next.Version, next.Portals = 1, append(slices.Clone(next.Portals), record.Portal{Key: keyOf("portal", 2), Operator: keyOf("operator", 1)})
	must(0, Approve(m.dir, w.network, next))
	var update message.Update
	w.await("the amendment passes", func() bool {
		w.get(m, &message.AskUpdate{Roster: 1}, &update)
		return len(update.Rosters) > 0
	})
	w.home(m, w.homeRequest(newcomer, w.voucher(newcomer.Signer().Key()), nil))

	putBack()
	os.Remove(filepath.Join(m.dir, amendmentFile))
	w.unwatched = true
	w.start(m)
	for range 3 {
		for portal := range 2 {
			w.await("the member listens", func() bool {
				_, err := w.askOnce(m, w.signed(seedOf("portal", portal), &control.Poll{Checkpoint: old, Roster: 1}))
				return err == nil
			})
		}
		if reply, ok := w.answersWithin(time.Second, m, w.homeRequest(newcomer, nil, nil)); ok {
			t.Fatalf("a confirmed identity is told %q", reply.Reason)
		}
	}
}

func TestBugAHostilePortalHidesARollback(t *testing.T) {
	t.Parallel()
	hidesARollback(newWorld(t, 1, testParams()), (*world).copyOf)
}

// No honest portal or gateway has seen the lost history, and the disk shows nothing.
func TestBugAHostilePortalHidesASnapshot(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 109)
	hidesARollback(newWorld(t, 1, testParams()), (*world).snapshotOf)
}

// The honest portal is cut off while a voucher is spent. The other shows each checkpoint, and later an old one.
func hidesARollback(w *world, keep func(*world, *testMember) (putBack func())) {
	w.found(7, 40, clients(100))
	m, inviter := w.members[0], seedOf("inviter", 0).Signer()
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	m.stop()
	putBack, old, voucher := keep(w, m), m.checkpoint, w.voucher(inviter.Key())

	w.start(m) // After the start only one portal polls.
	w.home(m, w.homeRequest(seedOf("friend", 0), voucher, &inviter))
	putBack()
	m.checkpoint = old
	w.start(m)
	if _, ok := w.answersWithin(time.Minute, m, w.homeRequest(seedOf("friend", 0), nil, nil)); !ok {
		return // It waits for its operator.
	}
	w.keepReporting(seedOf("portal", 0))
	if reply, _ := w.answersWithin(time.Minute, m, w.homeRequest(seedOf("friend", 1), voucher, &inviter)); reply.Status == message.OK && reply.Body != nil {
		w.t.Error("one voucher has bought two identities")
	}
}

// The council comes back after a long stop, and its gateway saves nothing. A restore could not recall what it signs now.
func TestBugADirectoryIsSignedThoughNoGatewayHasItsDraft(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 110)
	p := testParams()
	p.Genesis = p.Genesis.Add(-time.Duration(p.Ahead+2) * p.Epoch)
	w := newWorld(t, 1, p)
	w.drafts.Store(new(placement.Drafts))
	w.found(7, 40, nil)
	if reply, ok := w.answersWithin(time.Minute, w.members[0], &control.AskDirectory{Epoch: w.epoch()}); ok && reply.Status == message.OK {
		t.Error("it has certified a directory of which no gateway knows")
	}
}

// The council is lost just after an amendment, which no gateway has fetched.
func TestBugARestoreGivesARosterARival(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 111)
	w := newWorld(t, 1, testParams())
	w.drafts.Store(new(placement.Drafts))
	w.found(7, 40, clients(100))
	m, first := w.members[0], *w.network.Roster()
	w.home(m, w.homeRequest(seedOf("client", 5), nil, nil))
	m.stop()
	backup := w.backUp(m)

	w.start(m)
	next := first
	next.Version++
	must(0, Approve(m.dir, w.network, next))
	var lost message.Update
	for end := time.Now().Add(time.Minute); len(lost.Rosters) == 0; time.Sleep(100 * time.Millisecond) {
		if w.get(m, &message.AskUpdate{Roster: next.Version}, &lost); time.Now().After(end) {
			return // It waits for the gateway.
		}
	}
	m.wipe()
	rival, err := Declare(m.dir, m.seed, w.network, w.origin(backup), false)
	if err == nil && rival.Version == next.Version {
		must(record.NewNetwork(first, *rival))
		must(record.NewNetwork(first, lost.Rosters[0]))
		t.Errorf("two rosters of version %d are certified", next.Version)
	}
}

// A member's machine is lost, and only its key is put back. It may have voted on the first block of the era that it declares again.
func TestBugAMemberThatLostItsDeclarationIsNew(t *testing.T) {
	knownbug.Open(t, 142)
	w := newWorld(t, 4, testParams())
	w.found(7, 40, clients(100))
	m := w.members[0]
	w.home(m, w.homeRequest(seedOf("client", 5), nil, nil))
	w.stopAll()
	backup := w.backUp(m)
	w.declare(backup, m)
	m.wipe()
	os.Remove(filepath.Join(m.dir, declarationFile))
	w.declare(backup, m)
	if stamps := must(filepath.Glob(filepath.Join(m.dir, ledgerDir, "unused-*"))); len(stamps) > 0 {
		t.Error("it counts as having signed nothing")
	}
}
