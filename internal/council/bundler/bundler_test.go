package bundler

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/genesis"
)

func seedOf(role string, i int) record.Seed {
	return record.Seed{}.Derive(role, []byte{byte(i >> 8), byte(i)})
}

func keyOf(role string, i int) record.Key { return seedOf(role, i).Signer().Key() }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A desk is a Queue with a real state, in which the test plays consensus. Every client has an armed spare.
type desk struct {
	*Queue
	t       *testing.T
	network *record.Network
	woken   atomic.Int64

	lock  sync.RWMutex
	state *state.State
}

func withDesk(t *testing.T, clients int, test func(*desk)) {
	synctest.Test(t, func(t *testing.T) {
		seed, p := seedOf("member", 1), record.DefaultParams(time.Now().Add(-time.Minute))
		p.Ahead = 2
		roster := record.Roster{
			Extension: record.Rules, Params: p, Threshold: 1, Gateways: []record.Gateway{{URL: "https://gateway.example/"}},
			Members: []record.Member{{ID: 1, Peer: seed.Peer("member:1"), ConsensusAddr: "member:2", ConsensusKey: keyOf("consensus", 1), ShareKey: sharedkey.ShareKey(seed)}},
			Portals: []record.Portal{{Key: keyOf("portal", 0), Operator: keyOf("operator", 0)}},
		}
		f := genesis.Founding{Settings: state.Settings(p), Secret: seedOf("secret", 0), Portals: roster.Portals}
		for i := range 100 {
			tag := record.Hash{byte(i)}
			f.Nodes = append(f.Nodes, seedOf("node", i).Peer("node:1"))
			f.Relays = append(f.Relays, genesis.Relay{Portal: keyOf("portal", 0), Relay: keyOf("relay", i), Tags: control.Tags{Address: tag, Prefix: tag, WidePrefix: tag}})
		}
		for i := range clients {
			f.Identities = append(f.Identities, keyOf("client", i))
			f.Armed = append(f.Armed, genesis.Armed{Spare: keyOf("spare", i), From: f.Identities[i], Effort: p.ClientEffort})
		}
		d := &desk{t: t, network: must(record.NewNetwork(roster))}
		d.state = must(state.Load(d.network, must(must(genesis.Found(f)).Saved(d.network, []record.Seed{seed}))))
		d.Queue = New(Config{View: d.view, Network: func() *record.Network { return d.network }, Now: time.Now, Wake: func() { d.woken.Add(1) }})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go d.Run(ctx)
		d.block()
		test(d)
	})
}

func (d *desk) view(f func(*state.State)) {
	d.lock.RLock()
	defer d.lock.RUnlock()
	f(d.state)
}

// block applies some entries, at the present time.
func (d *desk) block(entries ...[]byte) {
	d.lock.Lock()
	report := d.state.Duties(1, seedOf("member", 1))
	report.Time = time.Now()
	effects, _ := d.state.Apply(record.Hash{}, append(entries, wire.Marshal(&state.Entry{MemberReport: report})))
	d.lock.Unlock()
	d.Applied(effects.Moves)
	synctest.Wait()
}

func bundleOf(m *message.ShortMove) []byte {
	return wire.Marshal(&state.Entry{Bundle: []message.ShortMove{*m}})
}

const moment = 10 * time.Millisecond

// proposal returns what the member would propose, two moments from now.
func (d *desk) proposal() (entries [][]byte, list []message.ShortMove) {
	time.Sleep(2 * moment)
	synctest.Wait()
	entries = d.Propose(2 << 20)
	for _, raw := range entries {
		var e state.Entry
		if wire.Unmarshal(raw, &e) != nil || state.Verify(d.network, raw) != nil {
			d.t.Fatal("it proposed an invalid entry")
		}
		list = append(list, e.Bundle...)
	}
	return entries, list
}

func (d *desk) decide() {
	entries, _ := d.proposal()
	d.block(entries...)
}

// move returns a client's move, signed some time from now.
func (d *desk) move(client int, after time.Duration) *message.ShortMove {
	move := message.Move{Time: time.Now().Add(after)}
	d.view(func(s *state.State) { move.Relay = moves.Of(s.Seating(), keyOf("client", client)).Relay })
	return message.NewShortMove(d.network.ID(), seedOf("client", client).Signer(), keyOf("spare", client), move, nil)
}

// A call has the results that a caller was given.
type call chan Result

func (d *desk) submit(client int, m *message.ShortMove) call {
	c := make(call, 2)
	d.Submit(m, keyOf("spare", client), func(r Result) { c <- r })
	return c
}

