package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
)

// The founder signs a rival to a block from when it was the whole council.
func TestBugAFounderStopsTheCouncilThatItOnceWas(t *testing.T) {
	t.Parallel()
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
}

// loneCommit has the founder sign a block of its own, as a council of one.
func loneCommit(like []byte, height int64) []byte {
	commit := decodeCommit(like)
	commit.Height, commit.BlockID.Hash, commit.Signatures = height, slices.Repeat([]byte{1}, 32), commit.Signatures[:1]
	commit.Signatures[0].ValidatorAddress = publicKey(0).comet().Address()
	commit.Signatures[0].Signature, _ = ed25519.PrivKey(testKey(0)).Sign(commit.VoteSignBytes("test", 0))
	return encodeCommit(commit)
}

// In a council of two, one signature makes a checkpoint count. The founder's own must neither stop it, nor hide a true loss.
func TestBugAFoundersOwnCheckpointsCountInACouncilOfTwo(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, 1)
	c.every = 1000
	c.start(0, 1)
	c.decide(0, "alone")
	l := c.members[0].ledger.Load()
	alone := l.Checkpoint()
	c.decide(0, "members 0 2")
	c.agree(0, 1)
	for height := range l.Status().Height + 4 {
		for _, m := range c.members[:2] {
			m.ledger.Load().Show(loneCommit(alone, height+1))
		}
	}
	c.advance(0, 4)
	c.agree(0, 1)

	c.stop(0, 1)
	old := c.copyDisk(0)
	c.start(0, 1)
	c.advance(0, 3)
	lost := c.members[0].ledger.Load().Checkpoint()
	c.stop(0, 1)
	c.setSnapshot(0, old)
	c.start(0)
	l = c.members[0].ledger.Load()
	c.await("it has read its disk", func() bool { return l.Status().Loaded })
	l.Show(loneCommit(alone, 1000))
	l.Show(lost)
	l.Show(loneCommit(alone, 1001))
	if lacking := l.chain.Load().lacking(); lacking == nil || lacking.Height != decodeCommit(lost).Height {
		t.Error("the founder's checkpoint has hidden one that the council has lost")
	}
}

// The founder knows that the council has grown, but has lost the last block that it decided alone.
func TestAFounderDoesNotDecideItsLastBlockTwice(t *testing.T) {
	t.Parallel()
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
}

// The founder goes back, and gets further alone than the council has. It meets the other member before its data is removed.
func TestBugAFoundersOwnVoteBindsItInACouncilOfTwo(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, 1)
	c.every = 1000
	c.start(0)
	c.decide(0, "alone")
	c.stop(0)
	old := c.copyDisk(0)
	c.start(0, 1)
	c.decide(0, "members 0 2")
	c.agree(0, 1)
	c.stop(0, 1)

	c.setSnapshot(0, old)
	c.start(0)
	c.advance(0, 30)
	c.saved.Clear()
	c.members[0].outgrown.Store(true)
	c.early.Store(new(publicKeys()[:2]))
	c.start(1)
	c.await("the other member runs", func() bool { return c.members[1].ledger.Load().Ready() })
	time.Sleep(3 * time.Second)
	c.stop(0)
	c.setDisk(0, "")
	c.members[0].outgrown.Store(false)
	c.start(0)
	c.agree(0, 1)
}
