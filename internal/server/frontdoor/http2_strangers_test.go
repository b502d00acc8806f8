package frontdoor

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/listener"
)

// Bug 2780: a front passes a request on in the pieces in which it comes, on a connection that others share.
func TestARequestInTinyPiecesCostsItsNeighboursNothing(t *testing.T) {
	const pieces = 4096
	withOrigin(t, func(o *origin) {
		p := o.player()
		p.post(1, "hold")
		begin(p.Framer, 3)
		for range pieces {
			p.WriteData(3, false, []byte{1})
		}
		p.WriteData(3, true, nil)
		if end, got, closed := p.after(time.Second, 3); closed || end != "whole" || got != pieces || o.running.Load() != 1 {
			o.t.Errorf("it ended with %q and %d bytes; closed %v, and %d still held", end, got, closed, o.running.Load())
		}
	})
}

// Bugs 4250, 5030 and 5031: by HTTP/1 a front's visitor can end no connection but their own.
func TestOnlyAServerThatIsPinnedOffersHTTP2(t *testing.T) {
	for pin, want := range map[record.Hash]string{Pin(record.Seed{}): "h2", {}: "", {1}: ""} {
		withOrigin(t, func(o *origin) {
			o.listed.Store(&record.Gateway{Pin: pin})
			if got := o.dial("h2", "http/1.1").ConnectionState().NegotiatedProtocol; got != want {
				o.t.Errorf("with the pin %.8v it speaks %q", pin, got)
			}
		})
	}
}

// Bugs 5032 and 5033: package http keeps each of these until its answer has been read, or its body has come.
func TestRequestsThatCannotBeEvictedAreFew(t *testing.T) {
	for name, fields := range map[string][]string{
		"forbidden": append(get[:8:8], "te", "x"),
		"too long":  append(get[:8:8], "a", strings.Repeat("X", maxHead-1000), "b", strings.Repeat("X", maxHead/2)),
		"trailers":  {":method", "POST", ":scheme", "https", ":authority", "door", ":path", "/", "trailer", "a,b,c"},
	} {
		withOrigin(t, func(o *origin) {
			p := o.player(http2.Setting{ID: http2.SettingInitialWindowSize})
			time.Sleep(time.Second)
			before := runtime.NumGoroutine()
			for i := range uint32(maxStreams) {
				head(p.Framer, 2*i+1, false, fields...)
			}
			time.Sleep(time.Second)
			more := runtime.NumGoroutine() - before
			if _, _, closed := p.after(handlerWait, 0); more > 2*maxUnhandled || !closed {
				o.t.Errorf("%s: %d more goroutines; closed %v", name, more, closed)
			}
		})
	}
}

// Bug 5037: each ping's answer is queued.
func TestAPeerThatReadsNothingIsNotReadFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn := pace(far, new(caller))
		go conn.Write([]byte("an answer"))
		go io.Copy(io.Discard, conn)
		synctest.Wait()
		var pings atomic.Int32
		go func() {
			io.WriteString(near, http2.ClientPreface)
			for w := http2.NewFramer(near, nil); pings.Load() < 1000 && w.WritePing(false, [8]byte{}) == nil; {
				pings.Add(1)
			}
		}()
		synctest.Wait()
		unread := pings.Load()
		go io.Copy(io.Discard, near)
		synctest.Wait()
		if near.Close(); unread != maxUnanswered || pings.Load() != 1000 {
			t.Errorf("it took %d pings while the peer read nothing, and %d in all", unread, pings.Load())
		}
	})
}

// Bug 2781: a reply that is never read must not keep a goroutine, however small it is.
func TestPeersThatTakeNoRepliesKeepFewGoroutines(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const peers = 2 * maxTransfers / maxStreams
		before := runtime.NumGoroutine()
		for range peers {
			p := o.player(http2.Setting{ID: http2.SettingInitialWindowSize})
			for i := range uint32(maxStreams) {
				head(p.Framer, 2*i+1, true, get...)
			}
		}
		time.Sleep(2 * resetWait)
		if more := runtime.NumGoroutine() - before; more > maxTransfers+10*peers {
			o.t.Errorf("%d more goroutines", more)
		}
	})
}

