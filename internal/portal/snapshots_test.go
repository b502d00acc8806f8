package portal_test

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Every replica goes back to before a write. A link keeps the very file, as a snapshot of the whole disk does.
func TestSnapshotsHideNoWriteThatOthersKnow(t *testing.T) {
	for name, test := range map[string]struct{ withdraw, councilUp bool }{
		"only the relay has its registration": {},
		"only the council has a withdrawal":   {withdraw: true, councilUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				each := func(do func(file, snapshot string) error) {
					for _, cfg := range w.configs {
						if err := do(filepath.Join(cfg.Dir, "data", "replica"), filepath.Join(cfg.Dir, "snapshot")); err != nil {
							w.Fatal(err)
						}
					}
				}
				seat := func() {
					w.council.seat(w.relay.key, savedHome)
					w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
				}
				relays := 1
				if test.withdraw {
					seat()
					each(os.Link)
					w.relay.stop(nil)
					relays = 0
					time.Sleep(time.Second)
				} else {
					each(os.Link)
					seat()
				}
				if !test.councilUp {
					w.stopCouncil()
				}
				for _, n := range w.nodes {
					n.crash()
				}
				each(putBack)
				for _, n := range w.nodes {
					n.start()
				}
				w.await("a complete lookup", 30*time.Second, func() bool { return w.tally().Majority })
				w.neverWrong(relays)
			})
		})
	}
}

// putBack gives a linked file its name again, and the bytes that it had: a node marks a link that it leaves, but cannot mark a snapshot.
func putBack(file, snapshot string) error {
	content, err := os.ReadFile(snapshot)
	return errors.Join(err, os.WriteFile(snapshot, bytes.TrimSuffix(content, []byte("spoilt")), 0o600), os.Rename(snapshot, file))
}

// snapshot keeps every replica's file. It returns a function that crashes the nodes, and puts those files back.
func (w *shardWorld) snapshot() (goBack func()) {
	each := func(do func(file, snapshot string) error) {
		for _, cfg := range w.configs {
			if err := do(filepath.Join(cfg.Dir, "data", "replica"), filepath.Join(cfg.Dir, "snapshot")); err != nil {
				w.Fatal(err)
			}
		}
	}
	each(os.Link)
	return func() {
		for _, n := range w.nodes {
			n.crash()
		}
		each(putBack)
	}
}

// The nodes start long before their network does. They then find each other a little sooner than the relay finds them.
func TestTheHoldLastsWhileTheNetworkIsDown(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		goBack := w.snapshot()
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		w.stopCouncil()
		goBack()
		var nodes []netip.Addr
		for _, n := range w.nodes {
			nodes = append(nodes, n.ip)
		}
		w.setCut(func(from, to netip.Addr) bool { return slices.Contains(nodes, from) || slices.Contains(nodes, to) })
		for _, n := range w.nodes {
			n.start()
		}
		time.Sleep(45 * time.Second)
		w.setCut(nil)
		w.await("a complete lookup", 30*time.Second, func() bool { return w.tally().Majority })
		w.neverWrong(1)
	})
}

// Everything loses power as soon as a relay's first registration is saved. Only the council stays down.
func TestNoSavedRegistrationOutrunsThePortalsCache(t *testing.T) {
	// The cache is written every 2 s anyway, which may save one of these.
	for _, delay := range []time.Duration{0, time.Second} {
		t.Run(delay.String(), func(t *testing.T) { losesPowerOnceSaved(t, delay) })
	}
}

func losesPowerOnceSaved(t *testing.T, delay time.Duration) {
	inShardWorld(t, func(w *shardWorld) {
		time.Sleep(delay)
		goBack, portal := w.snapshot(), w.portals[0]
		w.council.seat(w.relay.key, savedHome)
		w.await("a saved write", 10*time.Second, func() bool { return w.lastWrite().Saved })
		synctest.Wait()
		disk := w.TempDir() // A portal that is stopped writes its cache, and one that is killed does not.
		if err := os.CopyFS(disk, os.DirFS(portal.Dir)); err != nil {
			w.Fatal(err)
		}
		w.stopCouncil()
		w.relay.crash()
		portal.crash()
		goBack()
		portal.Dir = disk
		portal.start()
		w.relay.start()
		for _, n := range w.nodes {
			n.start()
		}
		w.await("a complete lookup", 30*time.Second, func() bool { return w.tally().Majority })
		w.neverWrong(1)
	})
}

