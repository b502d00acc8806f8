package ledger

import (
	"slices"
	"testing"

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
