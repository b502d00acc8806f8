package ledger

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAnExtractProvesItself(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.every = 1000
		c.start(0, 1, 2, 3, 4)
		c.advance(1, 3)
		c.decide(1, "members 1 5")
		c.advance(1, 4)
		c.stop(1)
		members, want := publicKeys()[1:5], c.members[1].machine.Load().entries()
		whole, err := ReadCopy(c.members[1].dir, "test", members)
		if err != nil {
			t.Fatal(err)
		}
		replace := func(data *[]byte, old, new string) { *data = bytes.Replace(*data, []byte(old), []byte(new), 1) }
		for name, alter := range map[string]func(*Extract){
			"":             func(*Extract) {},
			"the snapshot": func(x *Extract) { replace(&x.snapshot, `"Version":0`, `"Version":1`) },
			"one member's seal, repeated": func(x *Extract) {
				own := slices.IndexFunc(x.seals, func(s seal) bool { return s.By == publicKey(1) })
				x.seals = slices.Repeat(x.seals[own:own+1], 4)
			},
			"an entry": func(x *Extract) {
				for i := range x.blocks {
					replace(&x.blocks[i], "entry 5", "entry 9")
				}
			},
			"a block left out":   func(x *Extract) { x.blocks, x.commits = x.blocks[1:], x.commits[1:] },
			"a block in another": func(x *Extract) { x.blocks[1] = x.blocks[0] },
			"a minority's votes": func(x *Extract) {
				commit := decodeCommit(x.commits[1])
				commit.Signatures[0].Signature, commit.Signatures[1].Signature = commit.Signatures[1].Signature, commit.Signatures[0].Signature
				x.commits[1] = encodeCommit(commit)
			},
		} {
			x, got := new(Extract), &list{size: 4}
			if err := wire.Unmarshal(wire.Marshal(whole), x); err != nil {
				t.Fatal(err)
			}
			alter(x)
			if err := x.Replay(members, got); name == "" && (err != nil || !slices.Equal(got.entries(), want)) {
				t.Errorf("it gave %d entries of %d: %v", len(got.entries()), len(want), err)
			} else if name != "" && err == nil {
				t.Errorf("%s: it was accepted", name)
			}
		}
	})
}

// A council of one grows to four, who seal the snapshot from which they start. The founder
// supplies a backup with that snapshot, and with blocks that it has decided alone on a copy of its disk.
func TestAFormerSoleFounderCannotForgeABackup(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		c.every = 1000
		c.start(0)
		c.advance(0, 2)
		c.stop(0)
		alone := c.copyDisk(0)

		c.start(0, 1, 2, 3)
		c.decide(0, "members 0 4")
		c.advance(0, 2) // the first of which it still decides alone
		c.agree(0, 1, 2, 3)
		members := publicKeys()[:4]
		c.await("the four have sealed a snapshot", func() bool {
			for _, seals := range readSeals(c.file(0, "")) {
				return len(seals) == 4
			}
			return false
		})
		c.stop(0, 1, 2, 3)
		genuine, err := ReadCopy(c.members[0].dir, "test", members)
		if err != nil {
			t.Fatal(err)
		}

		c.setSnapshot(0, alone)
		c.start(0)
		c.decide(0, "forged")
		c.decide(0, "members 0 4")
		c.stop(0)
		forged, err := ReadCopy(c.members[0].dir, "test", members[:1])
		if err != nil {
			t.Fatal(err)
		}
		forged.seals = genuine.seals
		if got := (&list{size: 1}); forged.Replay(members, got) == nil && got.holds("forged") {
			t.Error("a council of four would restore an entry that only one of them has seen")
		}
		if err := genuine.Replay(members, &list{size: 1}); err != nil {
			t.Errorf("the true backup: %v", err)
		}

		// Nor can it put one block of its own before those that the four have signed.
		block, _, err := decodeBlock(genuine.blocks[0])
		if err != nil {
			t.Fatal(err)
		}
		block.Data, block.DataHash = types.Data{Txs: types.Txs{[]byte("forged")}}, nil
		commit := decodeCommit(genuine.commits[0])
		commit.BlockID.Hash = block.Hash()
		commit.Signatures[0].Signature = ed25519.Sign(testKey(0), commit.VoteSignBytes("test", 0))
		pb, _ := block.ToProto()
		genuine.blocks[0], _ = pb.Marshal()
		genuine.commits[0] = encodeCommit(commit)
		got := &list{size: 1}
		if err := genuine.Replay(members, got); err == nil || !got.holds("forged") {
			t.Errorf("the block after a forged one must be what fails: %v", err)
		}
	})
}