func resetBesideAHeldRequest(t *testing.T, pause time.Duration) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		p.post(1, "slow")
		for i := range uint32(10 * maxStreams) {
			begin(p.Framer, 2*i+3)
			p.WriteRSTStream(2*i+3, http2.ErrCodeCancel)
			time.Sleep(pause)
		}
		if end, _, _ := p.after(20*time.Second, 1); end != "whole" {
			o.t.Errorf("the held request ends with %q", end)
		}
	})
}

// Bug 2780: a front resets a stream when its client hangs up.
func TestAFloodOfResetsLetsHeldRequestsFinish(t *testing.T) {
	resetBesideAHeldRequest(t, time.Millisecond)
}

func TestABurstOfResetsLetsHeldRequestsFinish(t *testing.T) {
	resetBesideAHeldRequest(t, 0)
}

// overPipe serves one connection of HTTP/2 with no buffer between its ends, and so many places for transfers.
func overPipe(t *testing.T, places int64) (near net.Conn, d *door, o *origin, entrance *listener.Listener) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	o = &origin{t: t}
	d = &door{Config: o.config(), transfers: quota.NewPool(places), probe: newProbe()}
	entrance = listener.New(intakeListener{pipeListener{conn: far}, quota.NewPool(maxIntake)}, 1)
	conn, _ := entrance.Accept()
	c, handed := newCaller(conn.(*listener.Conn)), handedListener{entrance, make(chan net.Conn), t.Context().Done()}
	go d.httpServer(t.Context(), true).Serve(handed)
	handed.hand(secureConn{pace(conn, c), c})
	return near, d, o, entrance
}

// Only the reply is counted while it waits for a peer that does not take it.
func TestARequestsBodyIsDroppedBeforeItsReplyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, d, _, _ := overPipe(t, 1<<20)
		kept := make(chan weak.Pointer[byte], 1)
		d.Parse = func(body []byte) (Job, error) {
			kept <- weak.Make(&body[0])
			return func(context.Context) []byte { return bytes.Repeat(body[:1], 100<<10) }, nil
		}
		go io.Copy(io.Discard, near)
		io.WriteString(near, http2.ClientPreface)
		w := http2.NewFramer(near, nil)
		w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		begin(w, 1)
		w.WriteData(1, true, bytes.Repeat([]byte{1}, 1000))
		body := <-kept
		synctest.Wait()
		if runtime.GC(); body.Value() != nil {
			t.Error("it is kept")
		}
	})
}

// Bug 2781: the peer stops reading its socket, and goes on asking.
func TestAPeerThatDoesNotReadKeepsFewGoroutinesAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 8
		near, _, _, _ := overPipe(t, places)
		go io.Copy(io.Discard, near)
		io.WriteString(near, http2.ClientPreface)
		w := http2.NewFramer(near, nil)
		w.WriteSettings()
		time.Sleep(time.Second)
		near.SetReadDeadline(time.Now())
		near.SetWriteDeadline(time.Now().Add(resetWait / 10))
		synctest.Wait()

		before := runtime.NumGoroutine()
		for i := range uint32(4 * maxStreams) {
			if i < 2*places {
				begin(w, 2*i+1) // The first write to block is the reset of one of these.
			} else {
				head(w, 2*i+1, true, get...)
			}
			synctest.Wait()
		}
		more := runtime.NumGoroutine() - before
		time.Sleep(2 * resetWait)
		if left := runtime.NumGoroutine() - before; more > 2*(maxUnanswered+places) || left > 0 {
			t.Errorf("%d more goroutines, and later %d", more, left)
		}
	})
}

