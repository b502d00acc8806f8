package testbed_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/fronts"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestConnectedPeopleLearnAFrontWithinAMinuteWithoutTheCouncil(t *testing.T) {
	tier.Slow(t)
	testbed.Run(t, testbed.Plan{People: 6}, func(w *testbed.World) {
		w.Members[0].PowerOff()
		gateway, network := w.Gateways[0], w.Network()
		for i := range 3 {
			front := network.Roster().Gateways[0].AsFront()
			front.Front = fmt.Sprint("front", i, ".example")
			signed, err := network.SignFronts(gateway.Seed.Signer(), []record.Gateway{front}, time.Now())
			if err == nil {
				err = fronts.Save(gateway.Dir(), signed)
			}
			if err != nil {
				w.T.Fatal(err)
			}
			time.Sleep(time.Minute)
			for _, p := range w.People {
				if has := p.Wallet().Fronts; len(has) != 1 || has[0].Serial != signed.Serial {
					w.T.Errorf("%v has not learnt change %d", p, i+1)
				}
			}
		}

		for _, p := range w.People {
			p.Rest()
		}
		time.Sleep(5 * time.Minute)
		for _, p := range w.People {
			if !p.Client.Status().Dormant {
				w.T.Errorf("%v is kept awake", p)
			}
		}
	})
}

// frontNamed is a front that leads to the first gateway.
func frontNamed(w *testbed.World, name string) record.Gateway {
	front := w.Network().Roster().Gateways[0].AsFront()
	front.Front, front.Addr = name+".example", front.DialAddr()
	return front
}

// changeFront does as the first gateway's operator does.
func changeFront(w *testbed.World, front record.Gateway) {
	signed, err := w.Network().SignFronts(w.Gateways[0].Seed.Signer(), []record.Gateway{front}, time.Now())
	if err == nil {
		err = fronts.Save(w.Gateways[0].Dir(), signed)
	}
	if err != nil {
		w.T.Fatal(err)
	}
}

// agreedFront returns the first gateway's, according to a person's wallet.
func agreedFront(w *testbed.World, p *testbed.Person) record.Gateway {
	n := w.Network()
	n.AddCountersigned(p.Wallet().Countersigned)
	return n.AgreedFrontsOf(n.Roster().Gateways[0])[0]
}

func TestTheCouncilCountersignsFrontsWithinAMinuteAndAtItsPace(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 4, Relays: 4, People: 2}, func(w *testbed.World) {
		w.Members[3].PowerOff()
		want := func(name string) {
			w.T.Helper()
			for _, p := range w.People {
				if got := agreedFront(w, p); got != frontNamed(w, name) {
					w.T.Fatalf("%v has %s, and not %s", p, got.Describe(), name)
				}
			}
		}
		for _, name := range []string{"a", "b", "c", "d"} {
			changeFront(w, frontNamed(w, name))
			time.Sleep(time.Minute)
			want(name)
		}
		w.Members[:3].Restart()
		time.Sleep(30 * time.Second)
		changeFront(w, frontNamed(w, "e"))
		time.Sleep(2 * time.Minute)
		want("d")
		time.Sleep(5 * time.Minute)
		want("e")
	})
}

// Bug 1456. The gateway gives whoever asks fronts that nobody else gets, and that no later ones can replace.
func TestAGatewayCannotMarkAClientWithFrontsOfItsOwn(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var marking atomic.Pointer[func() record.Fronts]
	hostile := func(i int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				reply, update, mark := honest(ctx, req), new(message.Update), marking.Load()
				if mark == nil || req.Kind != message.KindUpdate || reply.Decode(update) != nil {
					return reply
				}
				update.Fronts = []record.Fronts{(*mark)()}
				return message.Answer(update)
			}
		}
	}
	testbed.Run(t, testbed.Plan{Relays: 6, Gateways: 1, Gateway: hostile}, func(w *testbed.World) {
		public := frontNamed(w, "public")
		changeFront(w, public)
		time.Sleep(time.Minute)
		var marks atomic.Int64
		marking.Store(new(func() record.Fronts {
			n := marks.Add(1)
			signed, _ := w.Network().SignFronts(w.Gateways[0].Seed.Signer(), []record.Gateway{frontNamed(w, fmt.Sprint("mark", n))}, time.UnixMilli(1<<60+n))
			return signed
		}))
		newcomer := w.Newcomer()
		newcomer.Open()
		newcomer.AwaitRelay(2 * time.Minute)
		w.People[0].Close()
		w.People[0].Open()
		time.Sleep(2 * time.Minute)
		for _, p := range []*testbed.Person{w.People[0], newcomer} {
			for _, f := range p.Wallet().Fronts {
				if f.Now[0] != public {
					w.T.Errorf("%v keeps %s", p, f.Now[0].Describe())
				}
			}
			if got := agreedFront(w, p); got != public {
				w.T.Errorf("%v would pass on %s", p, got.Describe())
			}
		}
	})
}
