package testbed_test

import (
	"io"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// The relay restarts, so the portal's two minutes begin before the client's.
func TestARequestThatWaitedForTheLineIsNotPutOnALostSession(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		heal := w.CutOff(p)
		p.Relay().Restart()
		time.Sleep(sessionLife + 5*time.Second)
		time.AfterFunc(2*time.Second, heal)
		conn, err := p.Client.DialContext(w.T.Context(), "tcp", "192.0.2.80:7")
		if err != nil {
			w.T.Fatal(err)
		}
		defer conn.Close()
		conn.Write([]byte("page"))
		if _, err := io.ReadFull(conn, make([]byte, 4)); err != nil {
			w.T.Errorf("the connection was accepted, and then: %v", err)
		}
	})
}

func TestAConnectionOutlastsABriefRefusalBetweenItsPortals(t *testing.T) {
	t.Parallel()
	outlastRefusal(t, 4*time.Second, func(*testbed.World) {})
}

func TestAConnectionOutlastsALongRefusalBetweenItsPortals(t *testing.T) {
	t.Parallel()
	outlastRefusal(t, 20*time.Second, func(*testbed.World) {})
}

// Bug 1702.
func TestAConnectionOutlastsALongRefusalWhileTheCouncilIsDown(t *testing.T) {
	t.Parallel()
	outlastRefusal(t, 20*time.Second, func(w *testbed.World) { w.Members.Kill() })
}

// Bug 1702.
func TestAConnectionOutlastsALongRefusalByAPortalThatOnlyGatewaysHear(t *testing.T) {
	t.Parallel()
	outlastRefusal(t, 20*time.Second, func(w *testbed.World) {
		w.Between(w.FirstPortal(w.People[0].Relay()), w.Members, memnet.Fault{Reset: true})
	})
}

func TestAConnectionOutlastsALongRefusalByAPortalThatNobodyHears(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1702, "the connection broke")
	outlastRefusal(t, 20*time.Second, func(w *testbed.World) {
		heal := w.Between(w.FirstPortal(w.People[0].Relay()), append(w.Members.But(), w.Gateways...), memnet.Fault{Reset: true})
		time.AfterFunc(20*time.Second, heal)
	})
}

func outlastRefusal(t *testing.T, lasts time.Duration, meanwhile func(*testbed.World)) {
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		leaveFirstPortal(w, p)
		p.AwaitRelay(failoverWithin)
		meanwhile(w)
		heal := w.Between(w.Portals[0], w.Portals[1], memnet.Fault{Reset: true})
		time.Sleep(lasts)
		heal()
		if p.AwaitRelay(failoverWithin); p.Broken() > 0 {
			w.T.Error("the connection broke")
		}
	})
}
