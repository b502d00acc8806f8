package testbed_test

import (
	"fmt"
	"testing"
	"time"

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
