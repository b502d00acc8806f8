package portal_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/testbed/tier"
)

// These tests run a real relay, portal and eight nodes with the shipped epoch and lease. The nodes are called A to H.
const (
	nodeA = iota
	nodeB
	nodeC
	nodeD
	nodeE
	nodeF
	nodeG
	nodeH
)

const savedHome = 7

// A shardWorld is a world whose nodes' disks can be lost.
type shardWorld struct {
	*world
	configs [record.Replicas]node.Config
	relay   *testRelay // enrolled, and not yet seated
}

func inShardWorld(t *testing.T, test func(*shardWorld)) {
	tier.Slow(t)
	t.Parallel()
	if runApart != nil {
		runApart(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := &shardWorld{world: &world{T: t, wires: newWires(), roster: recordtest.Roster(members, time.Now().Add(-time.Hour))}}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		p := &w.roster.Params
		p.Ahead, p.PuzzleKiB, p.ClientEffort = 2, puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort
		w.roster.Portals = []record.Portal{{Key: portalSeed(0).Signer().Key(), Operator: operator.Signer().Key()}}
		w.startCouncil()
		for i, peer := range w.council.table(0).Directory().Nodes {
			w.configs[i] = node.Config{Dir: w.newNodeDir(), Seed: recordtest.NodeSeed(i), Network: w.network(), Host: w.host(ipOf(peer.Addr)), Listen: peer.Addr}
			w.nodes[i] = w.process(ipOf(peer.Addr), func(ctx context.Context) error { return node.Run(ctx, w.configs[i]) })
			w.nodes[i].start()
		}
		w.portals[0] = w.newPortal(0)
		w.portals[0].Siblings = nil
		w.portals[0].start()
		w.client = rpc.NewClient(w.network(), rpc.PoolConfig{Dial: w.host(clientIP).Dial})
		t.Cleanup(w.client.Close)
		time.Sleep(11 * time.Second)
		w.relay = w.enrol(w.newRelay(1))[0]
		test(w)
	})
}

// split puts the portal and some nodes on one side of a partition, and the client and the other nodes
// on the other. Both sides reach the council.
func (w *shardWorld) split(withPortal ...int) {
	side := map[netip.Addr]int{w.portals[0].ip: 1, clientIP: 2}
	for i, n := range w.nodes {
		if side[n.ip] = 2; slices.Contains(withPortal, i) {
			side[n.ip] = 1
		}
	}
	w.setCut(func(from, to netip.Addr) bool { return side[from]*side[to] == 2 })
}

func (w *shardWorld) crash(loseDisk bool, nodes ...int) {
	for _, i := range nodes {
		w.nodes[i].crash()
		if loseDisk {
			os.RemoveAll(w.configs[i].Dir)
		}
	}
	time.Sleep(6 * time.Second) // until the others have given up what they had sent
}

// copyDisk replaces a stopped node's file with a copy, which it cannot tell from an old one.
func (w *shardWorld) copyDisk(node int) {
	file := filepath.Join(w.configs[node].Dir, "data", "replica")
	content, err := os.ReadFile(file)
	if err != nil {
		w.Fatal(err)
	}
	content[len(content)-1]++ // as its stamp would show
	if err := os.WriteFile(file, content, 0o600); err != nil {
		w.Fatal(err)
	}
}

func (w *shardWorld) lastWrite() (write relay.Write) {
	if _, writes := w.relay.now(); len(writes) > 0 {
		write = writes[len(writes)-1]
	}
	return write
}

func (w *shardWorld) acknowledgers() (names string) {
	for i := range w.nodes {
		if slices.Contains(w.lastWrite().Acknowledged, recordtest.NodeSeed(i).Signer().Key()) {
			names += string(rune('A' + i))
		}
	}
	return names
}

