package tunnel_test

import (
	"io"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// A stream no longer counts once both ends have closed their sending halves, though its bytes
// are still unread. The session then counts as finished, and is closed by a redial or a hang-up.
func TestAnUnreadDownloadOutlivesItsFinishedSession(t *testing.T) {
	const size = 250_000
	for name, event := range map[string]func(*world, *tunnel.Client, tunnel.Route){
		"control: nothing happens": func(*world, *tunnel.Client, tunnel.Route) {},
		"a redial":                 func(w *world, c *tunnel.Client, r tunnel.Route) { c.Use(w.dial(r), false) },
		"an idle hang-up":          func(_ *world, c *tunnel.Client, _ tunnel.Route) { c.CloseIfIdle(100 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			route, _ := w.relay(w.server, nil)
			c := w.session(route)
			stream := must(c.Open(w.ctx, w.listen(func(c net.Conn) {
				io.ReadAll(c)
				c.Write(make([]byte, size))
			})))
			stream.Write([]byte("the request"))
			stream.CloseWrite()
			time.Sleep(time.Second) // The reader is slow.
			event(w, c, route)
			time.Sleep(200 * time.Millisecond)
			if got, err := io.Copy(io.Discard, stream); err != nil || got != size {
				t.Errorf("read %d bytes of %d: %v", got, size, err)
			}
		})
	}
}

// "Close lets the other end read all that was written." But the client counts bytes as delivered once
// the portal has buffered them, and the portal resets every destination when the session ends.
func TestAnIdleHangUpWaitsForAClosedUpload(t *testing.T) {
	const size = 240_000
	for name, hangUp := range map[string]bool{"control: no hang-up": false, "an idle hang-up": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			route, _ := w.relay(w.server, nil)
			c := w.session(route)
			type outcome struct {
				n   int64
				err error
			}
			read, got := make(chan struct{}), make(chan outcome, 1)
			stream := must(c.Open(w.ctx, w.listen(func(c net.Conn) {
				<-read // The destination is slow.
				n, err := io.Copy(io.Discard, c)
				got <- outcome{n, err}
			})))
			must(stream.Write(make([]byte, size)))
			if err := stream.Close(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if hangUp {
				c.CloseIfIdle(100 * time.Millisecond)
			}
			time.Sleep(300 * time.Millisecond)
			close(read)
			if o := <-got; o.err != nil || o.n != size {
				t.Errorf("Write and Close succeeded, but the destination read %d bytes of %d: %v", o.n, size, o.err)
			}
		})
	}
}

// fillAndReset writes until nothing more is taken, and then resets the connection.
func fillAndReset(c net.Conn) (written int) {
	for {
		c.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		n, err := c.Write(make([]byte, 64<<10))
		if written += n; err != nil {
			tunnel.Abort(c)
			return written
		}
	}
}

// The kernel reports a reset once, to the first call that meets it. If that is Join's Write,
// Join drops the error, and its next Read finds an end of file, which it passes on as one.
func TestAResetThatMeetsAWriteIsNoCleanEnd(t *testing.T) {
	for name, says := range map[string]string{"control: the client is silent": "", "the client sends one byte": "x"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			route, _ := w.relay(w.server, nil)
			written := make(chan int)
			stream := must(w.session(route).Open(w.ctx, w.listen(func(c net.Conn) { written <- fillAndReset(c) })))
			sent := <-written
			time.Sleep(100 * time.Millisecond)
			_, writeErr := stream.Write([]byte(says))
			time.Sleep(200 * time.Millisecond)
			got, readErr := io.Copy(io.Discard, stream)
			if writeErr == nil && readErr == nil {
				t.Errorf("the destination wrote %d bytes and reset; the client read %d and a clean end, and no call failed", sent, got)
			}
		})
	}
}
