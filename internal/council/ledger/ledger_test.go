package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func started(t *testing.T, size int) *council {
	c := newCouncil(t, size)
	c.start(c.all()...)
	c.agree(c.all()...)
	return c
}

func TestAlone(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		c.advance(0, 70)
		c.stop(0)
		c.start(0)
		c.agree(0)
	})
}

func TestQuietWhenIdle(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.await("no block is decided for a second", func() bool {
			before := c.members[0].ledger.Load().Status().Height
			time.Sleep(time.Second)
			return c.members[0].ledger.Load().Status().Height == before
		})
	})
}

func TestEntryThatReachedOneMember(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		for i, m := range c.members[:4] {
			entry := fmt.Sprint("only at ", i)
			m.node().pool.add("", 0, []byte(entry))
			c.await(entry+" is decided", func() bool { return m.machine.Load().holds(entry) })
		}
	})
}

func TestDiskIsBounded(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		c.advance(0, 5*c.every)
		n := c.members[0].node()
		c.await("old blocks and snapshots are gone", func() bool {
			files, _ := filepath.Glob(filepath.Join(c.members[0].dir, "test", "snapshot-*"))
			return n.blocks.Size() <= 2*int64(c.every)+2 && len(files) == keptSnapshots
		})
	})
}

func TestRestartAllUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		stop := c.load()
		for range 3 {
			c.advance(0, 9)
			c.stop(c.all()...)
			c.start(c.all()...)
		}
		stop()
		c.agree(c.all()...)
		c.honest()
	})
}

func TestOldAndEmptyDisks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, tc := range []struct {
		name   string
		blocks int
		empty  bool
	}{{"a little old", 8, false}, {"older than any block kept", 70, false}, {"empty", 30, true}} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := started(t, 4)
				stop := c.load()
				c.stop(3)
				disk := c.copyDisk(3)
				c.start(3)
				c.advance(3, tc.blocks)
				c.stop(3)
				if tc.empty {
					disk = ""
				}
				c.setDisk(3, disk)
				saved := c.members[3].machine.Load().entries()
				c.start(3)
				c.await("it answers", c.members[3].ledger.Load().Ready)
				if !c.members[3].machine.Load().holds(saved[len(saved)/2]) {
					t.Error("it answered before it had caught up")
				}
				// The others can now go on only if it votes.
				c.stop(0)
				c.advance(3, 3)
				stop()
				c.agree(1, 2, 3)
				c.honest()
			})
		})
	}
}

// abstains checks that a member which has lost its disk neither signs nor answers, though it runs.
func (c *council) abstains(i int) {
	c.t.Helper()
	m := c.members[i]
	c.await("it runs", func() bool { return m.node() != nil })
	if within(2*statusLife, func() bool {
		e := m.node()
		return m.ledger.Load().Ready() || e != nil && e.phase() >= CatchingUp && !e.signer.record().Forgot
	}) {
		c.t.Fatal("it takes part, though a member that it cannot hear may hold its vote")
	}
}

// A member votes in a height that cannot be decided, and loses its disk. It is needed
// at that same height, but only the last member can say that it did not vote again.
func TestForgottenVotes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.members[0].cut.Store(true)
		c.members[1].cut.Store(true)
		c.members[3].node().pool.add("", 0, []byte("only here"))
		c.await("its vote is seen", func() bool {
			var s status
			c.members[2].node().describe(&s, publicKey(3))
			return s.YourVotes[0] != nil
		})
		c.stop(3)
		c.setDisk(3, "")
		c.start(3)
		c.members[1].cut.Store(false)
		c.abstains(3)
		c.members[0].cut.Store(false)
		c.agree(c.all()...)
		c.stop(0)
		c.agree(1, 2, 3)
		c.honest()
	})
}

// mute stops a running member from voting on the next block, as if it had signed in a much later round.
func (c *council) mute(i int) {
	e := c.members[i].node()
	if err := e.signer.resumeAfter(step{e.height.Load() + 1, 1 << 20, proposing}, nil); err != nil {
		c.t.Fatal(err)
	}
}

// count avoids VoteSet.List, which takes no lock.
func count(votes *types.VoteSet) int { return strings.Count(votes.BitArray().String(), "x") }

// rest waits until no block is being decided.
func (c *council) rest() {
	c.await("all are at one height", func() bool {
		return !slices.ContainsFunc(c.members[:4], func(m *member) bool {
			rs := m.node().consensus.GetRoundState()
			return rs.Step != cstypes.RoundStepNewRound || rs.Height != c.members[0].node().height.Load()+1
		})
	})
}