// want fails unless a caller has had just that result. Zero is for none yet.
func (d *desk) want(what string, c call, verdict Verdict) (got Result) {
	d.t.Helper()
	synctest.Wait()
	if len(c) > 0 {
		got = <-c
	}
	if got.Verdict != verdict || len(c) > 0 {
		d.t.Errorf("%s: got verdict %d and %d more, want %d", what, got.Verdict, len(c), verdict)
	}
	return got
}

func TestACrowdIsProposedInOrderAndEachIsToldItsOwnHome(t *testing.T) {
	const clients = 600
	withDesk(t, clients, func(d *desk) {
		var calls, copies []call
		for i := range clients {
			m := d.move(i, 0)
			calls, copies = append(calls, d.submit(i, m)), append(copies, d.submit(i, m))
		}
		entries, list := d.proposal()
		if len(list) != clients || list[0].From != keyOf("client", 0) || list[clients-1].From != keyOf("client", clients-1) || d.woken.Load() == 0 {
			t.Fatalf("it proposes %d, after %d wakes", len(list), d.woken.Load())
		}
		if few := d.Propose(len(entries[0]) + 8); len(few) != 1 {
			t.Errorf("%d bundles were put in the room for one", len(few))
		}
		d.want("before the block", calls[0], 0)
		d.block(entries...)
		for i := range clients {
			home, _ := d.state.Seating().HomeOf(keyOf("spare", i))
			for _, c := range []call{calls[i], copies[i], d.submit(i, d.move(i, time.Hour))} {
				if got := d.want("after it", c, Moved); got.Home != home || home == 0 {
					t.Fatalf("client %d was told home %d, and has %d", i, got.Home, home)
				}
			}
		}
		if d.Len() != 0 || d.Waiting() > 0 {
			t.Error("it still holds some")
		}
	})
}

func TestWhatTheLedgerWouldRefuseTakesNoRoom(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		other := func(spare int, move message.Move) *message.ShortMove {
			return message.NewShortMove(d.network.ID(), seedOf("client", 0).Signer(), keyOf("spare", spare), move, nil)
		}
		d.want("an old move", d.submit(0, d.move(0, -timing.MoveLife-time.Second)), Expired)
		d.want("from another relay", d.submit(0, other(0, message.Move{Time: time.Now(), Relay: keyOf("predecessor", 0)})), Stay)
		d.want("with another's spare", d.submit(1, other(1, message.Move{Time: time.Now()})), Unarmed)
		d.want("for a spare that the caller has not shown", d.submit(1, d.move(0, 0)), Forged)
		if d.Len() != 0 {
			t.Error("it holds one")
		}
	})
}

func TestAForgeryIsNeverProposedAndSpoilsOneBatchAMinute(t *testing.T) {
	const clients, forger = 300, 137
	withDesk(t, clients, func(d *desk) {
		var calls []call
		for i := range clients {
			m := d.move(i, 0)
			if i == forger {
				m.Signature[40]++
			}
			calls = append(calls, d.submit(i, m))
		}
		d.decide()
		d.want("the forger", calls[forger], Forged)
		for _, c := range slices.Delete(calls, forger, forger+1) {
			d.want("the others", c, Moved)
		}
		time.Sleep(forgedRest - time.Second)
		d.want("its next move", d.submit(forger, d.move(forger, 0)), Busy)
		time.Sleep(time.Second)
		c := d.submit(forger, d.move(forger, 0))
		d.decide()
		d.want("a minute later", c, Moved)
	})
}

// The forger's next move always comes while its last is being verified.
func TestAForgerCannotEscapeByChangingItsMove(t *testing.T) {
	withDesk(t, 1, func(d *desk) {
		forgery := func(i int) *message.ShortMove {
			m := d.move(0, time.Duration(i)*time.Millisecond)
			m.Signature[40]++
			return m
		}
		batches := 0
		d.cfg.Network = func() *record.Network {
			batches++
			if batches < 100 {
				d.submit(0, forgery(batches))
			}
			return d.network
		}
		d.submit(0, forgery(0))
		for range 10 {
			d.proposal()
		}
		if batches != 1 {
			t.Errorf("one voucher spoilt %d batches", batches)
		}
	})
}

func TestAVoucherWaitsToBeVerifiedInOnePlace(t *testing.T) {
	withDesk(t, 1, func(d *desk) {
		d.submit(0, d.move(0, 0))
		for i := range 3 * batchSize {
			d.submit(0, d.move(0, time.Duration(i+1)*time.Millisecond))
		}
		if places := len(d.order); places != 1 {
			t.Errorf("it has %d places", places)
		}
	})
}

