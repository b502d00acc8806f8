package tunnel_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

func TestNothingWaitsForAFullQueue(t *testing.T) {
	w := newWorld(t)
	deaf := new(atomic.Bool)
	first, _ := w.relay(w.server, func(c net.Conn) net.Conn { return deafened{c, deaf} })
	second, _ := w.relay(w.server, nil)
	c := w.session(first)
	w.checkEcho(c, 10)
	deaf.Store(true)

	sink := w.listen(func(c net.Conn) { io.Copy(io.Discard, c) })
	var streams []*tunnel.Stream
	for range 24 {
		streams = append(streams, must(c.Open(w.ctx, sink)))
	}
	reader, halfCloser := must(c.Open(w.ctx, w.echo)), must(c.Open(w.ctx, w.echo))
	var calls sync.WaitGroup
	for _, stream := range streams {
		calls.Go(func() { stream.Write(make([]byte, 1<<20)) })
	}
	w.eventually("the send buffer is full", func() bool { return c.Present().Stream().Status().Unacked >= 2<<20 })
	must(c.Open(w.ctx, w.echo)).Close()
	calls.Go(func() { halfCloser.CloseWrite() })
	calls.Go(func() { reader.Read(make([]byte, 1)) })
	for _, stream := range append(streams, reader, halfCloser) {
		calls.Go(func() { stream.Close() })
	}
	if calls.Wait(); w.ctx.Err() != nil {
		t.Fatal("closing waited for the session's end")
	}

	c.Use(w.dial(second), false)
	w.eventually("the session has no streams", func() bool { return c.CloseIfIdle(time.Millisecond) })
}

func TestAnUploadThatCloseInterruptsIsNoCleanEnd(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	begun, ended := make(chan struct{}), make(chan error)
	stream := must(w.session(route).Open(w.ctx, w.listen(func(c net.Conn) {
		c.Read(make([]byte, 1))
		begun <- struct{}{}
		<-begun
		_, err := io.Copy(io.Discard, c)
		ended <- err
	})))
	go stream.Write(make([]byte, 64<<20))
	<-begun
	stream.Close()
	if close(begun); <-ended == nil {
		t.Error("the destination saw a clean end")
	}
}

// A net.Conn can be read again once its deadline has been moved.
func TestADownloadGoesOnAfterAReadDeadline(t *testing.T) {
	const size = 4 << 20
	for name, limit := range map[string]time.Duration{"control: the deadline does not pass": time.Minute, "it passes twice": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			route, _ := w.relay(w.server, nil)
			c := w.session(route)
			stream := must(c.Open(w.ctx, w.listen(func(c net.Conn) { c.Write(make([]byte, size)) })))
			var got int64
			var err error
			for _, limit := range []time.Duration{limit, limit, 10 * time.Second} {
				stream.SetReadDeadline(time.Now().Add(limit))
				time.Sleep(500 * time.Millisecond) // The application is busy.
				var more int64
				more, err = io.Copy(io.Discard, stream)
				got += more
			}
			if err != nil || got != size {
				t.Errorf("stuck at %d bytes of %d (%v), with the tunnel's status %+v", got, size, err, c.Status())
			}
		})
	}
}
