package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

const (
	// sessionLife is how long a session waits for its portal.
	sessionLife = 2 * time.Minute
	// failoverWithin is how long a relay in use may take to carry people to another portal.
	failoverWithin = 8 * time.Second
)

func TestAConnectionOutlastsACutOfItsPortal(t *testing.T) {
	t.Parallel()
	for _, cut := range tier.Pick([]time.Duration{12 * time.Second}, []time.Duration{12 * time.Second, time.Minute, 100 * time.Second}) {
		run(t, cut.String(), testbed.Plan{}, func(w *testbed.World) {
			p := w.People[0]
			heal := w.CutOff(w.FirstPortal(p.Relay()))
			time.Sleep(cut - p.AwaitNewConnection(failoverWithin))
			heal()
			if p.AwaitRelay(20 * time.Second); p.Broken() > 0 {
				w.T.Error("the connection broke")
			}
			w.Expect(testbed.Cost{})
		})
	}
}

// The client has yet to notice. A page or an error would do, since a program can try again.
func TestAConnectionThatIsOpenedJustAfterACutDoesNotWaitForThatPortal(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		w.CutOff(w.FirstPortal(p.Relay()))
		began := time.Now()
		if conn, err := p.Client.DialContext(w.T.Context(), "tcp", "192.0.2.80:7"); err == nil {
			defer conn.Close()
			conn.Write([]byte{1})
			conn.Read(make([]byte, 1))
		}
		if took := time.Since(began); took > 30*time.Second {
			w.T.Errorf("for %v it had neither an answer nor an error", took)
		}
	})
}

func TestAConnectionEndsAtOnceIfItsPortalIsKnownToBeGone(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testbed.Server){"killed": (*testbed.Server).Kill, "restarted": (*testbed.Server).Restart} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			p := w.People[0]
			end(w.FirstPortal(p.Relay()))
			if p.AwaitRelay(failoverWithin); p.Broken() != 1 {
				w.T.Errorf("the connection broke %d times", p.Broken())
			}
		})
	}
}

// leaveFirstPortal has a person's relay fail over, while its portal goes on running.
func leaveFirstPortal(w *testbed.World, p *testbed.Person) {
	w.Between(p.Relay(), w.FirstPortal(p.Relay()), memnet.Fault{Reset: true})
	p.AwaitNewConnection(failoverWithin)
}

func TestAConnectionOutlastsALostLinkBetweenItsPortals(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]bool{"before the handover": true, "during it": false} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			p := w.People[0]
			if !before {
				leaveFirstPortal(w, p)
				p.AwaitRelay(failoverWithin)
			}
			heal := w.Between(w.Portals[0], w.Portals[1], memnet.Fault{Drop: true})
			if time.Sleep(70 * time.Second); before { // Both have given the link up by now.
				leaveFirstPortal(w, p)
			}
			heal()
			if p.AwaitRelay(20 * time.Second); p.Broken() > 0 {
				w.T.Error("the connection broke")
			}
		})
	}
}

func TestAClientsOwnRequestsDoNotWaitForItsOldPortal(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Gateways: 1}, func(w *testbed.World) {
		p := w.People[0]
		lookUp := func() {
			began := time.Now()
			if _, err := p.Client.Lookup(w.T.Context()); err != nil || time.Since(began) > 2*time.Second {
				w.T.Errorf("a lookup took %v, and ended with %v", time.Since(began), err)
			}
		}
		lookUp()
		w.FirstPortal(p.Relay()).PowerOff()
		p.AwaitNewConnection(failoverWithin)
		lookUp()
	})
}
