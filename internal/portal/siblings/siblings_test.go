package siblings

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// A script is what a sibling answers, and when.
type script struct {
	after time.Duration
	saw   uplink.Seen
}

func (s script) start(t *testing.T, key record.Key, asked *atomic.Int32) Sibling {
	near, far := net.Pipe()
	link, _ := uplink.RelayEnd(near, carrier.Shape{})
	end, _ := uplinkserver.PortalEnd(far, carrier.Shape{}, quota.NewPool(1<<20).Open(nil, nil))
	t.Cleanup(func() { link.Close(); end.Close() })
	go func() {
		if stream, err := end.Accept(); err == nil {
			if asked.Add(1); host.Sleep(t.Context(), s.after) {
				uplink.Send(stream, &s.saw)
			}
		}
	}()
	return Sibling{key, link, true}
}

func TestALookWaitsForNoSiblingThatIsDownAndTrustsNoneThatLies(t *testing.T) {
	const wait = time.Second
	relay := record.Seed{1}.Signer()
	says := func(after time.Duration, s uplink.Sighting) script { return script{after, uplink.Seen{Sighting: s}} }
	has := func(portal record.Key) script {
		return script{0, uplink.Seen{Consent: new(relay.Sign(message.Consent(record.Hash{}, portal)))}}
	}
	misses, hangs := says(wait, uplink.Missed), says(time.Hour, uplink.Reached)
	for name, c := range map[string]struct {
		siblings []script
		want     liveness.Outcome
		within   time.Duration
	}{
		"there is none":         {nil, liveness.Unsure, 0},
		"many miss it":          {[]script{misses, misses, misses, misses}, liveness.Failed, wait},
		"one hangs":             {[]script{hangs, misses}, liveness.Failed, wait + linger},
		"both hang":             {[]script{hangs, hangs}, liveness.Unsure, wait + liveness.LookSlack},
		"one misses it at once": {[]script{says(0, uplink.Missed), says(wait, uplink.Reached)}, liveness.Passed, wait},
		"one is unsure at once": {[]script{says(0, uplink.Unsure), misses}, liveness.Failed, wait},
		"one has no controls":   {[]script{misses, says(wait, uplink.Unchecked)}, liveness.Failed, wait},
		"one has it":            {[]script{has(record.Key{0}), misses}, liveness.Elsewhere, 0},
		"one only says so":      {[]script{has(record.Key{9}), misses}, liveness.Failed, wait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var all []Sibling
				var asked atomic.Int32
				for i, s := range c.siblings {
					all = append(all, s.start(t, record.Key{byte(i)}, &asked))
				}
				began := time.Now()
				got := Look(t.Context(), Onlookers(all, relay.Key()), record.Hash{}, &uplink.Look{Relay: relay.Key(), Wait: wait})
				if got != c.want || time.Since(began) > c.within || asked.Load() > 2 {
					t.Errorf("outcome %d after %v, from %d siblings", got, time.Since(began), asked.Load())
				}
			})
		})
	}
}