func TestAFloodOfFramesKeepsNoGoroutine(t *testing.T) {
	for name, send := range map[string]func(w *http2.Framer, i uint32){
		"pings":    func(w *http2.Framer, _ uint32) { w.WritePing(false, [8]byte{}) },
		"settings": func(w *http2.Framer, _ uint32) { w.WriteSettings() },
		"windows":  func(w *http2.Framer, _ uint32) { w.WriteWindowUpdate(0, 1) },
		"resets":   func(w *http2.Framer, i uint32) { begin(w, 2*i+1); w.WriteRSTStream(2*i+1, 0) },
		"empty data": func(w *http2.Framer, i uint32) {
			if i == 0 {
				begin(w, 1)
			}
			w.WriteData(1, false, nil)
		},
		"continuations": func(w *http2.Framer, i uint32) {
			if i == 0 {
				w.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			}
			w.WriteContinuation(1, false, []byte{0, 1, 'a', 1, 'b'})
		},
	} {
		withOrigin(t, func(o *origin) {
			p, before := o.player(), runtime.NumGoroutine()
			for i := range uint32(8192) {
				send(p.Framer, i)
			}
			_, _, closed := p.after(5*time.Second, 0)
			if more := runtime.NumGoroutine() - before; more > 10 || name == "continuations" && !closed {
				o.t.Errorf("after a flood of %s: %d more goroutines; closed %v", name, more, closed)
			}
			if status, _ := o.client("h2")("POST", []byte("next")); status != http.StatusOK {
				o.t.Errorf("after a flood of %s, the next gets %d", name, status)
			}
		})
	}
}

// Bug 4555.
func TestAPanicIsCountedAndLogged(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.metrics.Check("up", func() error { return nil })
		show := func(path string) string {
			page := httptest.NewRecorder()
			o.metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "http://127.0.0.1"+path, nil))
			return page.Body.String()
		}
		if health := show("/healthz"); health != "ok\n" {
			o.t.Errorf("before: %q", health)
		}
		for range 3 {
			o.client("h2")("POST", []byte("panic"))
		}
		if health := show("/healthz"); !strings.HasPrefix(health, "ok\nwarning: panics") || strings.Contains(show("/metrics"), "door_panics_total 0") {
			o.t.Errorf("/healthz says %q, and /metrics %q", health, show("/metrics"))
		}
		if log := o.log.String(); strings.Count(log, "in a job") != 1 || !strings.Contains(log, "(*origin).config") {
			o.t.Errorf("the log has %q", log)
		}
	})
}

// Bug 4251: shedding stops updates, and excuses failed checks of health.
func TestAMissingPartIsNoSignOfOverload(t *testing.T) {
	withOrigin(t, func(o *origin) {
		last := append(append([]byte{0xff}, make([]byte, len(gatewayhttp.PartID{}))...), 1, 1, 'x')
		if status, _ := o.client("h2")("POST", last); status != http.StatusServiceUnavailable || o.shed.Load() != 0 {
			o.t.Errorf("status %d, and %d shed", status, o.shed.Load())
		}
	})
}

// Whatever a peer sends, its connection leaves nothing behind.
func FuzzHTTP2(f *testing.F) {
	var seed bytes.Buffer
	w := http2.NewFramer(&seed, nil)
	w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}, http2.Setting{ID: http2.SettingHeaderTableSize, Val: 50})
	for id, body := range []string{"hello", "hold", "large", ""} {
		begin(w, uint32(2*id+1), hpack.HeaderField{Name: "x-forwarded-for", Value: "192.0.2.9"})
		w.WriteDataPadded(uint32(2*id+1), body != "", []byte(body), []byte{0})
	}
	w.WriteWindowUpdate(1, 9)
	w.WritePing(false, [8]byte{})
	w.WriteRSTStream(3, 0)
	f.Add(seed.Bytes(), true)
	f.Add(seed.Bytes(), false)
	f.Fuzz(func(t *testing.T, frames []byte, reads bool) {
		synctest.Test(t, func(t *testing.T) {
			near, d, o, entrance := overPipe(t, 8)
			if reads {
				go io.Copy(io.Discard, near)
			}
			go near.Write(append([]byte(http2.ClientPreface), frames...))
			time.Sleep(time.Minute)
			if reads {
				near.Close()
			}
			time.Sleep(2 * time.Hour)
			if d.transfers.Held() != 0 || o.running.Load() != 0 || entrance.Len() != 0 {
				t.Errorf("%d places, %d jobs and %d connections are left", d.transfers.Held(), o.running.Load(), entrance.Len())
			}
		})
	})
}

// A pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	conn net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return l.conn, nil }
func (l pipeListener) Close() error              { return nil }
func (l pipeListener) Addr() net.Addr            { return l.conn.LocalAddr() }
