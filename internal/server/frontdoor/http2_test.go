package frontdoor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
)

// An origin is a door that speaks TLS. It holds the request "hold" until that is given up, "slow" for 10 s, and "stuck" for an hour.
// It answers "large" with largeReply, and any other with itself.
type origin struct {
	t       *testing.T
	peer    *host.Host
	running atomic.Int32
	shed    atomic.Int32
	metrics *metrics.Registry
	log     bytes.Buffer
	listed  atomic.Pointer[record.Gateway] // pinned, if nil
}

// These are the protocol's defaults.
const firstWindow, tableSize = 1<<16 - 1, 4 << 10

var largeReply = bytes.Repeat([]byte("0123456789"), 500_000)

func (o *origin) config() Config {
	o.metrics = metrics.New()
	panics := o.metrics.ExpectedPanics("door", slog.New(slog.NewTextHandler(&o.log, nil)))
	listed := func() []record.Gateway {
		return []record.Gateway{*cmp.Or(o.listed.Load(), &record.Gateway{Pin: Pin(record.Seed{})})}
	}
	return Config{Listed: listed, Panics: panics, OnShed: func() { o.shed.Add(1) }, OnJunk: func() {}, Parse: func(body []byte) (Job, error) {
		return func(ctx context.Context) []byte {
			o.running.Add(1)
			defer o.running.Add(-1)
			switch string(body) {
			case "hold":
				<-ctx.Done()
			case "stuck":
				host.Sleep(o.t.Context(), time.Hour)
			case "slow":
				host.Sleep(ctx, 10*time.Second)
			case "panic":
				panic("in a job")
			case "large":
				return largeReply
			}
			return body
		}, nil
	}}
}

func withOrigin(t *testing.T, test func(*origin)) {
	fakeclock.Run(t, func(t *testing.T) {
		internet := memnet.New(10 * time.Millisecond)
		o := &origin{t: t, peer: internet.Host("192.0.2.1")}
		cfg := o.config()
		cfg.Host = internet.Host("192.0.2.2")
		ln, _ := cfg.Host.Listen(":443")
		var tasks sync.WaitGroup
		t.Cleanup(tasks.Wait)
		tasks.Go(func() { Serve(t.Context(), ln, cfg) })
		test(o)
	})
}

func (o *origin) dial(protocols ...string) *tls.Conn {
	raw, err := o.peer.Dial(o.t.Context(), "192.0.2.2:443")
	if err != nil {
		o.t.Fatal(err)
	}
	o.t.Cleanup(func() { raw.Close() })
	conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
	if err := conn.Handshake(); err != nil {
		o.t.Fatal(err)
	}
	return conn
}

// client returns package http's, on one connection.
func (o *origin) client(protocol string) func(method string, body []byte) (int, []byte) {
	t := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
		return struct{ net.Conn }{o.dial(protocol)}, nil
	}}
	t.Protocols.SetHTTP1(protocol != "h2")
	t.Protocols.SetUnencryptedHTTP2(protocol == "h2")
	conn, err := t.NewClientConn(o.t.Context(), "http", "door:443")
	if err != nil {
		o.t.Fatal(err)
	}
	return func(method string, body []byte) (int, []byte) {
		r, _ := http.NewRequest(method, "http://door/", bytes.NewReader(body))
		resp, err := conn.RoundTrip(r)
		if err != nil {
			return 0, nil
		}
		defer resp.Body.Close()
		reply, _ := io.ReadAll(resp.Body)
		return resp.StatusCode, reply
	}
}

// A player sends frames by hand, and notes how each stream ends.
type player struct {
	*http2.Framer
	conn net.Conn

	mu      sync.Mutex
	ends    map[uint32]string
	data    map[uint32]int
	refused map[uint32]string // the status, which outranks how it ended
	closed  bool
}