// Anyone can sign for a key of small order. That passes alone, but fails any batch.
func TestASignatureThatPassesOnlyAloneIsTakenForAForgery(t *testing.T) {
	withDesk(t, 1, func(d *desk) {
		m, spare := d.move(0, 0), seedOf("spare", 0).Signer()
		m.From, m.Signature = record.Key{1}, record.Signature{1}
		voucher := d.network.Roster().Voucher(spare.Key(), d.network.Params().EpochAt(time.Now()), d.network.Params().ClientEffort)
		d.block(wire.Marshal(&state.Entry{Arming: message.NewArming(d.network.ID(), spare, voucher, m.From, time.Now())}))
		if state.Verify(d.network, bundleOf(m)) != nil || state.VerifyAll(d.network, [][]byte{bundleOf(m)}, d.Unchecked) {
			t.Fatal("it is no such signature")
		}
		c := d.submit(0, m)
		d.decide()
		d.want("its move", c, Forged)
	})
}

func TestAProposerCannotPassOffAChangedMoveAsVerified(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		m := d.move(0, 0)
		d.submit(0, m)
		d.proposal()
		if len(d.Unchecked([]message.ShortMove{*m})) != 0 {
			t.Error("it would verify a move twice")
		}
		raw := bundleOf(m)
		for i := range raw {
			raw[i] ^= 1
			if state.VerifyAll(d.network, [][]byte{raw}, d.Unchecked) {
				t.Errorf("byte %d can be changed", i)
			}
			raw[i] ^= 1
		}
		// A newer move for the same spare does not inherit the verdict.
		forged := d.move(0, time.Second)
		forged.Signature[40]++
		if state.VerifyAll(d.network, [][]byte{bundleOf(forged)}, d.Unchecked) {
			t.Error("a forgery passes that its owner has not sent")
		}
		d.submit(0, forged)
		if _, list := d.proposal(); len(list) != 0 {
			t.Error("it proposes a forgery")
		}
		if state.VerifyAll(d.network, [][]byte{bundleOf(forged)}, d.Unchecked) {
			t.Error("a forgery passes that it has found out")
		}
	})
}

func TestAProposerCannotDisplaceAMove(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		c := d.submit(0, d.move(0, 0))
		stranger := message.NewShortMove(d.network.ID(), seedOf("client", 1).Signer(), keyOf("spare", 0), message.Move{Time: time.Now()}, nil)
		d.block(bundleOf(d.move(0, -time.Minute)), bundleOf(stranger))
		d.block()
		d.want("after the hostile blocks", c, 0)
		d.decide()
		d.want("after an honest one", c, Moved)
	})
}

func TestReplaysCannotKeepOutANewerMove(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		old, fresh := d.move(0, -20*time.Second), d.move(0, 0)
		var replays []call
		for range maxWaiters {
			replays = append(replays, d.submit(0, old))
		}
		d.want("one replay too many", d.submit(0, old), Busy)
		c := d.submit(0, fresh)
		d.want("the replay that made room", replays[0], Late)
		d.submit(0, old)
		if _, list := d.proposal(); len(list) != 1 || !list[0].Equal(fresh) {
			t.Fatal("it does not propose the newer")
		}
		d.decide()
		d.want("the newer", c, Moved)

		// The ledger turns this one down, since it comes too late.
		old = d.move(1, time.Second-timing.MoveLife)
		c = d.submit(1, old)
		entries, _ := d.proposal()
		time.Sleep(time.Second - moment)
		d.block(entries...)
		d.want("the late one", c, Expired)
		c = d.submit(1, d.move(1, 0))
		d.decide()
		d.want("a newer one, at once", c, Moved)
	})
}

func TestAMoveThatFindsNoHomeRests(t *testing.T) {
	withDesk(t, 1, func(d *desk) {
		m := d.move(0, 0)
		c := d.submit(0, m)
		d.Applied([]state.MoveOutcome{{ShortMove: m, Retry: time.Minute}})
		if got := d.want("it", c, NoHome); got.Retry != time.Minute {
			t.Errorf("its hint is %v", got.Retry)
		}
		d.want("a replay", d.submit(0, m), Busy)
		time.Sleep(declinedRest)
		d.want("after the rest", d.submit(0, m), 0)
	})
}

