package ledger

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// within reports whether done comes true in time.
func within(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// inChild runs the test again in a process of its own, unless this is that process. An engine that fails
// to start leaves goroutines behind, and they panic once the test's folders have been removed.
func inChild(t *testing.T) (ran bool) {
	const mark = "LEDGER_TEST_IN_CHILD"
	if os.Getenv(mark) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), mark+"=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return true
}

// awaitTurn decides blocks until the members that are up are idle and linked, and it is that member's turn to propose.
func (c *council) awaitTurn(proposer int, up []int) {
	height := c.members[proposer].node().height.Load
	idle := func() bool {
		return !slices.ContainsFunc(up, func(i int) bool {
			e := c.members[i].node()
			rs := e.consensus.GetRoundState()
			return rs.Step != cstypes.RoundStepNewRound || rs.Height != height()+1 || e.comet.Switch().Peers().Size() < len(up)-1
		})
	}
	for {
		c.await("the council is idle", idle)
		before := height()
		if next := c.members[proposer].node().consensus.GetRoundState().Validators.GetProposer(); Key(next.PubKey.Bytes()) == publicKey(proposer) {
			if time.Sleep(2 * pollInterval); idle() && height() == before {
				return
			}
			continue
		}
		c.await("a block is decided", func() bool {
			return c.members[proposer].ledger.Load().Submit([]byte("junk")) == nil && within(3*time.Second, func() bool { return height() > before })
		})
	}
}

// proposeTwice has a hostile member propose one valid block. The victims get it in
// another form. It sends only what a member can send over its own links.
func (c *council) proposeTwice(hostile int, victims []int, entry string, otherForm func(*cmtproto.Block) []byte) {
	e, key := c.members[hostile].node(), ed25519.PrivKey(testKey(hostile))
	state := e.consensus.GetState()
	height := state.LastBlockHeight + 1
	block, err := state.MakeBlock(height, []types.Tx{types.Tx(entry)}, e.blocks.LoadSeenCommit(height-1), nil, key.PubKey().Address())
	if err != nil {
		c.t.Fatal(err)
	}
	blockPB, _ := block.ToProto()
	encoded, other := encode(blockPB), otherForm(blockPB)
	propose := func(data []byte) (*types.Proposal, *types.PartSet) {
		parts := types.NewPartSetFromData(data, types.BlockPartSizeBytes)
		proposal := types.NewProposal(height, 0, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
		proposal.Signature, _ = key.Sign(types.ProposalSignBytes(e.Chain, proposal.ToProto()))
		return proposal, parts
	}

	plain, plainParts := propose(encoded)
	for i := range c.size {
		proposal, parts := plain, plainParts
		if slices.Contains(victims, i) {
			proposal, parts = propose(other)
		}
		if peer := e.comet.Switch().Peers().Get(p2p.PubKeyToID(publicKey(i).comet())); peer != nil {
			part, _ := parts.GetPart(0).ToProto()
			peer.Send(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *proposal.ToProto()}})
			peer.Send(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: height, Part: *part}})
		}
	}
	// From here on it follows the protocol. Its vote is a little late, so that no stray copy of the block comes with it.
	_ = e.consensus.SetProposal(plain, "")
	time.Sleep(c.delay + 40*time.Millisecond)
	_ = e.consensus.AddProposalBlockPart(height, 0, plainParts.GetPart(0), "")
}

func encode(block *cmtproto.Block) []byte {
	data, _ := block.Marshal()
	return data
}

// withAnotherRound changes a field that the block's hash does not cover. The encoding is canonical, and the block invalid.
func withAnotherRound(block *cmtproto.Block) []byte {
	block.LastCommit.Round++
	return encode(block)
}

// withAnUnknownField appends protobuf field 15, which decoders skip. The block stays valid.
func withAnUnknownField(block *cmtproto.Block) []byte { return append(encode(block), 15<<3, 1) }

// One hostile proposer sends a valid block in two forms, which have one hash. A member that got the
// second panics when the others vote for the first, and again whenever it replays its write-ahead log.
// So it never comes back, and the hostile member then halts the council by falling silent.
func TestOneProposerCannotStopMembers(t *testing.T) {
	tier.Slow(t)
	for _, tc := range []struct {
		name      string
		size      int
		victims   []int
		otherForm func(*cmtproto.Block) []byte
	}{
		{"control: one form", 4, []int{2}, encode},
		{"one of four sends an unknown field", 4, []int{2}, withAnUnknownField},
		{"one of seven sends another round", 7, []int{2, 3}, withAnotherRound},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if inChild(t) {
				return
			}
			fakeclock.Run(t, func(t *testing.T) {
				const hostile = 1
				c := newCouncil(t, tc.size)
				c.delay = 50 * time.Millisecond // members are in different places
				c.start(c.all()...)
				c.agree(c.all()...)
				running := func(i int) bool { return c.members[i].ledger.Load().Ready() }
				for try := 0; try < 5 && slices.ContainsFunc(tc.victims, running); try++ { // gossip may spoil a try
					c.awaitTurn(hostile, slices.DeleteFunc(c.all(), func(i int) bool { return slices.Contains(tc.victims, i) && !running(i) }))
					c.proposeTwice(hostile, tc.victims, "junk, but valid", tc.otherForm)
					time.Sleep(1500 * time.Millisecond)
				}

				c.stop(hostile) // from here on nobody is hostile, and only one member is down
				c.stop(tc.victims...)
				c.start(tc.victims...) // as their operators would
				decided := within(12*time.Second, func() bool {
					c.members[0].ledger.Load().Submit([]byte("afterwards"))
					return c.members[0].machine.Load().holds("afterwards")
				})
				if !decided {
					for _, i := range tc.victims {
						t.Logf("member %d is ready: %v", i, running(i))
					}
					t.Errorf("%d honest members of %d are running, and have decided nothing for 12 s", tc.size-1, tc.size)
				}
			})
		})
	}
}
