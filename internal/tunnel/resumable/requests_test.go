package resumable

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
)

func TestByRequestsAResumingClientPingsOnlyIfItMustHear(t *testing.T) {
	for repeated, wantPing := range map[int]bool{0: true, 100: false, 20 * maxRepeated: true} {
		synctest.Test(t, func(t *testing.T) {
			client, portal, up := pair(t)
			up.silent.Store(true)
			send(client, repeated)
			synctest.Wait()

			near, far := net.Pipe()
			timing := TimingOf(carrier.Shape(random(8)))
			resumed := &Conn{Transport: near, Closer: near, LateAfter: time.Second, Timing: timing.ByRequests(), ByRequests: true}
			client.Connect(t.Context(), SessionID{}, resumed)
			go resumed.Run()
			far.Read(make([]byte, 100)) // the hello
			accepted := &Conn{Transport: far, Closer: far, Timing: timing.Unhurried()}
			portal.Accept(Hello{Turn: 1}, accepted)
			go accepted.Run()

			if answered, got := statusOf(client).Answered, statusOf(portal).Received; answered != wantPing || got != uint64(repeated) {
				t.Errorf("with %d bytes to repeat, answered at once is %v, and the portal has %d", repeated, answered, got)
			}
			if time.Sleep(maxAckDelay); !statusOf(client).Answered {
				t.Errorf("with %d bytes to repeat it has no answer", repeated)
			}
		})
	}
}