// undecided has two members prevote while the other two are cut off, and returns the
// members in that order. The next proposer is the first of them, or else the last.
func (c *council) undecided(withProposer bool) []int {
	c.rest()
	proposer := c.members[0].node().consensus.GetState().Validators.GetProposer().PubKey.Bytes()
	first := slices.Index(publicKeys(), Key(proposer))
	if !withProposer {
		first = (first + 1) % 4
	}
	order := []int{first, (first + 1) % 4, (first + 2) % 4, (first + 3) % 4}
	c.members[order[2]].cut.Store(true)
	c.members[order[3]].cut.Store(true)
	for _, i := range order[:2] {
		c.members[i].node().pool.add("", 0, []byte("undecided"))
	}
	c.await("both have voted", func() bool {
		votes := c.members[order[1]].node().consensus.GetRoundState().Votes.Prevotes(0)
		return count(votes) == 2
	})
	return order
}

// A member loses its disk, and is needed in the same round. The other two have gone
// on to precommit, so its old vote comes back to it along with theirs.
func TestForgottenVoteComesBack(t *testing.T) {
	t.Parallel()
	for name, withProposer := range map[string]bool{"for its own block": true, "for nothing": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := started(t, 4)
				order := c.undecided(withProposer)
				c.stop(order[0])
				c.setDisk(order[0], "")
				c.members[order[2]].cut.Store(false)
				c.await("the others precommit", func() bool {
					return count(c.members[order[1]].node().consensus.GetRoundState().Votes.Precommits(0)) == 2
				})
				// The last answers polls, but has no vote to give.
				c.mute(order[3])
				c.start(order[0])
				c.abstains(order[0])
				c.members[order[3]].cut.Store(false)
				c.agree(order[:3]...)
				c.honest()
			})
		})
	}
}

// All crash just after saving a block, so their logs lack its end, and then crash
// again in the middle of the next.
func TestTwoCrashes(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.stop(c.all()...)
		for _, m := range c.members[:4] {
			os.Truncate(filepath.Join(m.dir, "test", "wal"), 0)
		}
		c.start(c.all()...)
		for _, m := range c.members[:4] {
			c.await("it links", func() bool { return m.ledger.Load().Ready() && m.node().comet.Switch().Peers().Size() == 3 })
		}
		order := c.undecided(true)
		c.stop(c.all()...)
		c.members[order[2]].cut.Store(false)
		c.start(order[:3]...)
		c.agree(order[:3]...)
		c.honest()
	})
}

// One member's word is not enough for a snapshot, but two members' is.
func TestMostLoseTheirDisks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		stop := c.load()
		c.advance(0, 30)
		c.stop(c.all()...)
		stop()
		c.setDisk(0, "")
		c.setDisk(1, "")
		c.start(0, 1, 2)
		time.Sleep(2 * statusLife)
		for i := range 3 {
			if c.members[i].ledger.Load().Ready() {
				t.Fatal("one member's disk was believed")
			}
		}
		c.start(3)
		c.agree(c.all()...)
	})
}

// The three are a quorum, but must neither begin again nor take one member's word.
// Its disk still has everything, for the operators to restore.
func TestAllButOneLoseTheirDisks(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 30)
		c.agree(c.all()...)
		want := c.members[3].machine.Load().entries()
		c.stop(c.all()...)
		for i := range 3 {
			c.setDisk(i, "")
		}
		for _, up := range [][]int{{0, 1, 2}, {3}} {
			c.start(up...)
			time.Sleep(2 * statusLife)
			for i := range 3 {
				if c.members[i].node() != nil {
					t.Fatal("a blank member has a history")
				}
			}
		}
		c.stop(3)
		kept := &list{size: 4}
		if _, err := Export(c.members[3].dir, "test", kept); err != nil || !slices.Equal(kept.entries(), want) {
			t.Errorf("the last disk gave %d entries of %d: %v", len(kept.entries()), len(want), err)
		}
	})
}

func TestAllLoseTheirDisks(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 3)
		c.agree(c.all()...)
		c.stop(c.all()...)
		for i := range 4 {
			c.setDisk(i, "")
		}
		c.start(c.all()...)
		time.Sleep(2 * statusLife)
		for i := range 4 {
			if c.members[i].node() != nil {
				t.Fatal("blank members began a second history")
			}
		}
	})
}

func TestDamagedSnapshots(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 45)
		c.stop(3)
		files, _ := filepath.Glob(filepath.Join(c.members[3].dir, "test", "snapshot-*"))
		for _, name := range files {
			os.Truncate(name, 100)
		}
		c.start(3)
		c.agree(c.all()...)
	})
}

