package seating

import (
	"bytes"
	"testing"
	"time"
)

func TestRestoreRefusesOtherSettings(t *testing.T) {
	n := found(t, 12, 100)
	n.pass(3 * testEpoch)
	if _, err := Restore(Defaults(0, time.Hour, 13), n.Snapshot()); err == nil {
		t.Fatal("a snapshot was restored under another calendar")
	}
}

func TestAFrozenStateIsSavedAsItStood(t *testing.T) {
	n := found(t, 40, 2000)
	want, save := n.Snapshot(), n.Freeze()
	n.kill(n.homeOf(key('i', 0)))
	for i := range 100 {
		n.redeem(key('i', i))
	}
	n.pass(400 * testEpoch)
	var got bytes.Buffer
	if err := save(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("later changes show in the snapshot: %v", err)
	}
}

func TestThereIsRoomForAMillionNewcomersADay(t *testing.T) {
	const people, newcomersADay, cutOff = 10_000_000, 1_000_000, 600_000
	set := Defaults(0, 6*time.Hour, 12)
	days := func(epochs uint64) int { return int(epochs+sweepEvery+3) / 4 }
	if need, room := people+newcomersADay*days(set.Forget)+cutOff*days(set.Spent), set.room(0); room < need {
		t.Errorf("newcomers are refused at %d identities, and a wave each day besides makes %d", room, need)
	}
}

func FuzzRestore(f *testing.F) {
	n := found(f, 6, 4)
	f.Add(n.Snapshot())
	n.kill(n.homeOf(key('i', 0)))
	n.redeem(key('i', 0))
	n.pass(testEpoch - time.Minute)
	f.Add(n.Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		s, err := Restore(testSettings(), snapshot)
		if err != nil {
			return
		}
		if again, err := Restore(testSettings(), s.Snapshot()); err != nil || !bytes.Equal(again.Snapshot(), s.Snapshot()) {
			t.Fatalf("a restored state cannot be saved: %v", err)
		}
		if err := s.audit(); err != nil {
			t.Fatal(err)
		}
		// Whatever is accepted must be safe to run.
		n := &network{State: s, t: t, identities: 100}
		n.redeem(key('i', 1))
		_ = n.Gone(key('r', 0), portals[0], true)
		n.pass(testEpoch)
	})
}

func BenchmarkVarnia(b *testing.B) {
	n := found(b, 40_000, 2_000_000)
	snapshot := n.Snapshot()
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			n.Snapshot()
		}
		b.ReportMetric(float64(len(snapshot))/(1<<20), "MiB")
	})
	b.Run("freeze", func(b *testing.B) {
		for b.Loop() {
			n.Freeze()
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			_, err := Restore(n.set, snapshot)
			n.must(err)
		}
	})
}
