package council

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
)

// handBack plays both portals, which give each member its last checkpoint and take a new one.
func (w *world) handBack(checkpoints map[uint16][]byte) {
	members := w.members[:len(w.members)-1]
	for _, m := range members {
		w.await("the member listens", func() bool {
			_, err := w.askOnce(m, w.signed(seedOf("portal", 1), &message.Watch{Checkpoint: checkpoints[m.ID]}))
			return err == nil
		})
	}
	for _, m := range members {
		var notices message.Notices
		w.get(m, w.signed(seedOf("portal", 0), &message.Watch{Checkpoint: checkpoints[m.ID]}), &notices)
		checkpoints[m.ID] = notices.Checkpoint
	}
}

func (w *world) stopAll() {
	for _, m := range w.members {
		m.stop()
	}
}

func TestRestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copies      int // of the members get their old data back; the rest have none
		checkpoints bool
	}{
		"from one copy":                    {1, true},
		"from one copy, with no portal up": {1, false},
		"every disk old":                   {4, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, testParams())
			g := w.found(7, 40, clients(100))
			first, backup, checkpoints := w.members[0], t.TempDir(), map[uint16][]byte{}
			w.handBack(checkpoints)
			w.stopAll()
			for _, m := range w.members[:c.copies] {
				must(0, os.CopyFS(filepath.Join(backup, m.Addr), os.DirFS(filepath.Join(m.dir, "data"))))
			}

			// An ordinary restart of all of them voids nothing.
			w.start(w.members[:4]...)
			w.handBack(checkpoints)
			spender := seedOf("newcomer", 0)
			spent := w.voucher(spender.Signer().Key())
			lost := w.home(first, w.claim(spender, spent, nil))
			time.Sleep(3 * time.Second) // for ticks
			w.handBack(checkpoints)

			for i, m := range w.members[:4] {
				if m.wipe(); i < c.copies {
					must(0, os.CopyFS(filepath.Join(m.dir, "data"), os.DirFS(filepath.Join(backup, m.Addr))))
				}
			}
			w.start(w.members[:4]...)
			if c.checkpoints {
				w.handBack(checkpoints)
			}
			if w.home(first, w.claim(seedOf("client", 5), nil, nil)) != g.Home(g.Homes[5]) {
				t.Error("an identity from before the backup was moved")
			}
			refusal := w.ask(first, w.claim(spender, spent, nil))
			if refusal.Status != message.Refused {
				t.Fatalf("a spent voucher got status %d", refusal.Status)
			}
			w.expect(first, w.solved(spender, w.epoch()), message.WrongEpoch)

			newcomer := seedOf("newcomer", 1)
			vouch := w.solved(newcomer, w.epoch())
			voucher := vouch.Voucher
			for _, m := range w.members[:4] {
				vote := record.Vote{Member: m.ID}
				w.get(m, vouch, &vote.Signature)
				voucher.Signatures = append(voucher.Signatures, vote)
			}
			if w.home(first, w.claim(newcomer, &voucher, nil)).ID == lost.ID {
				t.Error("a home of the lost history was given out again")
			}
		})
	}
}

func TestARestartedCouncilWaitsForNoPortal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, testParams())
	w.found(7, 40, clients(100))
	first, checkpoints := w.members[0], map[uint16][]byte{}
	w.home(first, w.claim(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
	w.handBack(checkpoints)
	w.stopAll()

	w.start(w.members[:4]...)
	w.home(first, w.claim(seedOf("newcomer", 1), w.voucher(keyOf("newcomer", 1)), nil))
}

func TestAMemberCannotReplayAPortalsRequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, testParams())
	w.found(7, 40, clients(100))
	hostile, victim := w.members[0], w.members[1]
	for _, q := range []message.Request{&message.Watch{}, &message.AskGrants{}} {
		signed := message.Sign(w.network.Recipient(hostile.Key), seedOf("portal", 0).Signer(), time.Now(), q)
		w.expect(hostile, signed, message.OK)
		w.expect(victim, signed, message.Refused)
	}
}

// solved returns a request for a voucher, with its puzzle solved for an epoch.
func (w *world) solved(client record.Seed, epoch uint32) *message.Vouch {
	v := record.Voucher{Key: client.Signer().Key(), Epoch: epoch, Effort: puzzle.Cheap.Effort}
	beacon := w.directory(w.members[0], epoch).Header().Beacon
	return &message.Vouch{Voucher: v, Solution: must(puzzle.Solve(w.t.Context(), v.Puzzle(w.network.ID(), beacon), puzzle.Cheap))}
}