func TestAStalledCouncilTellsCallersAndForgetsTheirMoves(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		fresh, ageing := d.submit(0, d.move(0, 0)), d.submit(1, d.move(1, 2*time.Second-timing.MoveLife))
		time.Sleep(2*time.Second + tick)
		d.want("a move whose time is up", ageing, Late)
		d.want("the other", fresh, 0)
		time.Sleep(longestWait - 2*time.Second)
		d.want("after its patience", fresh, Late)
		if _, list := d.proposal(); len(list) != 1 || d.woken.Load() < int64(Patience/tick) {
			t.Errorf("it proposes %d, after %d wakes", len(list), d.woken.Load())
		}
		time.Sleep(life - longestWait)
		woken := d.woken.Load()
		time.Sleep(time.Minute)
		if _, list := d.proposal(); len(list) != 0 || d.Len() != 0 || d.woken.Load() != woken {
			t.Error("it has not come to rest")
		}
	})
}

func TestAMoveFarBackKeepsItsPlaceUntilItsOwnerIsDue(t *testing.T) {
	const ahead = 300_000
	withDesk(t, 2, func(d *desk) {
		d.mu.Lock()
		for range ahead {
			d.order = append(d.order, &held{stage: inBlock, until: time.Now().Add(time.Hour)})
		}
		d.size.Add(ahead)
		d.mu.Unlock()
		host.Wake(d.filled)
		first, other := d.move(0, 0), d.move(1, 0)
		calls := []call{d.submit(0, first), d.submit(1, other)}
		if d.Delay(0) != Patience {
			t.Errorf("it says that a move waits %v", d.Delay(0))
		}
		hint := d.want("at once", calls[0], Late).Retry
		if turn := ahead * time.Second / leastPace; hint < turn/2 || hint > turn || hint+time.Second <= life {
			t.Fatalf("its hint is %v", hint)
		}
		if got := d.want("a copy", d.submit(0, first), Late); got.Retry != hint {
			t.Errorf("a copy's hint is %v", got.Retry)
		}
		time.Sleep(hint + time.Second)
		again := message.Move{Time: time.Now()}
		copy(again.Relay[:], other.Relay[:])
		changed := message.NewShortMove(d.network.ID(), seedOf("client", 1).Signer(), keyOf("spare", 1), again, []uint8{1})
		d.submit(1, changed)
		c := d.submit(0, d.move(0, 0))
		if _, list := d.proposal(); len(list) != 2 || !list[0].Equal(first) || !list[1].Equal(changed) {
			t.Fatalf("it proposes %+v, and not the move that was repeated and then the one that was changed", list)
		}
		time.Sleep(Patience + time.Second)
		if again := d.want("since the queue has not moved", c, Late).Retry; again < hint*9/10 {
			t.Errorf("its second hint is %v", again)
		}
		time.Sleep(hint)
		c = d.submit(0, d.move(0, 0))
		d.decide()
		d.want("in its turn", c, Moved)
	})
}

func TestTheNextBlockRepeatsNoMoveThatIsStillBeingApplied(t *testing.T) {
	withDesk(t, 3, func(d *desk) {
		c := d.submit(0, d.move(0, 0))
		entries, _ := d.proposal()
		d.submit(1, d.move(1, 0))
		d.submit(2, d.move(2, 0))
		d.proposal()
		entries = append(entries, bundleOf(d.move(2, -time.Minute))) // A proposer cannot hold a move back with an old one.
		d.lock.Lock()
		effects, _ := d.state.Begin(record.Hash{}, entries)
		d.Decided(effects.Bundles)
		if _, list := d.proposal(); len(list) != 2 || list[0].From != keyOf("client", 1) || len(c) > 0 {
			t.Errorf("it proposes %d, and has given %d results", len(list), len(c))
		}
		d.state.Finish(effects)
		d.lock.Unlock()
		d.Applied(effects.Moves)
		d.want("once it has been", c, Moved)
	})
}

func TestAFullQueueTakesNoMoreButStillTellsWhoHasMoved(t *testing.T) {
	withDesk(t, 2, func(d *desk) {
		m := d.move(0, 0)
		d.block(bundleOf(m))
		d.mu.Lock()
		for i := range Capacity {
			d.held[name{spare: [16]byte{byte(i), byte(i >> 8), byte(i >> 16)}}] = new(held)
		}
		d.mu.Unlock()
		d.want("one more", d.submit(1, d.move(1, 0)), Busy)
		d.want("one that another member proposed", d.submit(0, m), Moved)
		if made, not := d.Made(keyOf("spare", 0)), d.Made(keyOf("spare", 1)); made.Verdict != Moved || made.Home == 0 || not.Verdict != Busy {
			t.Errorf("without a place they get %+v and %+v", made, not)
		}
	})
}
