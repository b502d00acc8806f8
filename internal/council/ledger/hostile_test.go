package ledger

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		addr := *c.members[0].addr.Load()
		for range 9 * MaxMembers {
			idle, err := c.loopback.Dial(t.Context(), addr)
			if err != nil {
				t.Fatal(err)
			}
			defer idle.Close()
		}
		for key, member := range map[int]bool{1: true, 6: false} {
			l, _ := New(Config{
				Key: testKey(key), Host: c.loopback, Era: func() Era { return Era{} },
				Peers: func() []Peer { return []Peer{{publicKey(0), addr}} },
			})
			defer l.client.CloseIdleConnections()
			for _, path := range []string{"/status", "/blocks/1", "/" + snapshots(c.members[0].node().dir)[0].name()} {
				var got []byte
				l.get(t.Context(), publicKey(0), path, 1<<20, time.Minute, func(r io.Reader) (err error) {
					got, err = io.ReadAll(r)
					return err
				})
				if (len(got) > 100) != member {
					t.Errorf("member: %v; it got %d bytes of %s", member, len(got), path)
				}
			}
			if conn, err := l.dial(context.Background(), l.cfg.Peers()[0], protocolLink); err == nil {
				if _, err := conn.Read(make([]byte, 1)); (err == nil) != member {
					t.Errorf("member: %v; its link gave %v", member, err)
				}
				conn.Close()
			}
		}
		if raw, err := c.loopback.Dial(t.Context(), addr); err == nil {
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
			defer conn.Close()
			fmt.Fprint(conn, "GET /status HTTP/1.0\r\n\r\n")
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				t.Error("a stranger without a key was answered")
			}
		}
		c.agree(c.all()...)
	})
}

// A liar offers a newer snapshot of its own, twice over, and damages the agreed one.
func TestFalseSnapshots(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 30)
		c.agree(c.all()...)
		c.stop(3)
		c.setDisk(3, "")
		dir := c.members[2].node().dir
		kept := snapshots(dir)
		agreed := filepath.Join(dir, kept[1].name())
		data, _ := os.ReadFile(agreed)
		data = bytes.Replace(data, []byte("entry"), []byte("false"), 1)
		os.WriteFile(agreed, data, 0o600)
		f, _ := os.Open(agreed)
		defer f.Close()
		forged, _ := measure(f, kept[1].Height+5)
		os.Remove(filepath.Join(dir, kept[0].name()))
		os.WriteFile(filepath.Join(dir, forged.name()), data, 0o600)

		blank := &chain{Ledger: c.members[0].ledger.Load(), Era: Era{Chain: "test"}, dir: t.TempDir()}
		time.Sleep(2 * pollInterval)
		for range 8 {
			blank.fetchSnapshot(t.Context(), -1)
			for _, s := range snapshots(blank.dir) {
				if got, _ := os.ReadFile(filepath.Join(blank.dir, s.name())); bytes.Equal(got, data) {
					t.Fatal("a false snapshot was taken")
				}
			}
		}
		c.start(3)
		c.agree(3, 0, 1)
	})
}

func TestOneMemberCannotFillThePool(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.stop(2, 3) // so that nothing leaves the pool
		pool := c.members[0].node().pool
		var err error
		for i := 0; err == nil; i++ {
			_, err = pool.add("flooder", 0, fmt.Appendf(nil, "%01000d", i))
		}
		if size := pool.mempool.SizeBytes(); !errors.Is(err, ErrFull) || size > quotaBytes {
			t.Fatalf("the flood ended with %v, at %d bytes", err, size)
		}
		if added, err := pool.add("another", 0, []byte("honest")); !added {
			t.Fatal(err)
		}
	})
}

func TestOneSourceCannotFillItsMembersShare(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.stop(2, 3) // so that nothing leaves the pool
		pool := c.members[0].node().pool
		var err error
		for i := 0; err == nil; i++ {
			err = pool.submit(sourceMark+"flooder", 0, fmt.Appendf(nil, "%01000d", i))
		}
		if size := pool.mempool.SizeBytes(); !errors.Is(err, ErrFull) || size > sourceBytes {
			t.Fatalf("the flood ended with %v, at %d bytes", err, size)
		}
		if err := errors.Join(pool.submit("", 0, []byte("own")), pool.submit(sourceMark+"another", 0, []byte("honest"))); err != nil {
			t.Error(err)
		}
	})
}

// Hostile members date their votes in the past, and are among a bare quorum.
func TestBlockTimeIsHonest(t *testing.T) {
	for size := 4; size <= 10; size++ {
		var members []*types.Validator
		commit := new(types.Commit)
		for i := range size - witnesses(size) + 1 {
			members = append(members, types.NewValidator(publicKey(i).comet(), votingPower))
			when := time.Unix(100, 0)
			if i < (size-1)/3 {
				when = time.Unix(1, 0)
			}
			commit.Signatures = append(commit.Signatures, types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: members[i].Address, Timestamp: when})
		}
		if got, err := sm.MedianTime(commit, types.NewValidatorSet(members)); got.Unix() != 100 {
			t.Errorf("%d members: the block's time is %d, %v", size, got.Unix(), err)
		}
	}
}