func TestPartition(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		stop := c.load()
		c.members[0].cut.Store(true)
		c.await("the member cut off stops answering", func() bool { return !c.members[0].ledger.Load().Ready() })
		c.advance(1, 50)
		c.members[1].cut.Store(true)
		c.await("nobody answers", func() bool { return !c.members[2].ledger.Load().Ready() })
		c.members[0].cut.Store(false)
		c.advance(0, 5)
		c.members[1].cut.Store(false)
		stop()
		c.agree(c.all()...)
		c.honest()
	})
}

// Faults overlap, so the council often stalls, but only member 3 ever loses data.
func TestRandomFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.stop(3)
		disks := []string{"", c.copyDisk(3)}
		c.start(3)
		stop := c.load()
		for range 16 {
			i, fault := rand.N(4), rand.N(4)
			t.Logf("member %d, fault %d", i, fault)
			switch fault {
			case 0:
				c.members[i].cut.Store(!c.members[i].cut.Load())
			case 1:
				c.stop(i)
				c.start(i)
			case 2:
				c.stop(c.all()...)
				c.start(c.all()...)
			case 3:
				c.stop(3)
				disks = append(disks, c.copyDisk(3))
				c.setDisk(3, disks[rand.N(len(disks))])
				c.start(3)
			}
			time.Sleep(rand.N(1500 * time.Millisecond))
		}
		for _, m := range c.members {
			m.cut.Store(false)
		}
		stop()
		c.agree(c.all()...)
	})
}

// A round trip takes longer than a brisk poll, or CometBFT's own handshake, may.
func TestFarApart(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int{4, 7} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := newCouncil(t, size)
				c.delay = 1600 * time.Millisecond
				c.start(c.all()...)
				c.await("it has begun", func() bool { return c.members[0].ledger.Load().Status().Height > 0 })
				c.agree(c.all()...)
				c.honest()
			})
		})
	}
}

func TestReplaceMember(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 25)
		c.start(4)
		c.decide(1, "members 1 5")
		c.agree(1, 2, 3, 4)
		c.stop(0, 1)
		c.agree(2, 3, 4)
	})
}

func TestGrowFromOne(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		c.start(1)
		c.decide(0, "members 0 2")
		c.advance(1, 5)
		c.agree(0, 1)
	})
}

func TestLyingProposer(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.members[3].lax = true
		c.start(c.all()...)
		c.agree(c.all()...)
		for i := range 12 {
			c.members[3].ledger.Load().Submit(fmt.Append(nil, "bad ", i))
			c.advance(0, 1)
		}
		c.agree(0, 1, 2)
		if slices.ContainsFunc(c.members[0].machine.Load().entries(), func(s string) bool { return strings.HasPrefix(s, "bad") }) {
			t.Error("an invalid entry was decided")
		}
	})
}

// Twins share a key and talk to different members, so they sign different things.
func TestMemberThatSignsTwice(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		order := slices.SortedFunc(slices.Values(c.all()), func(a, b int) int {
			return bytes.Compare(publicKeys()[a][:], publicKeys()[b][:])
		})
		honest, liar := order[:3], order[3] // the greatest key is dialled by all
		const twin = 7
		c.start(c.all()...)
		c.agree(c.all()...)
		c.stop(c.all()...)
		c.members[twin].key = liar
		c.setDisk(twin, c.members[liar].dir)
		c.members[honest[0]].route = func(to int) int {
			if to == liar {
				return twin
			}
			return to
		}
		c.start(append(c.all(), twin)...)
		c.await("the twin runs", c.members[twin].ledger.Load().Ready)
		for i := 0; i < 30 || c.twice.Load() == 0 && i < 300; i++ {
			if n := c.members[twin].node(); n != nil {
				n.pool.add("", 0, fmt.Append(nil, "twin ", i))
			}
			c.advance(honest[i%3], 1)
		}
		c.agree(honest...)
		t.Logf("%d conflicting votes seen", c.twice.Load())
	})
}

func FuzzStatus(f *testing.F) {
	f.Add([]byte(`{"Tip":"CAM=","YourVotes":["CAE=",null]}`))
	f.Add([]byte{8, 3})
	l := &Ledger{cfg: Config{Key: testKey(0), Peers: func() []Peer { return []Peer{{Key: publicKey(0)}} }}}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := &chain{Ledger: l, dir: t.TempDir()}
		var s status
		json.Unmarshal(data, &s)
		c.noteCheckpoint(decodeCheckpoint(s.Tip))
		if c.noteCheckpoint(decodeCheckpoint(data)); c.lacking() != nil {
			t.Error("a checkpoint was taken without a signature")
		}
		s.YourVotes[1] = data
		signer := newSigner(c)
		if signer.learnOwnVotes(map[Key]*status{{}: &s}); signer.record().Height != 0 {
			t.Error("a vote was taken without a signature")
		}
	})
}
