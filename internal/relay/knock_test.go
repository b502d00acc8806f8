package relay

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
)

// TCP alone would try again after 1 s, 3 s and 7 s.
func TestARelayFindsItsPathAsSoonAsThatIsBack(t *testing.T) {
	for _, oneWay := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
		knockThrough(t, oneWay)
	}
}

func knockThrough(t *testing.T, oneWay time.Duration) {
	const ingress = "11.0.0.1:443"
	for _, down := range []time.Duration{0, 3100 * time.Millisecond, 4900 * time.Millisecond, time.Minute} {
		fakeclock.Run(t, func(t *testing.T) {
			network := memnet.New(oneWay)
			ln, err := network.Host("11.0.0.1").Listen(ingress)
			if err != nil {
				t.Fatal(err)
			}
			defer ln.Close()
			in := &instance{relay: &relay{Config: Config{Host: network.Host("12.0.0.1")}}}
			defer time.AfterFunc(down, network.Isolate(netip.MustParseAddr("12.0.0.1"))).Stop()
			began := time.Now()
			err = in.awaitPath(t.Context(), ingress, began.Add(knockFor))
			if took := time.Since(began); (err == nil) != (down < knockFor) || took > min(down, knockFor)+knockEvery+2*oneWay {
				t.Errorf("at %v, with the line down for %v, it returned %v after %v", oneWay, down, err, took)
			}
		})
	}
}
