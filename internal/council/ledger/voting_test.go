package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A member votes on its first block and loses its disk. The only member that shows that vote is then out of reach.
func TestANewMemberWithAnEmptyDiskDoesNotSignTwice(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		losesItsFirstVote(t, newCouncil(t, 4), func(string) {})
	})
}

// The same after a restore, where its operator gives it the origin again.
func TestAMemberThatIsRestoredAgainDoesNotSignTwice(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c, era := newCouncil(t, 4), Era{Chain: "test"}
		for _, m := range c.members[:4] {
			var err error
			if era.Origin, err = AddOrigin(m.dir, nil); err != nil {
				t.Fatal(err)
			}
		}
		c.era.Store(&era)
		losesItsFirstVote(t, c, func(dir string) {
			if _, err := PutBackOrigin(dir, nil); err != nil {
				t.Fatal(err)
			}
		})
	})
}

func losesItsFirstVote(t *testing.T, c *council, rebuild func(dir string)) {
	const forgetful, mute, other, holder = 0, 1, 2, 3
	c.start(mute)
	c.await("it has begun", func() bool { return c.members[mute].node() != nil })
	c.mute(mute)
	c.start(forgetful, holder)
	c.await("it has voted", func() bool {
		e := c.members[forgetful].node()
		return e != nil && len(e.signer.record().Votes) > 0
	})
	c.stop(forgetful, mute, holder)
	c.setDisk(forgetful, "")
	rebuild(c.members[forgetful].dir)
	os.Remove(c.file(mute, logFile))

	c.start(forgetful, mute, other)
	c.abstains(forgetful)
	c.start(holder)
	c.agree(forgetful, other, holder)
	c.honest()
}

// The council decides some blocks before a new member has caught up, and then needs it.
func TestANewMemberThatComesLateVotes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		if err := NoteNewKey(c.members[4].dir, publicKey(4)); err != nil {
			t.Fatal(err)
		}
		c.decide(1, "members 1 5")
		c.advance(1, 3)
		c.agree(1, 2, 3)
		c.stop(0, 1)
		c.start(4)
		c.agree(2, 3, 4)

		c.stop(4) // and it is new only once
		os.Remove(c.file(4, signedFile))
		c.stop(2, 3) // so that neither remembers its last vote
		c.start(2, 3, 4)
		c.abstains(4)
		if c.members[4].node().unused(c.members[4].node().consensus.GetRoundState()) {
			t.Error("its key still counts as new")
		}
	})
}

// A member is down while the others restore the council and go on. It is then needed, and may vote unless its disk is a copy.
func TestAMemberThatMissedARestoreVotes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.await("its disk is stamped", func() bool { return genuine(c.file(3, stampFile)) })
		c.stop(c.all()...)
		backup, era := c.copyDisk(3), Era{Chain: "next"}
		var origin bytes.Buffer
		c.members[0].machine.Load().Save(&origin)
		for _, m := range c.members[:3] {
			var err error
			if era.Origin, err = AddOrigin(m.dir, origin.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		c.era.Store(&era)
		c.start(0, 1, 2)
		c.agree(0, 1, 2)
		c.stop(0)
		c.start(3)
		c.agree(1, 2, 3)

		for _, lose := range []func(){func() { os.RemoveAll(filepath.Join(c.members[3].dir, era.Chain)) }, func() { c.setDisk(3, backup) }} {
			c.stop(3)
			lose()
			c.start(3)
			c.await("it runs", func() bool { return c.members[3].node() != nil })
			if genuine(unusedPath(c.members[3].dir, publicKey(3))) {
				t.Error("it counts as new again")
			}
		}
	})
}

// The council needs two members that have lost their disks.
func TestACouncilSurvivesTwoLostDisksAfterAPrevote(t *testing.T) {
	t.Parallel()
	c := started(t, 4)
	b := c.stopBefore("prevoted")
	s := newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(1)}}, Era: Era{Chain: "test"}, dir: c.file(1, "")})
	expectSigned(t, s, b.vote(1, prevote).ToProto(), true)
	c.setDisk(2, "")
	c.setDisk(3, "")
	c.start(c.all()...)
	c.agree(c.all()...)
	c.honest()
}

// A hostile member sends the last part of an honest block in a message that consensus will drop. The
// proposer sends each part once, so those that the gate held must not be dropped with it.
func TestAHostilePartShutsOutNoHonestBlock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		const victim, proposer, hostile = 0, 1, 2
		for i, spoil := range []func(p2p.Envelope) p2p.Envelope{
			func(e p2p.Envelope) p2p.Envelope { e.ChannelID = consensus.StateChannel; return e },
			func(e p2p.Envelope) p2p.Envelope { e.Message.(*cmtcons.BlockPart).Round = -1; return e },
		} {
			c.awaitTurn(proposer, c.all())
			e, entry := c.members[victim].node(), bytes.Repeat([]byte{'a' + byte(i)}, 100_000)
			state := e.consensus.GetState()
			block, err := state.MakeBlock(state.LastBlockHeight+1, []types.Tx{entry}, e.blocks.LoadSeenCommit(state.LastBlockHeight), nil, publicKey(proposer).comet().Address())
			if err != nil {
				t.Fatal(err)
			}
			parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
			proposal := types.NewProposal(block.Height, 0, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
			proposal.Signature, _ = ed25519.PrivKey(testKey(proposer)).Sign(types.ProposalSignBytes(e.Chain, proposal.ToProto()))
			part := func(i int) *cmtcons.BlockPart {
				pb, _ := parts.GetPart(i).ToProto()
				return &cmtcons.BlockPart{Height: block.Height, Part: *pb}
			}
			from := func(member int, m proto.Message) p2p.Envelope {
				return p2p.Envelope{ChannelID: consensus.DataChannel, Src: e.comet.Switch().Peers().Get(p2p.PubKeyToID(publicKey(member).comet())), Message: m}
			}
			gate, _ := e.comet.Switch().Reactor("CONSENSUS")
			proposed := &cmtcons.Proposal{Proposal: *proposal.ToProto()}
			for _, m := range []p2p.Envelope{
				from(proposer, proposed), from(proposer, part(0)), from(hostile, proposed), spoil(from(hostile, part(1))), from(proposer, part(1)),
			} {
				gate.Receive(m)
			}
			c.await("consensus has the block", func() bool {
				now := e.consensus.GetRoundState()
				return now.ProposalBlock.HashesTo(block.Hash()) || now.Height > block.Height
			})
			c.agree(c.all()...)
		}
	})
}

// A member precommits a block, and its disk is put back from a snapshot that leaves no trace. The members
// that it then hears never got that vote, so it helps them to decide another. That is limit 90: it counts as faulty for one block.
func TestASnapshotOfOneMemberForksNothing(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		b := c.stopBefore("lost")
		snapshot := c.copyDisk(0)
		s := newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(0)}}, Era: Era{Chain: "test"}, dir: c.file(0, "")})
		expectSigned(t, s, b.vote(0, precommit).ToProto(), true)
		c.setDisk(0, snapshot)
		host.Stamp(c.file(0, "stamp")) // as a snapshot keeps it

		c.start(0, 1, 2)
		c.agree(0, 1, 2)
		c.start(3)
		c.agree(c.all()...)
		for _, m := range c.members[1:4] {
			if own, first := m.node().blocks.LoadSeenCommit(b.Height), c.members[0].node().blocks.LoadSeenCommit(b.Height); !own.BlockID.Equals(first.BlockID) {
				t.Errorf("two blocks were decided at height %d", b.Height)
			}
		}
	})
}
