package portal_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
)

// cutOff drops all that passes between some portals and some servers.
func (w *world) cutOff(servers []*process, portals ...*testPortal) {
	lost := func(a, b netip.Addr) bool {
		return slices.ContainsFunc(portals, func(p *testPortal) bool { return p.ip == a }) &&
			slices.ContainsFunc(servers, func(p *process) bool { return p.ip == b })
	}
	w.setCut(func(from, to netip.Addr) bool { return lost(from, to) || lost(to, from) })
}

var outOfReach = map[string]func(*world) []*process{
	"the nodes":      func(w *world) []*process { return w.nodes[:] },
	"most nodes":     func(w *world) []*process { return w.nodes[:5] },
	"half the nodes": func(w *world) []*process { return w.nodes[:4] },
	"the council":    func(w *world) []*process { return w.members[:] },
}

func TestRelaysLeaveAPortalThatIsCutOff(t *testing.T) {
	for name, servers := range outOfReach {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				spare, r := w.enrol(w.newRelay(2))[0], w.serve(w.newRelay(1), 7)
				time.Sleep(5 * time.Second)
				w.cutOff(servers(w), w.portals[0])
				moved := func() bool {
					return w.council.state(r.key).portal == w.portals[1].key && w.council.state(spare.key).portal == w.portals[1].key
				}
				w.await("the moves", 70*time.Second, moved)
				time.Sleep(5 * time.Second)
				w.staysListed(7, epoch)
				w.setCut(nil)
				w.staysListed(7, epoch)
				if w.nobodyGone(); !moved() || !r.is(relay.Serving)() {
					w.Error("it does not go on serving at the sibling")
				}
			})
		})
	}
}

func TestAPrivateRelayLeavesAPortalThatIsCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		sibling := w.portals[1]
		sibling.crash()
		sibling.MaxPrivate = 1
		sibling.start()
		r := w.newPrivateRelay()
		r.start()
		w.await("a registration", 5*time.Second, r.saved(0, false))
		time.Sleep(20 * time.Second)
		w.cutOff(w.nodes[:], w.portals[0])
		time.Sleep(75 * time.Second)
		// Around an epoch's end over a lease can pass between two writes, so it is the leases that must leave no gap.
		covers := func(o relay.Write) bool {
			reg, err := record.ParseRegistration(o.Registration)
			return err == nil && o.Saved && !o.Withdrawal && reg.Grant.Epoch == w.roster.Params.EpochAt(time.Now()) && reg.Expires.After(time.Now())
		}
		for range 5 * lease / time.Second { // It must not go back.
			time.Sleep(time.Second)
			if _, writes := r.now(); !r.is(relay.Serving)() || !slices.ContainsFunc(writes, covers) {
				w.Fatal("it has no saved registration that is live")
			}
		}
	})
}

// The sibling has no relays, so no write shows it the outage. It is also the first to see the end of it.
func TestARelayThatCannotRegisterIsUnhealthy(t *testing.T) {
	for name, servers := range outOfReach {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				time.Sleep(5 * time.Second)
				w.cutOff(servers(w), w.portals[:]...)
				if time.Sleep(55 * time.Second); !r.is(relay.Serving)() {
					w.Error("it tells of a fault that may yet pass")
				}
				w.await("it to say so", time.Duration(w.roster.Params.Ahead+3)*epoch, r.is(relay.Unlisted))
				for range 2 * epoch / time.Second {
					if time.Sleep(time.Second); !r.is(relay.Unlisted)() || w.council.state(r.key).portal != w.portals[0].key {
						w.Fatal("it has moved, or says that it is well")
					}
				}
				w.cutOff(servers(w), w.portals[0])
				time.Sleep(10 * time.Second)
				w.setCut(nil)
				w.await("its recovery", 30*time.Second, r.is(relay.Serving))
				if time.Sleep(epoch); w.council.state(r.key).portal != w.portals[0].key {
					w.Error("an outage that both portals saw has moved it")
				}
			})
		})
	}
}

// startMoreNodes brings their number up to so many.
func (w *world) startMoreNodes(nodes int) {
	for i := record.Replicas; i < nodes; i++ {
		addr := fmt.Sprintf("10.0.%d.1:7000", i)
		cfg := node.Config{Dir: w.newNodeDir(), Seed: recordtest.NodeSeed(i), Network: w.network(), Host: w.host(ipOf(addr)), Listen: addr}
		w.process(ipOf(addr), func(ctx context.Context) error { return node.Run(ctx, cfg) }).start()
	}
}

// grown is the first epoch of losesItsShards with several shards.
const grown = 5

// losesItsShards grows the network. For each of the three epochs after that, it calls cut with a relay's replicas, just before the relay needs them.
func (w *world) losesItsShards(cut func(*testRelay, []*process)) *testRelay {
	const nodes = 4 * record.Replicas
	p, shards := w.roster.Params, map[uint32][]record.Peer{}
	for e := uint32(grown); e < grown+4; e++ {
		table := w.council.Table(e, nodes)
		w.council.locked(func() { w.council.tables[e] = table })
		proof, _ := table.Proof(keyspace.ShardOf(regionSecret(7, e).Region(), table.Header().Shards))
		shards[e] = proof.Replicas
	}
	r := w.serve(w.newRelay(1), 7)
	time.Sleep(time.Until(p.Start(grown - 1)))
	w.startMoreNodes(nodes)
	w.await("a registration in the larger network", 2*p.Epoch, r.saved(grown, false))
	for e := uint32(grown + 1); e < grown+4; e++ {
		time.Sleep(time.Until(p.Start(e).Add(-lease)))
		var lost []*process
		for _, replica := range shards[e] {
			lost = append(lost, &process{ip: ipOf(replica.Addr)})
		}
		cut(r, lost)
	}
	return r
}

