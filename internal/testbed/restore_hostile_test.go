package testbed_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// withholding is a gateway's lie: it shows its checkpoints, and no blocks.
func withholding(network *record.Hash) func(context.Context, *message.RawRequest, *control.AskLog, gateway.Answerer) message.Reply {
	return func(ctx context.Context, req *message.RawRequest, q *control.AskLog, honest gateway.Answerer) message.Reply {
		if q.Height == 0 {
			return honest(ctx, req)
		}
		answer, _ := new(control.LogPage).Seal(*network, q.ReplyTo)
		return message.Answer(answer)
	}
}

// Bug 2400. Only one gateway has the last blocks, so nobody was told of them. It shows their checkpoint, and withholds them.
func TestOneGatewayCannotVoidTheVouchers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var hostile atomic.Bool
	var network record.Hash
	testbed.Run(t, testbed.Plan{Members: 4, Relays: 24, Gateway: hiding(&hostile, withholding(&network))}, func(w *testbed.World) {
		network = w.Network().ID()
		backup, others := w.Members[0].BackUp(), slices.Concat(w.Portals, w.Gateways[1:])
		newcomer := join(w)
		others.Kill()
		time.Sleep(6 * time.Second)
		loseCouncil(w)
		hostile.Store(true)
		others.Start()
		expectRefusal(w, w.Members[0], backup, "add --vouch") // Bug 4423. That checkpoint may be the only sign that the others have gone back.
		restoreAll(w, backup, nothingLost, vouch)
		expectSuccessor(w, newcomer)
	})
}

// A depositTap notes a deposit of each member's, and can give the gateways others.
type depositTap struct {
	deaf      atomic.Bool // the gateways get none from the members
	favourite record.Key  // but for this one

	mu       sync.Mutex
	gateways map[int]gateway.Answerer
	last     map[record.Key]control.Deposit
}

func (tap *depositTap) wrap(i int, cfg *gateway.Config) {
	cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
		tap.mu.Lock()
		defer tap.mu.Unlock()
		if tap.gateways == nil {
			tap.gateways, tap.last = map[int]gateway.Answerer{}, map[record.Key]control.Deposit{}
		}
		tap.gateways[i] = honest
		return func(ctx context.Context, req *message.RawRequest) message.Reply {
			var signed control.Signed
			var d control.SealedDeposit
			if req.Kind != message.KindDeposit || req.Decode(&signed) != nil || signed.Request.Decode(&d) != nil {
				return honest(ctx, req)
			}
			tap.mu.Lock()
			if d.Height > tap.last[signed.From].Height {
				tap.last[signed.From] = d.Deposit
			}
			tap.mu.Unlock()
			if tap.deaf.Load() && signed.From != tap.favourite {
				return message.Later(time.Second, "")
			}
			return honest(ctx, req)
		}
	}
}

// bare takes a member's last deposit, as it would be for a gateway that needs no blocks, and returns a function that signs that.
func (tap *depositTap) bare(w *testbed.World, m *testbed.Server) (sign func() *message.RawRequest) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	d := &control.SealedDeposit{Deposit: tap.last[m.Seed.Signer().Key()], ReplyTo: record.NewSeed().Box().Key()}
	return func() *message.RawRequest {
		return message.Encode(control.Sign(w.Network().EraID(), m.Seed.Signer(), time.Now(), d))
	}
}

// give has every gateway take some deposits.
func (tap *depositTap) give(w *testbed.World, deposits ...*message.RawRequest) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	for _, answer := range tap.gateways {
		for _, d := range deposits {
			if reply := answer(w.T.Context(), d); reply.Status != message.OK {
				w.T.Fatal("a gateway refuses the deposit: ", reply.Reason)
			}
		}
	}
}

// Bug 2401. The gateways have lost their disks, and are then given checkpoints from before the backup. Their word would let a voucher be spent twice.
func TestOldDepositsDoNotVouchForALostLog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, replayed := range map[string]bool{"one member signs one afresh": false, "a stranger replays every member's": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var tap depositTap
			testbed.Run(t, testbed.Plan{Members: 4, Relays: 24, Portals: 1, Gateways: 3, Gateway: tap.wrap}, func(w *testbed.World) {
				var old []*message.RawRequest
				for _, m := range w.Members {
					old = append(old, tap.bare(w, m)())
				}
				afresh := tap.bare(w, w.Members[3])
				backup, witnesses := w.Members[0].BackUp(), slices.Concat(w.Portals, w.Gateways)
				join(w)
				loseCouncil(w)
				witnesses.LoseDisk()
				witnesses.Start()
				time.Sleep(time.Second)
				if !replayed {
					old = []*message.RawRequest{afresh()}
				}
				tap.give(w, old...)
				expectRefusal(w, w.Members[0], backup, "--lossy", vouch)
			})
		})
	}
}

// Bug 2402. The member's checkpoint is of blocks that no witness had been given when the council was lost.
func TestOneMemberCannotVoidTheVouchers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var tap depositTap
	testbed.Run(t, testbed.Plan{Members: 4, Relays: 24, Gateway: tap.wrap}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		newcomer := join(w)
		w.Portals.Kill()
		tap.deaf.Store(true)
		time.Sleep(6 * time.Second)
		loseCouncil(w)
		w.Portals.Start()
		tap.give(w, tap.bare(w, w.Members[3])())
		tap.deaf.Store(false)
		expectRefusal(w, w.Members[0], backup, "add --vouch") // Bug 4355.
		restoreAll(w, backup, nothingLost, vouch)
		expectSuccessor(w, newcomer)
	})
}

// Only one member's last blocks have reached the witnesses. The first operator leaves them out, as if that member had lied.
func TestNoOperatorSignsAnOriginThatCutsOffOneMembersBlocks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var tap depositTap
	var hidden atomic.Bool
	var network record.Hash
	wrap := func(i int, cfg *gateway.Config) {
		tap.wrap(i, cfg)
		tapped := cfg.Wrap
		hiding(&hidden, withholding(&network))(0, cfg)
		hides := cfg.Wrap
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer { return hides(tapped(honest)) }
	}
	testbed.Run(t, testbed.Plan{Members: 4, Relays: 24, Gateway: wrap}, func(w *testbed.World) {
		network = w.Network().ID()
		w.Portals.Kill()
		tap.favourite = w.Members[2].Seed.Signer().Key()
		tap.deaf.Store(true)
		backup := w.Members[0].BackUp()
		time.Sleep(10 * time.Second)
		loseCouncil(w)
		w.Portals.Start()
		hidden.Store(true)
		if said, err := w.Members[0].Restore(backup, vouch); err != nil || !strings.Contains(said, nothingLost) {
			t.Fatal("the first operator could not make such an origin: ", said, err)
		}
		hidden.Store(false)
		if said, err := w.Members[1].Restore(w.Members[0].Origin(), vouch); err == nil || !strings.Contains(err.Error(), "later blocks") {
			t.Error("the second was not told of the later blocks: ", said, err)
		}
	})
}
