package tunnel

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

func TestStreamsShareASession(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	var streams sync.WaitGroup
	for _, size := range []int{0, 1, maxPayload, 100_000, 3 * window} {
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
	w.checkEcho(s, 2*window)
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
		Abort(c)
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
	for target, want := range map[string]Refusal{"example.org:80": ErrNotAllowed, "127.0.0.1:1": ErrRefused} {
		if _, err := io.ReadAll(must(s.Open(w.ctx, target))); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", target, err, want)
		}
	}
	w.checkEcho(s, 10)
}

// meddler lets a carrier work for some bytes from the portal, then hands every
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

func TestHostileRelayOnlyEndsItsCarrier(t *testing.T) {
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
			for carriers := 1; ; carriers++ {
				select {
				case <-s.Detached():
					if err := s.Attach(w.ctx, w.dial(route)); err != nil {
						t.Error(err)
						s.Close()
						<-done
						return
					}
				case <-done:
					if carriers < 3 {
						t.Errorf("only %d carriers were used", carriers)
					}
					return
				}
			}
		})
	}
}

func TestSilentCarrierIsNoticedWhileOnlyReading(t *testing.T) {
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
	<-s.Detached()
	if err := s.Err(); err != nil {
		t.Error("the session ended:", err)
	}
}

func TestStreamOpenedWhileDetached(t *testing.T) {
	w := newWorld(t)
	first, stop := w.relay(w.server, nil)
	second, _ := w.relay(w.server, nil)
	s := w.session(first)
	w.checkEcho(s, 10)
	stop()
	<-s.Detached()
	stream := must(s.Open(w.ctx, w.echo))
	must(stream.Write([]byte("late")))
	stream.CloseWrite()
	if err := s.Attach(w.ctx, w.dial(second)); err != nil {
		t.Fatal(err)
	}
	if got := must(io.ReadAll(stream)); string(got) != "late" {
		t.Errorf("got %q", got)
	}
}

func TestAnotherPortalDoesNotKnowTheSession(t *testing.T) {
	w := newWorld(t)
	first, _ := w.relay(w.server, nil)
	second, _ := w.relay(w.portal(0), nil)
	s := w.session(first)
	stream := must(s.Open(w.ctx, w.echo))
	c := w.dial(second)
	if err := s.Attach(w.ctx, c); !errors.Is(err, ErrUnknownSession) {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(stream); err == nil {
		t.Error("a stream of the lost session ended cleanly")
	}
	fresh := must(NewSession(c))
	defer fresh.Close()
	w.checkEcho(fresh, 10)
}

func TestAnotherOperatorNeverLearnsTheSessionsName(t *testing.T) {
	w := newWorld(t)
	first, _ := w.relay(w.server, nil)
	s := w.session(first)
	w.operator = ed25519.NewKeyFromSeed(random(32))
	other := w.portal(0)
	hellos := make(chan hello, 1)
	second, _ := w.relayWith(RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		var h hello
		binary.Read(tls.Server(c, other.tlsConfig(nil)), binary.BigEndian, &h)
		hellos <- h
	}})
	c := w.dial(second)
	if err := s.Attach(w.ctx, c); !errors.Is(err, ErrUnknownSession) {
		t.Error(err)
	}
	if c.Close(); (<-hellos).Session == s.id {
		t.Error("it was told")
	}
}

func TestDelayedHelloDoesNotUnseatTheCarrier(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	w.checkEcho(s, 10)
	if err := s.Attach(w.ctx, w.dial(route)); err != nil {
		t.Fatal(err)
	}
	if late := must(w.dial(route).resume(w.ctx, hello{version, s.id, 1, 0})); late.Known {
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
	if _, err := NewSession(w.dial(route)); !errors.As(err, new(*FullError)) {
		t.Errorf("a second session got %v", err)
	}
	// One that ignores the answer is ended.
	heedless := w.dial(route)
	binary.Write(heedless.inner, binary.BigEndian, hello{Version: version, Session: sessionID(random(16))})
	if said, _ := io.ReadAll(heedless.inner); len(said) < frameHeaderSize || frameKind(said[len(said)-frameHeaderSize]) != frameFull {
		t.Errorf("it was told %x", said)
	}
	w.checkEcho(first, 10)

	first.pipe.leg.closer.Close()
	w.eventually("a session takes the place of the detached one", func() bool {
		return w.dial(route).Full() == nil
	})
	w.checkEcho(w.session(route), 10)
}

func TestClosingThePortalEndsItsSessions(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	s := w.session(route)
	w.checkEcho(s, 10)
	w.server.Close()
	<-s.Done()
	if err := s.Err(); err != errPeerClosed {
		t.Error(err)
	}
}