// Of the five that saved a withdrawal, three are down and one has gone back, with no trace.
func TestOneSnapshotInAMajorityUndoesNoWithdrawal(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		file, snapshot := filepath.Join(w.configs[nodeA].Dir, "data", "replica"), filepath.Join(w.configs[nodeA].Dir, "snapshot")
		if err := os.Link(file, snapshot); err != nil {
			w.Fatal(err)
		}
		w.stopCouncil()
		w.split(nodeA, nodeB, nodeC, nodeD, nodeE)
		w.relay.stop(nil)
		w.await("a saved withdrawal", 10*time.Second, func() bool { return w.lastWrite().Saved && w.lastWrite().Withdrawal })
		w.crash(false, nodeA, nodeB, nodeC, nodeD)
		if err := putBack(file, snapshot); err != nil {
			w.Fatal(err)
		}
		w.split()
		w.nodes[nodeA].start()
		if w.neverWrong(0); !w.tally().Majority {
			w.Error("a majority is up, and lookups are refused")
		}
	})
}

// Limit 146. Every disk goes back with no trace, while the relay and the council are out of reach.
func TestAWriteThatSnapshotsHideIsBackWithItsRelay(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		goBack := w.snapshot()
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		w.stopCouncil()
		w.split()
		goBack()
		for _, n := range w.nodes {
			n.start()
		}
		time.Sleep(time.Minute)
		w.setCut(nil)
		w.await("the relay", 30*time.Second, func() bool { r := w.tally(); return r.Majority && len(r.Entries) == 1 })
		w.neverWrong(1)
	})
}

// Limit 146. Nobody is left who knows of the withdrawal.
func TestSnapshotsUndoAWithdrawalOnlyUntilItsLeaseEnds(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		goBack := w.snapshot()
		w.stopCouncil()
		w.relay.stop(nil)
		goBack()
		for _, n := range w.nodes {
			n.start()
		}
		time.Sleep(w.roster.Params.Lease)
		if r := w.tally(); !r.Majority || len(r.Candidates) > 0 {
			w.Errorf("after a lease: %+v", r)
		}
	})
}

// Limit 100. For all that the others can tell, the five lost disks had saved a withdrawal.
func TestLostDisksAndNoRelayStopLookupsForALeaseAtMost(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		w.split()
		w.crash(true, nodeA, nodeB, nodeC, nodeD, nodeE)
		for _, n := range w.nodes[:nodeF] {
			n.start()
		}
		p := w.roster.Params
		end := time.Now().Add(p.Lease + 2*p.Slack() + time.Second)
		time.Sleep(time.Minute)
		if r := w.tally(); r.Majority || r.RetryAfter <= 0 || len(r.Candidates) != 1 {
			w.Errorf("want a refusal with a hint, and a relay to dial: %+v", r)
		}
		if time.Sleep(time.Until(end)); !w.tally().Majority {
			w.Error("lookups are still refused")
		}
	})
}

// Limit 146. Of the five that saved a withdrawal, three are down and two have gone back, with no trace.
func TestTwoSnapshotsUndoAWithdrawalOnlyUntilAnotherHolderIsBack(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		w.snapshot()
		w.stopCouncil()
		w.split(nodeA, nodeB, nodeC, nodeD, nodeE)
		w.relay.stop(nil)
		w.await("a saved withdrawal", 10*time.Second, func() bool { return w.lastWrite().Saved && w.lastWrite().Withdrawal })
		w.crash(false, nodeA, nodeB, nodeC, nodeD, nodeE)
		w.split()
		for _, i := range []int{nodeA, nodeB} {
			if err := putBack(filepath.Join(w.configs[i].Dir, "data", "replica"), filepath.Join(w.configs[i].Dir, "snapshot")); err != nil {
				w.Fatal(err)
			}
			w.nodes[i].start()
		}
		w.await("the wrong answer, or this shows nothing", time.Minute, func() bool { r := w.tally(); return r.Majority && len(r.Entries) == 1 })
		w.nodes[nodeC].start()
		time.Sleep(10 * time.Second)
		if w.neverWrong(0); !w.tally().Majority {
			w.Error("lookups are refused")
		}
	})
}