// tally asks all eight replicas, and judges their replies as a client does.
func (w *shardWorld) tally() lookup.Result {
	table := w.council.table(0)
	header, _ := table.Header().Verify(w.council.Network)
	proof, _ := table.Proof(0)
	shard, _ := header.Shard(proof)
	t := lookup.New(w.council.Network, shard, regionSecret(savedHome, 0), rand.Perm(record.Replicas))
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	sent := time.Now()
	for a := range w.client.AskAll(ctx, shard.Replicas(), &message.Lookup{RegionSecret: regionSecret(savedHome, 0)}) {
		if a.Err == nil {
			t.Add(slices.Index(shard.Replicas(), a.From), a.Reply, sent, time.Now())
		}
	}
	return t.Result(time.Now(), timebound.Exactly(time.Now()))
}

// neverWrong looks the home up for two minutes. A lookup may be refused, but a complete one must have so many relays.
func (w *shardWorld) neverWrong(relays int) {
	w.Helper()
	var complete, wrong int
	var last time.Duration
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
		if r := w.tally(); r.Majority {
			if complete++; len(r.Entries) != relays {
				wrong, last = wrong+1, time.Since(began)
			}
		}
	}
	if wrong > 0 {
		w.Errorf("%d of %d complete lookups did not have %d relays, the last after %v", wrong, complete, relays, last.Round(time.Second))
	}
}

// Five replicas acknowledge in all, but two have by then lost their disks, and caught up without the write.
func TestNoAcknowledgementOutlivesItsDisk(t *testing.T) {
	for name, loseDisk := range map[string]bool{"control, A and B keep their disks": false, "they lose them": true} {
		t.Run(name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				w.split(nodeA, nodeB)
				w.council.seat(w.relay.key, savedHome)
				w.await("two acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "AB" })

				w.crash(loseDisk, nodeA, nodeB)
				w.split()
				w.nodes[nodeA].start()
				w.nodes[nodeB].start()
				time.Sleep(10 * time.Second) // They catch up from the others.

				w.split(nodeC, nodeD, nodeE)
				time.Sleep(20 * time.Second)
				w.Logf("acknowledged by %s; saved: %v", w.acknowledgers(), w.lastWrite().Saved)
				if w.lastWrite().Saved {
					w.neverWrong(1)
				}
			})
		})
	}
}

// Two replicas with empty disks must not count each other among the five that they need.
func TestTwoLostDisksHideNoSavedWrite(t *testing.T) {
	for _, test := range []struct {
		name     string
		lost     []int
		kept     []int
		withdraw bool
	}{
		{name: "control, one disk", lost: []int{nodeA}, kept: []int{nodeB}},
		{name: "a registration is hidden", lost: []int{nodeA, nodeB}},
		{name: "control, one disk after a withdrawal", lost: []int{nodeA}, kept: []int{nodeB}, withdraw: true},
		{name: "a withdrawal is undone", lost: []int{nodeA, nodeB}, withdraw: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				relays := 1
				if test.withdraw {
					w.council.seat(w.relay.key, savedHome)
					time.Sleep(10 * time.Second)
					w.split(nodeA, nodeB, nodeC, nodeD, nodeE)
					w.relay.stop(nil)
					relays = 0
				} else {
					w.split(nodeA, nodeB, nodeC, nodeD, nodeE)
					w.council.seat(w.relay.key, savedHome)
				}
				w.await("a saved write", 10*time.Second, func() bool { return w.lastWrite().Saved && w.lastWrite().Withdrawal == test.withdraw })

				w.crash(true, test.lost...)
				w.crash(false, test.kept...)
				w.split(nodeC, nodeD, nodeE)
				w.nodes[nodeA].start()
				w.nodes[nodeB].start()
				w.neverWrong(relays)
			})
		})
	}
}

