package tunnel_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

func TestStreamsShareASession(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	var streams sync.WaitGroup
	for _, size := range []int{0, 1, resumable.NextWriteSize(resumable.Window), 100_000, 3 * resumable.Window} {
		streams.Go(func() { w.checkEcho(s, size) })
	}
	streams.Wait()
	s.Close()
	w.eventually("the portal forgets a closed session", func() bool { return w.server.Sessions() == 0 })
}

func TestStalledStreamHoldsUpNoOther(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	ended := make(chan struct{})
	unread := must(s.Open(w.ctx, w.listen(func(c net.Conn) {
		for err := error(nil); err == nil; _, err = c.Write(make([]byte, 1<<16)) {
		}
		close(ended)
	})))
	w.checkEcho(s, 2*resumable.Window)
	unread.Close()
	select {
	case <-ended:
	case <-w.ctx.Done():
		t.Fatal("the portal kept downloading for a closed stream")
	}
}

func TestCloseDeliversWhatWasWritten(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	got := make(chan []byte, 1)
	stream := must(w.session(route).Open(w.ctx, w.listen(func(c net.Conn) {
		b, _ := io.ReadAll(c)
		got <- b
	})))
	sent := random(200_000)
	must(stream.Write(sent))
	stream.Close()
	if !bytes.Equal(<-got, sent) {
		t.Error("the destination did not get all that was written")
	}
}

func TestBrokenDestinationIsNoCleanEnd(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	stream := must(w.session(route).Open(w.ctx, w.listen(func(c net.Conn) {
		c.Read(make([]byte, 1))
		tunnel.Abort(c)
	})))
	stream.Write([]byte{0})
	if _, err := io.ReadAll(stream); err == nil {
		t.Error("a reset looked like the end of the stream")
	}
}

func TestRefusals(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	for target, want := range map[string]tunnel.Refusal{"example.org:80": tunnel.ErrNotAllowed, "127.0.0.1:1": tunnel.ErrRefused} {
		if _, err := io.ReadAll(must(s.Open(w.ctx, target))); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", target, err, want)
		}
	}
	w.checkEcho(s, 10)
}

// meddler lets a connection work for some bytes from the portal, then hands every
// write to spoil.
type meddler struct {
	net.Conn
	honest int
	spoil  func(c net.Conn, p []byte)
}

func (m *meddler) Write(p []byte) (int, error) {
	if m.honest -= len(p); m.honest > 0 {
		return m.Conn.Write(p)
	}
	m.spoil(m.Conn, bytes.Clone(p))
	return len(p), nil
}

func TestHostileRelayOnlyEndsItsConnection(t *testing.T) {
	tier.Slow(t)
	for name, spoil := range map[string]func(net.Conn, []byte){
		"cuts":     func(c net.Conn, p []byte) { c.Write(p[:len(p)/2]); c.Close() },
		"alters":   func(c net.Conn, p []byte) { p[len(p)/2] ^= 1; c.Write(p) },
		"replays":  func(c net.Conn, p []byte) { c.Write(p); c.Write(p) },
		"swallows": func(net.Conn, []byte) {},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			route, _ := w.relay(w.server, func(c net.Conn) net.Conn { return &meddler{c, 2 << 20, spoil} })
			s := w.session(route)
			done := make(chan struct{})
			go func() {
				defer close(done)
				w.checkEcho(s, 5<<20)
			}()
			for connections := 1; ; {
				select {
				case <-s.Changed():
					if s.Status().State != tunnel.Up {
						s.Use(w.dial(route), false)
						connections++
					}
				case <-done:
					if connections < 3 {
						t.Errorf("only %d connections were used", connections)
					}
					return
				}
			}
		})
	}
}

func TestSilentConnectionIsNoticedWhileOnlyReading(t *testing.T) {
	w := newWorld(t)
	var silent atomic.Bool
	route, _ := w.relay(w.server, func(c net.Conn) net.Conn {
		return &meddler{Conn: c, spoil: func(c net.Conn, p []byte) {
			if !silent.Load() {
				c.Write(p)
			}
		}}
	})
	s := w.session(route)
	w.checkEcho(s, 10)
	silent.Store(true)
	w.awaitState(s, tunnel.Late)
}

