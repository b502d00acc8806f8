package discover

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

func TestALookupWaitsAMomentForItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := record.DefaultParams(time.Now())
		council, err := standin.NewCouncil(p, []string{"council:1"}, []string{"127.0.0.1:1"}, record.Gateway{URL: "https://gateway/"})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Until(p.Start(1).Add(-lookup.Margin)))
		h := new(host.Host)
		c := New(Config{Host: h, Clock: h.NewClock(), Network: council.Network})
		defer c.Close()
		c.clock.Set(time.Now())
		l := &epochLookup{id: new(wallet.Identity), tally: lookup.New(council.Network, council.Shard(1, 0), council.RegionSecret(1, 0), []int{0})}
		reply := message.Answer(&message.Found{Records: [][]byte{council.Register(0, 1, p.Start(1).Add(p.Lease))}})
		reply.Time = time.Now()
		l.tally.Add(0, reply, host.Steady(), host.Steady())
		if l.evaluate(c); l.Majority {
			t.Error("it is complete before its epoch")
		}
		if l.awaitEpoch(t.Context(), c); !l.Majority || time.Since(p.Start(1)) > lookup.Margin {
			t.Errorf("complete: %v, %v into the epoch", l.Majority, time.Since(p.Start(1)))
		}
	})
}