// A acknowledges and then withholds. The client reaches just one other that has the write, or none.
func TestOneLyingReplicaHidesNoSavedWrite(t *testing.T) {
	for name, lies := range map[string]bool{"control, A is honest": false, "A withholds": true} {
		t.Run(name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				w.split(nodeA, nodeB, nodeC, nodeD, nodeE)
				w.council.seat(w.relay.key, savedHome)
				w.await("a saved write", 10*time.Second, func() bool { return w.lastWrite().Saved })

				w.crash(lies, nodeA)
				if lies {
					w.configs[nodeA].Wrap = func(honest rpc.Answerer) rpc.Answerer {
						return func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
							if req.Kind == message.KindLookup {
								return message.Answer(new(message.Found))
							}
							return honest(ctx, from, req)
						}
					}
				}
				w.split(nodeB, nodeC, nodeD, nodeE)
				w.nodes[nodeA].start()
				w.neverWrong(1)
				w.split(nodeB, nodeC, nodeD)
				w.neverWrong(1)
			})
		})
	}
}

func TestLookupsGoOnAfterARestartWithThreeReplicasDown(t *testing.T) {
	for _, test := range []struct {
		name            string
		dead, restarted []int
	}{
		{"control, two are down and four restart", []int{nodeF, nodeG}, []int{nodeA, nodeB, nodeC, nodeD}},
		{"three are down and one restarts", []int{nodeE, nodeF, nodeG}, []int{nodeA}},
		{"three are down and four restart", []int{nodeE, nodeF, nodeG}, []int{nodeA, nodeB, nodeC, nodeD}},
		{"three are down and five restart", []int{nodeE, nodeF, nodeG}, []int{nodeA, nodeB, nodeC, nodeD, nodeH}},
	} {
		t.Run(test.name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				w.council.seat(w.relay.key, savedHome)
				w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
				w.crash(false, slices.Concat(test.dead, test.restarted)...)
				for _, i := range test.restarted {
					w.nodes[i].start()
				}
				began, partial := time.Now(), 0
				for r := w.tally(); !r.Majority && time.Since(began) < time.Hour; r = w.tally() {
					partial += len(r.Entries)
					time.Sleep(time.Second)
				}
				if took := time.Since(began).Round(time.Second); took > 30*time.Second {
					w.Errorf("a majority was up and had the registration on disk, but no lookup was complete for %v; %d refused ones had the relay", took, partial)
				}
			})
		})
	}
}

// Only the council knows that a relay has no successor, which a replica may have lost with its disk.
func TestNoAssuranceWithoutTheCouncil(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		var council []netip.Addr
		for _, m := range w.roster.Members {
			council = append(council, ipOf(m.Addr))
		}
		w.isolate(council...)
		w.crash(false, nodeA, nodeE, nodeF, nodeG)
		w.copyDisk(nodeA)
		w.nodes[nodeA].start()
		for range 60 {
			if time.Sleep(time.Second); w.tally().Majority {
				w.Fatal("a lookup was complete")
			}
		}
		w.setCut(nil)
		w.await("a complete lookup", 30*time.Second, func() bool { r := w.tally(); return r.Majority && len(r.Entries) == 1 })
	})
}

// A relay keeps to the expiry of any record of its own that it is shown, unless no honest replica can have taken it.
func TestALiarCannotHoldARelayToALeaseThatIsTooLong(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.crash(false, nodeA)
		w.configs[nodeA].Wrap = func(honest rpc.Answerer) rpc.Answerer {
			var early []byte // as if the relay had once signed it by a clock that was an hour fast
			var once sync.Once
			return func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
				var store message.Store
				if req.Kind != message.KindStore || req.Decode(&store) != nil || record.IsNotice(store.Registration) {
					return honest(ctx, from, req)
				}
				once.Do(func() {
					r, _ := record.ParseRegistration(store.Registration)
					r.Sequence, r.Expires = r.Sequence+uint64(time.Hour.Milliseconds()), r.Expires.Add(time.Hour)
					early = r.Sign(w.council.ID(), w.relay.Signer)
				})
				return message.Answer(&message.Stored{Newer: early})
			}
		}
		w.nodes[nodeA].start()
		w.council.seat(w.relay.key, savedHome)
		w.await("a saved write", 10*time.Second, func() bool { return w.lastWrite().Saved })
	})
}