func (o *origin) player(settings ...http2.Setting) *player {
	p := &player{conn: o.dial("h2"), ends: map[uint32]string{}, data: map[uint32]int{}, refused: map[uint32]string{}}
	io.WriteString(p.conn, http2.ClientPreface)
	p.Framer = http2.NewFramer(p.conn, p.conn)
	p.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
	p.WriteSettings(settings...)
	go func() {
		for {
			frame, err := p.ReadFrame()
			p.mu.Lock()
			switch f := frame.(type) {
			case *http2.DataFrame:
				p.data[f.StreamID] += len(f.Data())
				if f.StreamEnded() {
					p.ends[f.StreamID] = "whole"
				}
			case *http2.MetaHeadersFrame:
				if status := f.PseudoValue("status"); status != "200" {
					p.refused[f.StreamID] = status
				}
			case *http2.RSTStreamFrame:
				p.ends[f.StreamID] = cmp.Or(p.ends[f.StreamID], f.ErrCode.String())
			case *http2.GoAwayFrame:
				p.ends[0] = f.ErrCode.String()
			}
			p.closed = err != nil
			p.mu.Unlock()
			if err != nil {
				return
			}
		}
	}()
	return p
}

func begin(w *http2.Framer, id uint32, more ...hpack.HeaderField) {
	var block bytes.Buffer
	for _, f := range append([]hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: "/"}}, more...) {
		f.Sensitive = true
		hpack.NewEncoder(&block).WriteField(f)
	}
	w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Next(frameSize), EndHeaders: block.Len() == 0})
	for block.Len() > 0 {
		fragment := block.Next(frameSize)
		w.WriteContinuation(id, block.Len() == 0, fragment)
	}
}

func (p *player) post(id uint32, body string) {
	begin(p.Framer, id)
	p.WriteData(id, true, []byte(body))
}

// after waits, and returns how a stream has ended, how much it has brought, and whether the connection is closed.
func (p *player) after(wait time.Duration, id uint32) (string, int, bool) {
	time.Sleep(wait)
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.refused[id], p.ends[id]), p.data[id], p.closed
}

func TestBothVersionsOfHTTPAnswerAlike(t *testing.T) {
	withOrigin(t, func(o *origin) {
		for _, protocol := range []string{"h2", "http/1.1"} {
			ask := o.client(protocol)
			for _, size := range []int{1, frameSize + 1, firstWindow + 2, maxBody} {
				for range 15 { // which outlasts the connection's window
					body := make([]byte, size)
					rand.Read(body)
					body[0] = 1
					if status, reply := ask("POST", body); status != http.StatusOK || !bytes.Equal(reply, body) {
						o.t.Fatalf("%s, %d bytes: status %d, and %d bytes", protocol, size, status, len(reply))
					}
				}
			}
			if _, reply := ask("POST", []byte("large")); !bytes.Equal(reply, largeReply) {
				o.t.Errorf("%s: %d bytes of a large reply", protocol, len(reply))
			}
			for method, page := range map[string]string{"GET": "404 page not found\n", "HEAD": ""} {
				if status, reply := ask(method, nil); status != http.StatusNotFound || string(reply) != page {
					o.t.Errorf("%s, %s: %d %q", protocol, method, status, reply)
				}
			}
			if status, _ := ask("POST", []byte("panic")); status != http.StatusServiceUnavailable {
				o.t.Errorf("%s: a panic gives %d", protocol, status)
			}
			if status, _ := ask("POST", bytes.Repeat([]byte{1}, maxBody+1)); status == http.StatusOK {
				o.t.Errorf("%s: a request that is too large is served", protocol)
			}
		}
	})
}

func TestAFrontMayKeepEveryStreamBusy(t *testing.T) {
	withOrigin(t, func(o *origin) {
		ask := o.client("h2")
		ask("GET", nil)
		var all sync.WaitGroup
		for i := range maxStreams {
			all.Go(func() {
				for j := range 10 {
					body := bytes.Repeat([]byte{1, byte(i), byte(j)}, 1+100*j)
					if _, reply := ask("POST", body); !bytes.Equal(reply, body) {
						o.t.Errorf("request %d of %d got %d bytes", j, i, len(reply))
					}
				}
			})
		}
		all.Wait()
	})
}

