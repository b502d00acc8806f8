package tunnel

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/admission"
)

func TestQueueAgainstASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q queue
		var all []byte
		within := func(t *rapid.T) uint64 { return rapid.Uint64Range(q.start, q.end).Draw(t, "offset") }
		size := rapid.OneOf(rapid.IntRange(0, 3*chunkSize), rapid.Just(chunkSize))
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				b := random(size.Draw(t, "size"))
				q.push(b)
				all = append(all, b...)
			},
			"discard": func(t *rapid.T) { q.discard(within(t)) },
			"peek": func(t *rapid.T) {
				got, offset := make([]byte, size.Draw(t, "size")), within(t)
				want := all[offset:min(int(offset)+len(got), len(all))]
				if n := q.peek(got, offset); !bytes.Equal(got[:n], want) {
					t.Fatal("wrong bytes")
				}
			},
			"": func(t *rapid.T) {
				if len(q.chunks) > q.len()/chunkSize+2 || q.len() == 0 && len(q.chunks) > 0 {
					t.Fatalf("%d chunks for %d bytes", len(q.chunks), q.len())
				}
			},
		})
	})
}

// A wire is one end of a carrier that counts its frames and can go silent.
type wire struct {
	net.Conn
	frames atomic.Int32
	silent *atomic.Bool
	held   atomic.Int64 // how long to delay the next write
}

func (w *wire) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(w.held.Swap(0)))
	if w.frames.Add(1); w.silent.Load() {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func (w *wire) Close() error {
	if w.silent.Load() {
		return w.SetDeadline(time.Now())
	}
	return w.Conn.Close()
}

// pair joins a client's stream to a portal's. It is for use on synctest's clock.
func pair(t *testing.T) (client, portal *resumable, up *wire) {
	near, far := net.Pipe()
	up = &wire{Conn: near, silent: new(atomic.Bool)}
	end := func(w *wire, lateAfter time.Duration) *resumable {
		r, a := newResumable(), &attachment{conn: w, closer: w, lateAfter: lateAfter, rhythm: rhythmOf(carrier.Shape(random(8)))}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.attach(a, 0)
		go a.run()
		t.Cleanup(func() { r.Close() })
		return r
	}
	return end(up, time.Second), end(&wire{Conn: far, silent: up.silent}, 0), up
}

func statusOf(r *resumable) Status {
	synctest.Wait()
	return (&session{stream: r}).status()
}

func TestIdleConnectionLivesOnFewPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, portal, up := pair(t)
		time.Sleep(time.Hour)
		if n := up.frames.Load(); n > 110 || statusOf(client).State != Up || statusOf(portal).State != Up {
			t.Errorf("the carrier was lost, or took %d pings", n)
		}
	})
}

func TestStalledReaderIsNoDeadConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, portal, _ := pair(t)
		go client.Write(make([]byte, 3*window))
		time.Sleep(time.Hour)
		if statusOf(client).State != Up {
			t.Fatal("the carrier was lost")
		}
		must(io.CopyN(io.Discard, portal, 3*window))
	})
}

func TestSilenceEndsTheConnectionThenTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, portal, up := pair(t)
		time.Sleep(10 * time.Minute)
		up.silent.Store(true)
		client.Write([]byte{1})
		time.Sleep(time.Second)
		if statusOf(client).State != Late {
			t.Error("the answer should be late")
		}
		time.Sleep(clientPatience)
		if statusOf(client).Err != ErrDown {
			t.Error("the client should have lost its connection, and only that")
		}
		time.Sleep(portalPatience + linger)
		if statusOf(client).Err != errNoConnection || statusOf(portal).Err != errNoConnection {
			t.Error("a session with no carrier did not end")
		}
	})
}

// FuzzPortal plays a client that sends anything at all inside the inner TLS:
// hellos, frames, and within them streams and targets.
func FuzzPortal(f *testing.F) {
	frame := func(h frameHeader, payload string) []byte {
		b := must(binary.Append(nil, binary.BigEndian, hello{Version: version}))
		b = append(b, make([]byte, frameHeaderSize)...)
		h.length = len(payload)
		h.put(b[len(b)-frameHeaderSize:])
		return append(b, payload...)
	}
	f.Add(frame(frameHeader{}, "\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x04\x03a:1"))
	f.Add(frame(frameHeader{kind: framePing, consumed: 1 << 40}, ""))
	f.Add(must(binary.Append(nil, binary.BigEndian, hello{version, sessionID{}, 1, 1})))
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	f.Fuzz(func(t *testing.T, sent []byte) {
		s := must(NewServer(ServerConfig{Admit: new(admission.Gate).AdmitOwner, Key: key, Dial: func(context.Context, string) (net.Conn, error) { return nil, ErrNotAllowed }}))
		defer s.Close()
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(sent), io.Discard}
		if l := (&attachment{conn: conn, closer: io.NopCloser(nil), rhythm: rhythmOf(carrier.Shape{})}); s.greet(l, Origin{}) != nil {
			l.run()
		}
	})
}

func isClosed(c <-chan struct{}) bool {
	synctest.Wait()
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAFalseAlarmMakesAClientPatientForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, up := pair(t)
		lateAfter := func(stall time.Duration) bool {
			time.Sleep(maxAckDelay)
			up.held.Store(int64(stall))
			client.Write([]byte{1})
			time.Sleep(stall - time.Millisecond)
			late := statusOf(client).State == Late
			time.Sleep(maxAckDelay)
			return late
		}
		const stall = 1500 * time.Millisecond
		if !lateAfter(stall) || lateAfter(stall) {
			t.Error("only the first of two stalls should be an alarm")
		}
		time.Sleep(10 * time.Minute)
		if !lateAfter(stall) {
			t.Error("prompt answers did not make up for it")
		}
	})
}