// The portal reaches most nodes, but none that holds the relay's region.
func TestARelayLeavesAPortalThatIsCutOffFromItsShard(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.losesItsShards(func(_ *testRelay, lost []*process) { w.cutOff(lost, w.portals[0]) })
		w.await("a registration", epoch/2, r.saved(grown+3, false))
		w.nobodyGone()
	})
}

// Each outage lasts most of an epoch, and the sibling sees its end first.
func TestARelayStaysWhileItsShardIsDownForAll(t *testing.T) {
	inWorld(t, func(w *world) {
		w.losesItsShards(func(r *testRelay, lost []*process) {
			w.cutOff(lost, w.portals[:]...)
			for i := range 39 {
				if i == 30 {
					w.cutOff(lost, w.portals[0])
				}
				if time.Sleep(time.Second); w.council.state(r.key).portal != w.portals[0].key {
					w.Fatal("an outage that both portals see has moved it")
				}
			}
		})
	})
}

// leavesADeadEgress cuts the first portal off from the nodes, the members and some more. Relays still reach both portals.
func (w *world) leavesADeadEgress(more ...*process) {
	r := w.serve(w.newRelay(1), 7)
	time.Sleep(5 * time.Second)
	w.cutOff(slices.Concat(w.nodes[:], w.members[:], more), w.portals[0])
	w.await("the move", 200*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
}

func TestRelaysLeaveAPortalWhoseEgressIsDead(t *testing.T) {
	inWorld(t, func(w *world) { w.leavesADeadEgress(w.portals[1].process) })
}

func TestRelaysLeaveAPortalThatReachesOnlyItsSibling(t *testing.T) {
	inWorld(t, func(w *world) { w.leavesADeadEgress() })
}

// Neither portal can ask the other, so the relay does. It must be refused until the sibling is well.
func TestRelaysStayWhileBothEgressesAreDead(t *testing.T) {
	for name, servers := range outOfReach {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				time.Sleep(5 * time.Second)
				lost := append(slices.Clone(servers(w)), w.portals[0].process, w.portals[1].process)
				w.cutOff(lost, w.portals[:]...)
				for range 120 {
					if time.Sleep(time.Second); w.council.state(r.key).portal != w.portals[0].key {
						w.Fatal("an outage that both portals see has moved it")
					}
				}
				w.cutOff(lost, w.portals[0])
				w.await("the move", time.Minute, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
				w.await("its recovery", 30*time.Second, r.is(relay.Serving))
				w.setCut(nil)
				w.staysListed(7, epoch)
				w.nobodyGone()
			})
		})
	}
}

// The paths between some relays and their portal break, and they move to the sibling within seconds. The
// old portal has no ping outstanding, so it still counts the dead uplinks as heard. It takes each relay back
// from the sibling with the consent that it kept. When it does ping, it finds the relay gone, though that has
// been serving its users through the sibling all the while. In the control the old portal has lost those uplinks.
func TestAPortalDoesNotTakeBackARelayThatHasLeftIt(t *testing.T) {
	for _, name := range []string{"control", "broken paths"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				old, sibling := w.portals[0], w.portals[1]
				w.enrolMany(6)
				var cut []*testRelay
				for i := range 12 {
					cut = append(cut, w.serve(w.newRelay(100+i), uint32(i)))
				}
				useAll := func() (failed []bool) {
					failed = make([]bool, len(cut))
					var using sync.WaitGroup
					for i, r := range cut {
						using.Go(func() { failed[i] = w.echo(r.Contact, 10) != nil })
					}
					using.Wait()
					return failed
				}
				useAll()
				began := time.Now()
				isCut := func(ip netip.Addr) bool {
					return slices.ContainsFunc(cut, func(r *testRelay) bool { return r.ip == ip })
				}
				w.setCut(func(from, to netip.Addr) bool { return from == old.ip && isCut(to) || to == old.ip && isCut(from) })
				if name == "control" {
					time.AfterFunc(1500*time.Millisecond, func() { old.crash(); old.start() })
				}
				w.await("service through the sibling", 10*time.Second, func() bool { return !slices.Contains(useAll(), true) })
				for time.Since(began) < 40*time.Second {
					if time.Sleep(time.Second); slices.Contains(useAll(), true) {
						w.Log("a request failed after the move")
					}
				}

				var reports []report
				w.council.locked(func() { reports = slices.Clone(w.council.reports) })
				for i, r := range cut {
					holder, moved, wronged, story := old.key, false, false, ""
					for _, e := range reports {
						if e.Relay != r.key || e.at.Before(began) || e.Change == alive {
							continue
						}
						by := map[bool]string{true: "old", false: "sibling"}[e.portal == old.key]
						story += fmt.Sprintf(", %.1f s %s: %s", e.at.Sub(began).Seconds(), by, []string{"attached", "GONE"}[e.Change])
						if e.Change == control.Attached {
							holder, moved = e.portal, moved || e.portal == sibling.key
						} else if moved && e.portal == holder { // The real council believes only the portal that has the relay.
							wronged = true
						}
					}
					if wronged {
						w.Errorf("relay %d was reported gone while it served%s", i, story)
					}
				}
			})
		})
	}
}