func TestWhatWasSentIntoSilenceArrivesOnce(t *testing.T) {
	w := newWorld(t)
	var silent atomic.Bool
	first, _ := w.relay(w.server, func(c net.Conn) net.Conn {
		return &meddler{Conn: c, spoil: func(c net.Conn, p []byte) {
			if !silent.Load() {
				c.Write(p)
			}
		}}
	})
	second, _ := w.relay(w.server, nil)
	s := w.session(first)
	w.checkEcho(s, 10)
	silent.Store(true) // The portal still gets all that follows, and so gets it twice.
	stream, sent := must(s.Open(w.ctx, w.echo)), random(100_000)
	must(stream.Write(sent))
	stream.CloseWrite()
	w.awaitState(s, tunnel.Late)
	s.Use(w.dial(second), false)
	if !bytes.Equal(must(io.ReadAll(stream)), sent) {
		t.Error("the echo differs")
	}
}

func TestAForgottenSessionEnds(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	stream := must(s.Open(w.ctx, w.echo))
	*s.Present().ID() = resumable.SessionID{}
	s.Use(w.dial(route), false)
	if _, err := io.ReadAll(stream); err == nil || w.awaitState(s, tunnel.Down).Err != resumable.ErrPeerClosed {
		t.Errorf("the stream ended with %v, and the session with %v", err, s.Status().Err)
	}
	s.Use(w.dial(route), false)
	w.checkEcho(s, 10)
}

func TestDelayedHelloDoesNotUnseatTheConnection(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	w.checkEcho(s, 10)
	must(s.Open(w.ctx, w.echo))
	s.Use(w.dial(route), false)
	w.checkEcho(s, 10)
	status := s.Present().Stream().Status()
	late := resumable.Hello{Version: resumable.Version, Session: *s.Present().ID(), Turn: 1, Received: status.Received}
	if must(w.heedless(route, late)) != frameClose {
		t.Error("the portal took a hello of a past turn")
	}
	w.checkEcho(s, 10)
}

func TestFullPortalEvictsOnlyDetachedSessions(t *testing.T) {
	w := newWorld(t)
	server := w.portal(1)
	route, _ := w.relay(server, nil)
	first := w.session(route)
	w.checkEcho(first, 10)
	if w.refusal(route) == nil {
		t.Error("a second session was not refused")
	}
	// One that ignores the answer is ended.
	if said, err := w.heedless(route, resumable.Hello{Version: resumable.Version, Session: resumable.SessionID(random(16))}); said != frameEvict {
		t.Errorf("it was told %v, error %v", said, err)
	}
	w.checkEcho(first, 10)

	first.Present().Stream().Disconnect()
	w.eventually("a session takes the place of the detached one", func() bool {
		return w.refusal(route) == nil
	})
	w.checkEcho(w.session(route), 10)
}

func TestClosingThePortalEndsItsSessions(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	w.checkEcho(s, 10)
	w.server.Close()
	if err := w.awaitState(s, tunnel.Down).Err; err != resumable.ErrPeerClosed {
		t.Error(err)
	}
}

// The portal has acted on a session and ended it, and its client has heard nothing.
func TestAnUnansweredRequestIsNotRepeated(t *testing.T) {
	w := newWorld(t)
	server := w.portal(1)
	var silent atomic.Bool
	first, stop := w.relay(server, func(c net.Conn) net.Conn {
		return &meddler{Conn: c, spoil: func(c net.Conn, p []byte) {
			if !silent.Load() {
				c.Write(p)
			}
		}}
	})
	second, _ := w.relay(server, nil)
	var requests atomic.Int32
	conn := w.dial(first)
	silent.Store(true)
	c := tunnel.Over(conn)
	defer c.Close()
	stream := must(c.Open(w.ctx, w.listen(func(net.Conn) { requests.Add(1) })))
	w.eventually("the request arrives", func() bool { return requests.Load() == 1 })
	stop()
	w.eventually("another session takes its place", func() bool { return w.refusal(second) == nil })
	other := w.session(second)
	w.checkEcho(other, 10)
	other.Close()
	w.eventually("the portal is empty", func() bool { return server.Sessions() == 0 })
	c.Use(w.dial(second), false)
	if _, err := io.ReadAll(stream); err == nil || requests.Load() != 1 {
		t.Errorf("the stream ended with %v, after %d requests", err, requests.Load())
	}
}
