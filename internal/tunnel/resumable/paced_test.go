package resumable

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/line"
)

// A pacedWriter is a relay that gives a client so many bytes a second. They arrive in turns, but can be read only a record at a time.
type pacedWriter struct {
	net.Conn
	rate     int
	arrivals *line.Progress
}

func (w pacedWriter) Write(p []byte) (int, error) {
	for turn := range slices.Chunk(p, smallFrame) {
		time.Sleep(time.Duration(len(turn)) * time.Second / time.Duration(w.rate))
		w.arrivals.Note()
	}
	return w.Conn.Write(p)
}

// A client leaves a connection that is late. At a relay's cap the next is no better, and in the end it pays to move.
func TestAFairShareOfARelayIsNoStall(t *testing.T) {
	download := func(t *testing.T, rate int) {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			client, portal := New(new(zeros)), New(new(zeros))
			defer time.Sleep(time.Hour) // until all have ended
			defer client.Fail(io.ErrClosedPipe)
			defer portal.Fail(io.ErrClosedPipe)
			timing := Timing{AckDelay: maxAckDelay, FirstPing: time.Second, IdlePing: minIdlePing}
			arrivals := new(line.Progress)
			up := &Conn{Transport: near, Closer: near, Timing: timing, LateAfter: 500 * time.Millisecond, Heard: arrivals.Last}
			client.Connect(t.Context(), SessionID{}, up)
			go up.Run()
			var hello Hello
			binary.Read(far, binary.BigEndian, &hello)
			down := &Conn{Transport: pacedWriter{far, rate, arrivals}, Closer: far, Timing: timing}
			portal.Accept(hello, down)
			go down.Run()
			send(portal, 30*rate)
			for range 200 {
				if time.Sleep(100 * time.Millisecond); client.Status().Late {
					t.Errorf("it is late after %d bytes, though they keep coming", client.Status().Received)
					return
				}
			}
		})
	}
	t.Run("control, a large share", func(t *testing.T) { download(t, 100<<10) })
	t.Run("the least that the council allows for", func(t *testing.T) { download(t, 8<<10) })
}