func TestAReplyKeepsToThePeersWindows(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10}, http2.Setting{ID: http2.SettingHeaderTableSize})
		p.post(1, "large")
		for _, step := range []struct {
			send func()
			want int
		}{
			{func() {}, 10},
			{func() { p.WriteWindowUpdate(1, 5) }, 15},
			{func() { p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}); p.WriteWindowUpdate(1, 11) }, 16},
			{func() { p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}) }, firstWindow},
			{func() { p.WriteWindowUpdate(0, 1000) }, firstWindow + 1000},
		} {
			step.send()
			if _, got, _ := p.after(time.Second, 1); got != step.want {
				o.t.Errorf("it has sent %d bytes, and not %d", got, step.want)
			}
		}
		if end, _, closed := p.after(2*slowestClient, 1); end != "INTERNAL_ERROR" || closed {
			o.t.Errorf("a reply that is not read ends with %q", end)
		}
	})
}

func TestStreamsAreBoundedEvenIfTheyAreReset(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		for i := range uint32(maxStreams + 1) {
			p.post(2*i+1, "hold")
		}
		if end, _, _ := p.after(time.Second, 2*maxStreams+1); end != "REFUSED_STREAM" || o.running.Load() != maxStreams {
			o.t.Errorf("one too many: %q, with %d running", end, o.running.Load())
		}
		p.WriteRSTStream(1, http2.ErrCodeCancel)
		p.post(1001, "next")
		if end, _, _ := p.after(time.Second, 1001); end != "whole" || o.running.Load() != maxStreams-1 {
			o.t.Errorf("after a reset: %q, with %d running", end, o.running.Load())
		}
		p.conn.Close()
		p = o.player()
		for id := uint32(1); id < 16*maxStreams; id += 2 {
			p.post(id, "stuck")
			time.Sleep(time.Millisecond)
			p.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		if _, _, closed := p.after(handlerWait+time.Second, 0); !closed || o.running.Load() != maxStreams {
			o.t.Errorf("a flood of resets has %d running", o.running.Load())
		}
	})
}

func TestABadOrSlowRequestCostsOnlyItsOwnStream(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		begin(p.Framer, 1)
		begin(p.Framer, 3, hpack.HeaderField{Name: "a", Value: strings.Repeat("X", maxHead-1000)}, hpack.HeaderField{Name: "b", Value: strings.Repeat("X", maxHead/2)})
		p.post(5, "hold")
		p.WriteData(5, true, []byte("more"))
		time.Sleep(time.Second)
		for range maxTransfers / maxStreams {
			stranger := o.player()
			for i := range uint32(maxStreams) {
				begin(stranger.Framer, 2*i+1)
			}
		}
		time.Sleep(time.Second)
		p.post(7, "next")
		for id, want := range map[uint32]string{1: "400", 3: "431", 5: "STREAM_CLOSED", 7: "whole"} {
			if end, _, closed := p.after(time.Second, id); end != want || closed {
				o.t.Errorf("stream %d has ended with %q, and not %q", id, end, want)
			}
		}
	})
}

func TestASilentPeerIsHungUpOn(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p := o.player()
		p.post(1, "hello")
		_, _, early := p.after(keepIdle-time.Second, 0)
		if end, _, closed := p.after(3*time.Second, 0); early || !closed || end != "NO_ERROR" {
			o.t.Errorf("closed early %v, in time %v, with %q", early, closed, end)
		}
		p = o.player()
		begin(p.Framer, 1)
		soon, _, _ := p.after(slowestClient-time.Second, 1)
		if end, _, _ := p.after(2*time.Second, 1); soon != "" || end != "400" {
			o.t.Errorf("a request that never comes whole has ended with %q, and then with %q", soon, end)
		}
		if _, _, closed := p.after(keepIdle+3*time.Second, 0); !closed {
			o.t.Error("its connection is kept")
		}
	})
}
