package ledger

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func fourAndSeven(t *testing.T, test func(*testing.T, *council)) {
	for _, size := range []int{4, 7} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) { test(t, started(t, size)) })
		})
	}
}

func (c *council) file(i int, name string) string {
	return filepath.Join(c.members[i].dir, "test", name)
}

// A nextBlock is a block that a stopped council could decide next.
type nextBlock struct {
	*types.Block
	id         types.BlockID
	parts      *types.PartSet
	validators *types.ValidatorSet
}

// stopBefore stops an idle council, and makes its next block.
func (c *council) stopBefore(entry string) nextBlock {
	c.awaitTurn(0, c.all())
	e := c.members[0].node()
	state := e.consensus.GetState()
	block, err := state.MakeBlock(state.LastBlockHeight+1, []types.Tx{types.Tx(entry)}, e.blocks.LoadSeenCommit(state.LastBlockHeight), nil, publicKey(0).comet().Address())
	if err != nil {
		c.t.Fatal(err)
	}
	c.stop(c.all()...)
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	return nextBlock{block, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts, state.Validators}
}

func (b nextBlock) vote(member int, kind cmtproto.SignedMsgType) *types.Vote {
	address := publicKey(member).comet().Address()
	index, _ := b.validators.GetByAddress(address)
	v := &types.Vote{Type: kind, Height: b.Height, BlockID: b.id, Timestamp: time.Unix(b.Height, 0).UTC(), ValidatorAddress: address, ValidatorIndex: index}
	v.Signature, _ = ed25519.PrivKey(testKey(member)).Sign(types.VoteSignBytes("test", v.ToProto()))
	return v
}

// The log is one that an earlier version kept: a block in another form, and then a quorum's votes for the first.
func TestALogThatPanicsIsDropped(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fourAndSeven(t, func(t *testing.T, c *council) {
		b := c.stopBefore("junk")
		pb, _ := b.ToProto()
		other := types.NewPartSetFromData(withAnotherRound(pb), types.BlockPartSizeBytes)
		proposal := types.NewProposal(b.Height, 0, -1, types.BlockID{Hash: b.id.Hash, PartSetHeader: other.Header()})
		proposal.Signature, _ = ed25519.PrivKey(testKey(0)).Sign(types.ProposalSignBytes("test", proposal.ToProto()))
		part, _ := other.GetPart(0).ToProto()
		messages := []p2p.Wrapper{&cmtcons.Proposal{Proposal: *proposal.ToProto()}, &cmtcons.BlockPart{Height: b.Height, Part: *part}}
		victim := c.size - 1
		for i := range victim {
			messages = append(messages, &cmtcons.Vote{Vote: b.vote(i, prevote).ToProto()})
		}
		var log bytes.Buffer
		write := consensus.NewWALEncoder(&log).Encode
		write(&consensus.TimedWALMessage{Msg: consensus.EndHeightMessage{Height: b.Height - 1}})
		for _, m := range messages {
			entry, err := consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: &cmtcons.MsgInfo{Msg: *m.Wrap().(*cmtcons.Message), PeerID: "hostile"}}})
			if err != nil {
				t.Fatal(err)
			}
			write(&consensus.TimedWALMessage{Msg: entry})
		}
		os.WriteFile(c.file(victim, logFile), log.Bytes(), 0o600)

		needed := c.all()[(c.size-1)/3:]
		c.start(needed...)
		c.agree(needed...)
		c.honest()
	})
}

// Some have precommitted a block that nobody has saved. All lose their logs, and as many as may stay down.
func TestALockOutlivesEveryLog(t *testing.T) {
	tier.Slow(t)
	for _, tc := range [][2]int{{1, 1}, {4, 1}, {4, 3}, {7, 3}} {
		size, locked := tc[0], tc[1]
		t.Run(fmt.Sprint(locked, " of ", size), func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := started(t, size)
				b := c.stopBefore("locked")
				for i := range size {
					s := newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(i)}}, Era: Era{Chain: "test"}, dir: c.file(i, "")})
					s.state.LockedBlockParts, s.state.Votes = b.parts, cstypes.NewHeightVoteSet("test", b.Height, b.validators)
					for voter := range size {
						s.state.Votes.AddVote(b.vote(voter, prevote), "", false)
					}
					expectSigned(t, s, b.vote(i, prevote).ToProto(), true)
					if i < locked {
						expectSigned(t, s, b.vote(i, precommit).ToProto(), true)
					}
					os.Remove(c.file(i, logFile))
				}
				up := c.all()[:size-(size-1)/3]
				c.start(up...)
				c.agree(up...)
				if !c.members[0].machine.Load().holds("locked") {
					t.Error("the locked block was not decided")
				}
				c.honest()
			})
		})
	}
}

// So many lose their disks that the rest are no quorum. They had precommitted a block with one other member,
// so somebody may hold the votes that decide it, though nobody offers them.
func TestMembersThatHaveForgottenKeepTheOthersLock(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fourAndSeven(t, func(t *testing.T, c *council) {
		b := c.stopBefore("locked")
		votes, quorum := cstypes.NewHeightVoteSet("test", b.Height, b.validators), 2*c.size/3+1
		for i := quorum - 1; i >= 0; i-- {
			s := newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(i)}}, Era: Era{Chain: "test"}, dir: c.file(i, "")})
			s.state.LockedBlockParts, s.state.Votes = b.parts, votes
			votes.AddVote(b.vote(i, prevote), "", false)
			expectSigned(t, s, b.vote(i, prevote).ToProto(), true)
			if i == 0 {
				expectSigned(t, s, b.vote(i, precommit).ToProto(), true)
			} else if i <= witnesses(c.size) {
				c.setDisk(i, "")
			}
		}
		c.start(c.all()...)
		c.agree(c.all()...)
		if !c.members[0].machine.Load().holds("locked") {
			t.Error("another block was decided")
		}
		c.honest()
	})
}

func TestLogsAreLostUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fourAndSeven(t, func(t *testing.T, c *council) {
		stop := c.load()
		for range 3 {
			c.advance(0, 3)
			c.stop(c.all()...)
			for i := range c.size {
				os.Remove(c.file(i, logFile))
			}
			c.start(c.all()...)
		}
		stop()
		c.agree(c.all()...)
		c.honest()
	})
}

// It waits for a quorum of the others, however long, and takes no part in the blocks on which it may have voted.
func TestAMemberThatHasForgottenSitsOut(t *testing.T) {
	tier.Slow(t)
	for _, disk := range []string{"empty", "a copy", "a snapshot"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := started(t, 7)
				c.stop(5, 6)
				old := c.copyDisk(6)
				c.start(6)
				c.agree(6)
				c.stop(4) // so that these blocks have its votes
				c.advance(6, 3)
				c.stop(6)
				last := c.members[6].machine.Load().entries()
				switch c.setDisk(6, old); disk {
				case "empty":
					c.setDisk(6, "")
				case "a snapshot": // which only its votes betray
					host.Stamp(c.file(6, "stamp"))
				}
				before := c.members[0].node().height.Load()
				c.start(6)
				c.abstains(6)
				c.start(4)
				c.await("it answers", c.members[6].ledger.Load().Ready)
				if first := c.members[6].node().signer.record().Height; first <= before+2 || !c.members[6].machine.Load().holds(last[len(last)-1]) {
					t.Errorf("it lost its disk at height %d, and votes from %d", before, first)
				}
				c.stop(0)
				c.agree(1, 2, 3, 4, 6)
				c.honest()
			})
		})
	}
}

// damage changes every file of a member's database that matches a pattern.
func (c *council) damage(i int, pattern string, change func([]byte) []byte) {
	files, _ := filepath.Glob(filepath.Join(c.file(i, databaseDir), pattern))
	if len(files) == 0 {
		c.t.Fatal("there is no ", pattern)
	}
	for _, name := range files {
		data, _ := os.ReadFile(name)
		os.WriteFile(name, change(data), 0o600)
	}
}

func zeroed(data []byte) []byte { return make([]byte, len(data)) }

func flipped(data []byte) []byte {
	if len(data) > 0 {
		data[len(data)/3] ^= 1
	}
	return data
}

func TestADamagedDatabaseIsFetchedAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fourAndSeven(t, func(t *testing.T, c *council) {
		for _, pattern := range []string{"CURRENT*", "MANIFEST-*", "*.ldb", "*.log"} {
			c.advance(0, 2)
			c.stop(0)
			c.start(0) // which turns the database's own log into a table
			c.agree(0)
			c.stop(0)
			c.damage(0, pattern, flipped)
			c.start(0)
			c.agree(c.all()...)
		}
		c.honest()
	})
}

func TestACouncilOfOneRepairsItsDatabase(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		for _, pattern := range []string{"CURRENT*", "MANIFEST-*"} {
			c.advance(0, 3)
			c.stop(0)
			c.damage(0, pattern, zeroed)
			c.start(0)
			c.agree(0)
		}
	})
}

// LevelDB drops the damaged part of its own log without a word.
func TestACouncilOfOneNeverGoesBackInSilence(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		c.advance(0, 5)
		c.stop(0)
		c.damage(0, "*.log", zeroed)
		c.start(0)
		c.await("it says that it has gone back", func() bool {
			s := c.members[0].ledger.Load().Status()
			if s.Phase == Serving {
				t.Fatal("it answers")
			}
			return s.Phase == WentBack
		})
	})
}

func TestOnlyOneFormPasses(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.rest()
		e := c.members[0].node()
		state := e.consensus.GetState()
		first := state
		first.LastBlockHeight, first.LastBlockID = 0, types.BlockID{}
		for _, state := range []struct {
			sm.State
			last *types.Commit
		}{{state, e.blocks.LoadSeenCommit(state.LastBlockHeight)}, {first, new(types.Commit)}} {
			block, err := state.MakeBlock(state.LastBlockHeight+1, []types.Tx{bytes.Repeat([]byte("large"), 40_000)}, state.last, nil, publicKey(0).comet().Address())
			if err != nil {
				t.Fatal(err)
			}
			for name, form := range map[string]func(*cmtproto.Block) []byte{
				"plain": encode, "unknown field": withAnUnknownField, "another round": withAnotherRound,
				"another height": func(b *cmtproto.Block) []byte { b.LastCommit.Height++; return encode(b) },
				"another block":  func(b *cmtproto.Block) []byte { b.LastCommit.BlockID.Hash = blockID('a').Hash; return encode(b) },
				"other parts":    func(b *cmtproto.Block) []byte { b.LastCommit.BlockID.PartSetHeader.Total++; return encode(b) },
				"a field twice":  func(b *cmtproto.Block) []byte { return slices.Concat([]byte{2<<3 | 2, 0}, encode(b)) },
			} {
				pb, _ := block.ToProto()
				if _, err := checkForm(types.NewPartSetFromData(form(pb), types.BlockPartSizeBytes), state.State); (err == nil) != (name == "plain") {
					t.Errorf("block %d, %s: %v", block.Height, name, err)
				}
			}
		}
	})
}
