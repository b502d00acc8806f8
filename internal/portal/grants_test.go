package portal_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
)

// A relay is cut off, found gone and replaced. It comes back through a sibling that has lost the council. All are honest.
func TestAReplacedRelayDoesNotRegisterBesideItsSuccessor(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), savedHome)
		// The second portal loses the council, and the relay loses some portals.
		cut := func(portals ...*testPortal) {
			oneWay := func(a, b netip.Addr) bool {
				member := slices.ContainsFunc(w.roster.Members, func(m record.Member) bool { return ipOf(m.Addr) == b })
				return a == w.portals[1].ip && member || a == r.ip && slices.ContainsFunc(portals, func(p *testPortal) bool { return p.ip == b })
			}
			w.setCut(func(from, to netip.Addr) bool { return oneWay(from, to) || oneWay(to, from) })
		}
		w.enrol(w.newRelay(2)) // as a control, since a sibling that lacks the council is no witness
		time.Sleep(time.Until(w.roster.Params.Start(1).Add(-10 * time.Second)))
		cut(w.portals[:]...)
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("its death", time.Minute, func() bool { return w.council.state(r.key).gone })
		number := w.roster.Params.EpochAt(time.Now())
		end := w.roster.Params.End(number)
		successor := w.council.Seat(savedHome, number, regionSecret(savedHome, number).Region(), 1, 2)
		var expires time.Time
		renew := func() {
			expires = time.Now().Add(min(lease, time.Until(end)))
			q := &message.Store{Registration: successor.Register(expires)}
			for _, node := range w.council.table(number).Directory().Nodes {
				if reply := (&shardWorld{world: w}).store(node, q); reply.Status != message.OK {
					t.Fatalf("the successor was not saved: %+v", reply)
				}
			}
		}
		renew()

		_, before := r.now()
		cut(w.portals[0])
		for expires.Before(end) {
			time.Sleep(lease / 3)
			renew()
		}
		time.Sleep(time.Until(end))
		if _, writes := r.now(); slices.ContainsFunc(writes[len(before):], func(o relay.Write) bool {
			reg, _ := record.ParseRegistration(o.Registration)
			return o.Saved && !o.Withdrawal && reg.Grant.Epoch == number
		}) {
			t.Error("it has a new lease, so whoever joins the home learns two working relays")
		}
	})
}

// As above, but repair is cut, and some replicas have missed the successor or act as if they had. Whatever one of them
// is shown, it can spread. In the last case five saved the successor, of which one lies.
func TestOneReplicaCannotSpreadAReplacedRelaysLease(t *testing.T) {
	for name, test := range map[string]struct {
		holders int
		renews  bool
	}{"control, there is no successor": {0, true}, "one missed it": {7, false}, "three missed it and one lies": {4, false}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), savedHome)
				isNode := func(ip netip.Addr) bool {
					return slices.ContainsFunc(w.nodes[:], func(n *process) bool { return n.ip == ip })
				}
				cut := func(portals ...*testPortal) {
					oneWay := func(a, b netip.Addr) bool {
						member := slices.ContainsFunc(w.roster.Members, func(m record.Member) bool { return ipOf(m.Addr) == b })
						return a == w.portals[1].ip && member || isNode(a) && isNode(b) ||
							a == r.ip && slices.ContainsFunc(portals, func(p *testPortal) bool { return p.ip == b })
					}
					w.setCut(func(from, to netip.Addr) bool { return oneWay(from, to) || oneWay(to, from) })
				}
				w.enrol(w.newRelay(2)) // as a control, since a sibling that lacks the council is no witness
				time.Sleep(time.Until(w.roster.Params.Start(1).Add(-10 * time.Second)))
				cut(w.portals[:]...)
				w.council.askProbe(w.portals[0].key, r.key)
				w.await("its death", time.Minute, func() bool { return w.council.state(r.key).gone })
				number := w.roster.Params.EpochAt(time.Now())
				end, nodes := w.roster.Params.End(number), w.council.table(number).Directory().Nodes
				successor := w.council.Seat(savedHome, number, regionSecret(savedHome, number).Region(), 1, 2)
				returned := time.Now()
				cut(w.portals[0])
				for ; time.Until(end) > time.Second; time.Sleep(min(lease/3, time.Until(end)-time.Second)) {
					q := &message.Store{Registration: successor.Register(time.Now().Add(min(lease, time.Until(end))))}
					for _, node := range nodes[:test.holders] {
						if reply := (&shardWorld{world: w}).store(node, q); reply.Status != message.OK {
							w.Fatalf("the successor was not saved: %+v", reply)
						}
					}
				}

				var found message.Found
				reply, err := w.client.Ask(w.Context(), nodes[nodeH], &message.Lookup{Epoch: number, RegionSecret: regionSecret(savedHome, number)})
				if err != nil || reply.Decode(&found) != nil {
					w.Fatal(reply, err)
				}
				if renewed := slices.ContainsFunc(found.Records, func(raw []byte) bool {
					e, _ := record.VerifyRegistration(w.council.Network, raw)
					return e.Grant().Relay == r.key && e.Expires().After(returned.Add(lease))
				}); renewed != test.renews {
					w.Errorf("the last replica has a new lease of the relay's: %v", renewed)
				}
			})
		})
	}
}

// amend passes a roster in which the first few members have left, and others have joined. It starts none of those.
func (w *world) amend(leavers, joiners int) {
	next := w.roster
	next.Version, next.Members = 1, slices.Clone(next.Members[leavers:])
	for id := range uint16(joiners) {
		next.Members = append(next.Members, recordtest.Member(5+id))
	}
	next.Threshold = uint8(2*len(next.Members)/3 + 1)
	next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
	if err := w.council.Extend(next); err != nil {
		w.Fatal(err)
	}
}

func TestGrantsLastWhileANewCouncilIsDown(t *testing.T) {
	for name, change := range map[string][2]int{"grown": {0, 3}, "half replaced": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.serve(w.newRelay(1), 7)
				time.Sleep(3 * time.Second)
				w.amend(change[0], change[1])
				w.staysListed(7, 2*epoch)
			})
		})
	}
}

func TestLeaversKeepNoGrantAlive(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.amend(3, 3)
		var joiners []*process
		for id := range uint16(3) {
			joiners = append(joiners, w.startMember(recordtest.Member(5+id)))
		}
		time.Sleep(10 * time.Second)
		w.council.locked(func() { w.council.relays[r.key].homes = nil; w.council.notify(r.key) })
		time.Sleep(5 * time.Second)
		w.stopCouncil()
		for _, m := range joiners {
			m.crash()
		}
		if time.Sleep(2 * epoch); w.listed(7) {
			w.Error("it registers under a grant that was taken back")
		}
	})
}

func TestARestartedMemberGetsACopyOfAWatchedRelay(t *testing.T) {
	for name, watched := range map[string]bool{"it is watched": true, "control, nobody complains": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.nodes[0].stop(nil) // Leases are short here, so only repairs repeat a registration.
				r := w.serve(w.newRelay(1), 7)
				time.Sleep(time.Second)
				var lost []record.Hash
				w.council.locked(func() {
					for digest := range w.council.copies[1] {
						lost = append(lost, digest)
					}
					clear(w.council.copies[1])
				})
				if watched {
					w.council.askProbe(w.portals[0].key, r.key)
				}
				time.Sleep(30 * time.Second)
				back := false
				w.council.locked(func() {
					for _, digest := range lost {
						back = back || w.council.copies[1][digest] != nil
					}
				})
				if back != watched {
					w.Errorf("the copy came again: %v", back)
				}
			})
		})
	}
}