// resign returns a checkpoint for a block that was never made, signed by some members.
func resign(checkpoint []byte, height int64, signers ...int) []byte {
	commit := decodeCommit(checkpoint)
	commit.Height, commit.BlockID.Hash = height, bytes.Repeat([]byte{7}, 32)
	members := slices.SortedFunc(slices.Values([]int{0, 1, 2, 3}), func(a, b int) int {
		return bytes.Compare(publicKey(a).comet().Address(), publicKey(b).comet().Address())
	})
	for i, member := range members {
		commit.Signatures[i] = types.NewCommitSigAbsent()
		if slices.Contains(signers, member) {
			commit.Signatures[i] = types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: publicKey(member).comet().Address(), Timestamp: time.Unix(1, 0)}
			commit.Signatures[i].Signature, _ = testKey(member).Sign(nil, commit.VoteSignBytes("test", int32(i)), new(ed25519.Options))
		}
	}
	return encodeCommit(commit)
}

func TestCheckpointsThatProveNothing(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 3)
		l := c.members[0].ledger.Load()
		real, height := l.Checkpoint(), l.Status().Height
		for _, checkpoint := range [][]byte{nil, real, real[1:], resign(real, height+100, 3), resign(real, height, 2, 3)} {
			if l.Show(checkpoint); !l.Ready() {
				t.Fatal("it stopped without proof")
			}
		}
		// An honest member may precommit in a round that fails. That shows only that the height is being decided.
		l.Show(resign(real, height+1, 2, 3))
		c.agree(c.all()...)
	})
}

// A hostile member publishes an amendment that the ledger has yet to decide, and
// leaves. The member that it would replace is then needed.
func TestRosterPublishedEarly(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.stop(0)
		c.advance(1, 12)
		c.early.Store(new(publicKeys()[1:5]))
		c.stop(3)
		c.start(0, 4)
		c.decide(1, "members 1 5")
		c.agree(1, 2, 4)
		c.await("the member that has left is shut out", func() bool {
			return !c.members[1].ledger.Load().isMember(publicKey(0)) && c.members[1].node().comet.Switch().Peers().Size() == 2
		})
	})
}

func TestUnreadAnswersAreBounded(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := started(t, 4)
	for i := range 40 {
		c.decide(0, fmt.Sprintf("%0*d", MaxEntry, i))
	}
	victim := Peer{publicKey(0), *c.members[0].addr.Load()}
	l, _ := New(Config{Key: testKey(1), Host: c.loopback, Era: func() Era { return Era{} }})
	ask := func() (served bool) {
		conn, err := l.dial(t.Context(), victim, protocolHTTP)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.NetConn().Close() })
		fmt.Fprintf(conn, "GET /%s HTTP/1.0\r\n\r\n", snapshots(c.members[0].node().dir)[1].name())
		line := make([]byte, len("HTTP/1.0 200"))
		io.ReadFull(conn, line)
		return string(line) == "HTTP/1.0 200"
	}
	if !ask() || ask() {
		t.Fatal("a member is not served exactly one at a time")
	}
	c.await("the unread answer is given up", func() bool {
		time.Sleep(time.Second)
		return ask()
	})
}

func TestAMemberCannotCrowdOutTheOthers(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		victim := Peer{publicKey(0), *c.members[0].addr.Load()}
		connect := func(as int) (ask func() error) {
			l, _ := New(Config{Key: testKey(as), Host: c.loopback, Era: func() Era { return Era{} }})
			conn, err := l.dial(t.Context(), victim, protocolHTTP)
			if err != nil {
				return func() error { return err }
			}
			t.Cleanup(func() { conn.NetConn().Close() })
			answers := bufio.NewReader(conn)
			return func() error {
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: member\r\n\r\n", statusPath)
				answer, err := http.ReadResponse(answers, nil)
				if err == nil {
					_, err = io.Copy(io.Discard, answer.Body)
				}
				return err
			}
		}
		if err := connect(2)(); err != nil {
			t.Fatal(err)
		}
		served := 0
		for range 2 * connectionsEach {
			if connect(1)() == nil {
				served++
			}
		}
		if served > connectionsEach {
			t.Errorf("one member holds %d of the listener's places", served)
		}
		if err := connect(2)(); err != nil {
			t.Errorf("another member is turned away: %v", err)
		}
	})
}

// CometBFT keeps each pair of conflicting votes for a block or two, and then deletes them as it goes through them.
func TestManyConflictingVotesStopNobody(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const liar, votes = 3, 200
		c, honest := started(t, 4), []int{0, 1, 2}
		c.stop(liar)
		c.advance(0, 1)
		address := publicKey(liar).comet().Address()
		for _, i := range honest {
			e := c.members[i].node()
			for n := range votes {
				now, hash := e.consensus.GetRoundState(), sha256.Sum256([]byte{byte(n)})
				index, _ := now.Validators.GetByAddress(address)
				v := &types.Vote{Type: cmtproto.PrevoteType, Height: now.Height, Timestamp: time.Now(), ValidatorAddress: address, ValidatorIndex: index}
				v.BlockID = types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}}
				v.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes(e.Chain, v.ToProto()))
				e.consensus.AddVote(v, "liar")
			}
		}
		c.advance(0, 8)
		c.agree(honest...)
		if seen := c.twice.Load(); seen < votes {
			t.Errorf("only %d conflicting votes were seen", seen)
		}
		if warned := c.warned.Load(); warned != int64(len(honest)) { // Bug 4394.
			t.Errorf("%d members wrote %d warnings", len(honest), warned)
		}
	})
}
