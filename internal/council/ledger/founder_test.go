package ledger

import (
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// The founder signs a rival to a block from when it was the whole council.
func TestAFounderCannotStopTheCouncilThatItOnceWas(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		c.every = 1000 // so that the first blocks are kept
		c.start(0)
		c.decide(0, "alone")
		rival := decodeCommit(c.members[0].ledger.Load().Checkpoint())
		rival.BlockID.Hash = slices.Repeat([]byte{1}, 32)
		rival.Signatures[0].Signature, _ = ed25519.PrivKey(testKey(0)).Sign(rival.VoteSignBytes("test", 0))

		c.early.Store(new(publicKeys()[:4]))
		l := c.members[0].ledger.Load()
		if _, forked := l.chain.Load().compare(rival); !forked {
			t.Fatal("the test has made no rival")
		}
		if l.Show(encodeCommit(rival)); l.chain.Load().lacking() != nil {
			t.Error("one member's signature has stopped a member of four")
		}
		c.early.Store(nil)
		if l.Show(encodeCommit(rival)); l.chain.Load().lacking() == nil {
			t.Error("a council of one ignores its own fork")
		}
	})
}

// loneCommit has the founder sign a block of its own, as a council of one.
func loneCommit(like []byte, height int64) []byte {
	commit := decodeCommit(like)
	commit.Height, commit.BlockID.Hash, commit.Signatures = height, slices.Repeat([]byte{1}, 32), commit.Signatures[:1]
	commit.Signatures[0].ValidatorAddress = publicKey(0).comet().Address()
	commit.Signatures[0].Signature, _ = ed25519.PrivKey(testKey(0)).Sign(commit.VoteSignBytes("test", 0))
	return encodeCommit(commit)
}

// The founder knows that the council has grown, but has lost the last block that it decided alone.
func TestAFounderDoesNotDecideItsLastBlockTwice(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		c.start(0)
		c.decide(0, "alone")
		c.stop(0)
		c.early.Store(new(publicKeys()[:2]))
		c.start(0)
		l := c.members[0].ledger.Load()
		c.await("it has read its disk", func() bool { return l.Status().Loaded })
		next := l.Status().Height + 1
		if l.Show(loneCommit(l.Checkpoint(), next)); l.chain.Load().mayVote(next, 0, []byte("another block")) {
			t.Error("it would sign another block")
		}
	})
}

// A council of two shrinks to one, and then goes back. The last member is shown its lost block just before the roster that explains it.
func TestAShrunkenCouncilKeepsItsCheckpoint(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 2)
		c.every = 1000
		c.start(0, 1)
		c.agree(0, 1)
		c.stop(0, 1)
		old := c.copyDisk(0)
		c.start(0, 1)
		c.decide(0, "members 0 1")
		c.advance(0, 5)
		lost := c.members[0].ledger.Load().Checkpoint()
		if votes := len(decodeCommit(lost).Signatures); votes != 1 {
			t.Fatalf("the council still has %d members", votes)
		}
		c.stop(0, 1)

		c.setSnapshot(0, old)
		c.start(0)
		l := c.members[0].ledger.Load()
		c.await("it has read its disk", func() bool { return l.Status().Loaded })
		l.Show(lost)
		c.early.Store(new(publicKeys()[:1]))
		if l.chain.Load().mayVote(l.Status().Height+1, 0, []byte("another block")) {
			t.Error("it would vote from its old disk")
		}
	})
}