// hideASuccessor has A to E save a successor's registration. Then C, D and E go down, A and B lose their disks, and the rest come back.
func (w *shardWorld) hideASuccessor() {
	w.crash(false, nodeF, nodeG, nodeH)
	successor := w.council.Seat(savedHome, 0, regionSecret(savedHome, 0).Region(), 1, 2).Register(time.Now().Add(w.roster.Params.Lease))
	for _, node := range w.council.table(0).Directory().Nodes[:nodeF] {
		if reply := w.store(node, &message.Store{Registration: successor}); reply.Status != message.OK {
			w.Fatalf("the successor was not saved: %+v", reply)
		}
	}
	w.crash(false, nodeC, nodeD, nodeE)
	w.crash(true, nodeA, nodeB)
	for _, i := range []int{nodeA, nodeB, nodeF, nodeG, nodeH} {
		w.nodes[i].start()
	}
	time.Sleep(5 * time.Second)
}

func (w *shardWorld) store(node record.Peer, q *message.Store) (reply message.Reply) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for a := range w.client.AskAll(ctx, []record.Peer{node}, q) {
		reply = a.Reply
	}
	return reply
}

// A hostile relay still has its grant after it has been replaced, and can reach the nodes without its portal.
// One member fewer than a threshold bear it out, and its operator is not asked.
func TestAReplacedRelayCannotHideItsSuccessor(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.hideASuccessor()
		replaced := w.council.Seat(savedHome, 0, regionSecret(savedHome, 0).Region(), 0, 1)
		raw, nodes := replaced.Register(time.Now().Add(w.roster.Params.Lease)), w.council.table(0).Directory().Nodes
		for _, i := range []int{nodeA, nodeB, nodeF, nodeG, nodeH} {
			a := &message.Assurance{Runs: make([]message.Run, 1)}
			if err := wire.Unmarshal(w.store(nodes[i], &message.Store{Registration: raw}).Body, &a.Runs[0]); err != nil {
				t.Fatal(err)
			}
			a.Signature = replaced.Signer.Sign(a.Statement(w.council.ID(), record.Digest(raw)))
			w.store(nodes[i], &message.Store{Registration: raw, Assurance: a})
		}
		w.neverWrong(2)
	})
}

// A home's first relay is put back in service, while the lease of the successor that died is still running.
func TestAReturningRelayCannotHideASuccessorsLease(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.hideASuccessor()
		w.council.locked(func() {
			w.council.relays[w.relay.key].shared = time.Now().Add(w.roster.Params.Lease + w.roster.Params.Slack())
		})
		w.council.seat(w.relay.key, savedHome)
		w.neverWrong(2)
		w.await("a complete lookup", w.roster.Params.Lease, func() bool { time.Sleep(10 * time.Second); return w.tally().Majority })
	})
}

// A majority is up and has the registration, but one has restarted, and the relay is not there to vouch for it.
func TestLookupsGoOnAfterARestartWithThreeDownAndNoRelay(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		w.council.seat(w.relay.key, savedHome)
		w.await("eight acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFGH" })
		w.split()
		w.crash(false, nodeA, nodeE, nodeF, nodeG)
		w.nodes[nodeA].start()
		w.await("a complete lookup", 30*time.Second, func() bool { return w.tally().Majority })
	})
}

// The members stop, and their clocks hide that. The portal stops too, but every replica runs on and knows the time.
func TestReplicasThatRanOnProlongNoLease(t *testing.T) {
	inShardWorld(t, func(w *shardWorld) {
		const away = 5 * time.Minute
		w.portals[0].crash()
		w.stopCouncil()
		time.Sleep(away)
		w.council.ahead.Store(int64(-away))
		for _, m := range w.members {
			m.start()
		}
		time.Sleep(w.roster.Params.Lease)
		for a := range w.client.AskAll(w.Context(), w.council.table(0).Directory().Nodes, &message.Ping{}) {
			if a.Err != nil {
				w.Fatal(a.Err)
			}
			if behind := time.Since(a.Reply.Time); behind > w.roster.Params.Slack() {
				w.Fatalf("a replica judges leases by a time that is %v behind", behind)
			}
		}
	})
}