// Liars keep saying that they are about to give their seals.
func TestALiarCannotKeepAMemberWaitingForSeals(t *testing.T) {
	for _, size := range []int{4, 7} {
		var peers []Peer
		for i := range size {
			peers = append(peers, Peer{Key: publicKey(i)})
		}
		l := &Ledger{cfg: Config{Key: testKey(0), Peers: func() []Peer { return peers }}, self: publicKey(0)}
		e := &engine{chain: &chain{Ledger: l, Era: Era{Chain: "test"}, dir: t.TempDir()}}
		e.sure.Store(true)
		if err := os.WriteFile(filepath.Join(e.dir, snapshot{0, 1, strings.Repeat("0", 64)}.name()), []byte{0}, 0o600); err != nil {
			t.Fatal(err)
		}
		liars := (size - 1) / 3
		for unsure, waits := range map[int]bool{liars: false, size - 1: true} {
			e.seals = nil
			for i := 1; i < size; i++ {
				now := time.Now().Add(time.Hour) // so that it stays fresh
				s := &status{Chain: "test", Unsure: i <= unsure, asked: now, answered: now}
				if !s.Unsure {
					s.Snapshots = snapshots(e.dir)
					s.Seals = [][]byte{ed25519.Sign(testKey(i), sealed("test", s.Snapshots[0]))}
				}
				l.statuses.Store(publicKey(i), s)
			}
			if e.keepSeals() != waits {
				t.Errorf("with %d of %d unsure, waiting is %v", unsure, size, !waits)
			}
		}
	}
}

// The blocks come from witnesses, any of whom may be hostile.
func TestOnlyBlocksThatTheCouncilDecidedAreAddedToABackup(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.every = 1000
		c.start(0, 1, 2, 3)
		c.advance(0, 3)
		c.stop(1)
		members := publicKeys()[:4]
		x, err := ReadCopy(c.members[1].dir, "test", members)
		if err != nil {
			t.Fatal(err)
		}
		c.decide(0, "a genuine entry")
		c.advance(0, 3)
		backup, ledger := x.Height(), c.members[0].ledger.Load()
		stretch := func(after int64) Stretch {
			s, err := ledger.Stretch(after, math.MaxInt64)
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		all, late := stretch(0), stretch(backup+1)
		height, last, signers := Signed(all.Checkpoint, "test", members)
		if _, _, strangers := Signed(all.Checkpoint, "test", publicKeys()[3:7]); height != all.Last || signers < 3 || strangers > 1 {
			t.Error("a checkpoint does not count by who signed it")
		}
		got := &list{size: 4}
		err = x.Extend(members, got, func(offer Offer) {
			offer(slices.Concat(late.Blocks...))
			offer([]byte("\x05junk"))
			if x.Height() != backup {
				t.Error("it went past a gap")
			}
			offer(bytes.ReplaceAll(slices.Concat(all.Blocks...), []byte("a genuine entry"), []byte("a falsest entry")))
			offer(forgeAlone(t, ledger, x.Height()))
			offer(slices.Concat(all.Blocks...))
		})
		if err != nil || x.Height() != all.Last || !bytes.Equal(x.BlockAt(height), last) || !got.holds("a genuine entry") || got.holds("a falsest entry") {
			t.Fatalf("it came to block %d of %d, with %q: %v", x.Height(), all.Last, got.entries(), err)
		}
		if again := (&list{size: 4}); x.Replay(members, again) != nil || !slices.Equal(again.entries(), got.entries()) {
			t.Error("another operator cannot check the result")
		}

		// Bug 5061.
		err = x.UpTo(backup).Extend(members, otherRules{&list{size: 4}}, func(offer Offer) { offer(slices.Concat(all.Blocks...)) })
		if !errors.Is(err, ErrOtherRules) {
			t.Error("a program that applies them otherwise goes on: ", err)
		}
	})
}

// otherRules draws another result from one entry.
type otherRules struct{ *list }

func (m otherRules) Apply(block [32]byte, entries [][]byte) []byte {
	digest := m.list.Apply(block, entries)
	if m.holds("a genuine entry") {
		return []byte("another")
	}
	return digest
}

// forgeAlone returns a well-formed block to follow a height, which only one member has signed.
func forgeAlone(t *testing.T, l *Ledger, after int64) []byte {
	s, _ := l.Stretch(after, after+1)
	block, commit, err := readBlock(bufio.NewReader(bytes.NewReader(slices.Concat(s.Blocks...))))
	if err != nil {
		t.Fatal(err)
	}
	block.Data, block.DataHash = types.Data{Txs: types.Txs{[]byte("a falsest entry")}}, nil
	commit.BlockID.Hash = block.Hash()
	for i, sig := range commit.Signatures {
		if bytes.Equal(sig.ValidatorAddress, publicKey(0).comet().Address()) {
			commit.Signatures[i].Signature = ed25519.Sign(testKey(0), commit.VoteSignBytes("test", int32(i)))
		}
	}
	var forged bytes.Buffer
	pb, _ := block.ToProto()
	protoio.NewDelimitedWriter(&forged).WriteMsg(pb)
	protoio.NewDelimitedWriter(&forged).WriteMsg(commit.ToProto())
	return forged.Bytes()
}
