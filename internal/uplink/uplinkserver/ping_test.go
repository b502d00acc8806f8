package uplinkserver

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// A line counts what is written to it, and drops that once it is cut.
type line struct {
	net.Conn
	writes atomic.Int32
	cut    atomic.Bool
}

func (l *line) Write(p []byte) (int, error) {
	l.writes.Add(1)
	if l.cut.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

// onUplink runs a test on a simulated clock. The line is what the portal writes to.
func onUplink(t *testing.T, test func(t *testing.T, relay, portal *uplink.Uplink, down *line)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		down := &line{Conn: far}
		relay, err := uplink.RelayEnd(near, carrier.Shape{1})
		if err != nil {
			t.Fatal(err)
		}
		defer relay.Close()
		portal, err := PortalEnd(down, carrier.Shape{1}, quota.NewPool(1<<20).Open(nil, nil))
		if err != nil {
			t.Fatal(err)
		}
		defer portal.Close()
		time.Sleep(time.Second)
		test(t, relay, portal, down)
	})
}

func TestIdleUplinkIsSeldomPinged(t *testing.T) {
	onUplink(t, func(t *testing.T, _, _ *uplink.Uplink, down *line) {
		time.Sleep(time.Hour)
		if gap := time.Hour / time.Duration(down.writes.Load()); gap < 3*time.Second || gap > 25*time.Second {
			t.Errorf("the portal wrote every %v", gap)
		}
	})
}

func TestSilenceCountsOnlyWhileAnAnswerIsOwed(t *testing.T) {
	onUplink(t, func(t *testing.T, relay, _ *uplink.Uplink, down *line) {
		down.cut.Store(true)
		time.Sleep(2 * uplink.Quiet)
		if silence := relay.Silence(); silence != 0 {
			t.Errorf("with nothing sent, the silence is %v", silence)
		}
		if _, err := relay.OpenForward(t.Context(), uplink.ClientGroups{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(uplink.Quiet)
		if silence := relay.Silence(); silence != uplink.Quiet {
			t.Errorf("%v after a stream was opened, the silence is %v", uplink.Quiet, silence)
		}
		time.Sleep(2 * 30 * time.Second)
		select {
		case <-relay.Done():
		default:
			t.Error("the uplink was never abandoned")
		}
	})
}

func TestSilenceCountsFromTheFirstTrafficThatIsLeftUnanswered(t *testing.T) {
	onUplink(t, func(t *testing.T, relay, portal *uplink.Uplink, down *line) {
		portal.PingWithTraffic()
		stream, err := relay.OpenForward(t.Context(), uplink.ClientGroups{})
		if err != nil {
			t.Fatal(err)
		}
		go io.Copy(io.Discard, stream)
		accepted, err := portal.Accept()
		if err != nil {
			t.Fatal(err)
		}
		for _, cut := range []bool{false, true} {
			time.Sleep(time.Second)
			down.cut.Store(cut)
			writes := down.writes.Load()
			accepted.Write([]byte("a chunk"))
			time.Sleep(time.Second)
			if silence := portal.Silence(); cut != (silence == time.Second) || cut != portal.IsOwed() {
				t.Errorf("with the line cut (%v), the silence is %v", cut, silence)
			}
			if more := down.writes.Load() - writes; more > 1 {
				t.Errorf("the chunk and its ping took %d writes", more)
			}
		}
	})
}
