package frontdoor

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/limit/quota"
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

// Bug 4250: a front passes on long headers too, whatever the server's setting says.
func TestLongHeadersCostTheirNeighboursNothing(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		p.post(1, "slow")
		for i, size := range []int{9000, 20_000, 128 << 10} {
			id := uint32(2*i + 3)
			begin(p.Framer, id, hpack.HeaderField{Name: "a", Value: strings.Repeat("X", size)})
			if end, _, closed := p.after(time.Second, id); end != "431" || closed {
				o.t.Errorf("%d bytes: it ended with %q; closed %v", size, end, closed)
			}
		}
		if end, _, _ := p.after(10*time.Second, 1); end != "whole" {
			o.t.Errorf("the neighbour has ended with %q", end)
		}
	})
}

// Each byte here is a whole field, which the server keeps until the headers end.
func TestHeadersThatNeverEndAreBounded(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const most = maxTransfers * placeSize / decodedHead
		var strangers []*player
		for range most + 20 {
			p := o.player()
			p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: bytes.Repeat([]byte{0x80 | 21}, 4000)})
			strangers = append(strangers, p)
		}
		time.Sleep(5 * time.Second)
		open := 0
		for _, p := range strangers {
			if _, _, closed := p.after(0, 0); !closed {
				open++
			}
		}
		if open > most || open < most/2 {
			o.t.Errorf("%d are kept, and there is room for %d", open, most)
		}
	})
}

type readerConn struct {
	net.Conn
	r io.Reader
}

func (c readerConn) Read(p []byte) (int, error) { return c.r.Read(p) }

func TestHeadersCountOnlyUntilTheirLastFrame(t *testing.T) {
	sent := bytes.NewBufferString(http2.ClientPreface)
	w := http2.NewFramer(sent, nil)
	w.WriteSettings()
	begin(w, 1)
	w.WriteData(1, true, make([]byte, 100))
	from := sent.Len() + frameHeaderSize
	begin(w, 3, hpack.HeaderField{Name: "a", Value: strings.Repeat("X", 2*frameSize)})
	until := sent.Len()
	w.WriteData(3, true, nil)
	for name, pieces := range map[string]func(io.Reader) io.Reader{"bytes": iotest.OneByteReader, "halves": iotest.HalfReader} {
		pool := quota.NewPool(maxTransfers)
		conn := watchHeads(readerConn{r: pieces(bytes.NewReader(sent.Bytes()))}, pool)
		for at := 0; at < sent.Len(); {
			n, _ := conn.Read(make([]byte, 27))
			at += n
			if counted := pool.Held() > 0; counted != (at >= from && at < until) {
				t.Fatalf("in %s, after %d bytes: counted is %v", name, at, counted)
			}
		}
	}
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

// Bug 2780: a front resets a stream when its client hangs up.
func TestAFloodOfResetsLetsHeldRequestsFinish(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		p.post(1, "slow")
		for i := range uint32(10 * maxStreams) {
			begin(p.Framer, 2*i+3)
			p.WriteRSTStream(2*i+3, http2.ErrCodeCancel)
			time.Sleep(time.Millisecond)
		}
		if end, _, _ := p.after(20*time.Second, 1); end != "whole" {
			o.t.Errorf("the held request ends with %q", end)
		}
	})
}

func TestAFloodOfFramesKeepsNothing(t *testing.T) {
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
