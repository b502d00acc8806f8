package tls

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"example.com/hopscotch/internal/carrier/tls/site/sitetest"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/testbed/tier"
)

// A replay must then fare as any stranger's hello does, or it would confirm the relay.
func TestOnlyNewHellosOfClientsAreAnsweredOnceStrangersHaveHadTheirBytes(t *testing.T) {
	r := startRelay(t, "127.0.0.1:0")
	for range (200 << 20) / quota.MaxPiece {
		r.budgets.sent.Charge(nil, quota.MaxPiece)
	}
	replay := r.visit(t)[0]
	strangers := slices.Clone(replay)
	strangers[sessionIDAt] ^= 1
	for name, hello := range map[string][]byte{"a replay": replay, "a stranger": strangers} {
		conn := r.connect()
		defer conn.Close()
		conn.Write(hello)
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			t.Error("it answered", name)
		}
	}
}

func TestAClientDoesNotWaitBehindStrangersHandshakes(t *testing.T) {
	r := startRelay(t, "127.0.0.1:0")
	r.forStrangers <- struct{}{} // One of theirs never ends.
	replay := r.connect()
	defer replay.Close()
	replay.Write(r.visit(t)[0])
	r.visit(t)
	replay.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if n, _ := replay.Read(make([]byte, 1)); n > 0 {
		t.Error("a replay went ahead too")
	}
}

// A watcher, who knows the name, may have used them up.
func TestAScannerIsAnsweredWhateverIsLeftOfTheBudgets(t *testing.T) {
	r := startRelay(t, "127.0.0.1:0")
	for range 100_000 {
		r.budgets.sent.Charge(nil, quota.MaxPiece)
	}
	for _, name := range []string{"", "a.test"} {
		ours, theirs := r.connect(), must(net.Dial("tcp", sitetest.Start(t, r.name)))
		defer ours.Close()
		defer theirs.Close()
		ours.SetDeadline(time.Now().Add(2 * time.Minute))
		if got, want := sitetest.Trailers.Begin(ours, name)(), sitetest.Trailers.Begin(theirs, name)(); !got.Like(want) || !strings.HasPrefix(got.Rest, "tls: ") {
			t.Errorf("asked for %q it gives %+v, and an ordinary site %+v", name, got, want)
		}
	}
}

func TestAStrangerMaySendAnyAmountOnOneConnection(t *testing.T) {
	tier.Slow(t)
	r := startRelay(t, "127.0.0.1:0")
	for _, h2 := range []bool{false, true} {
		config := &tls.Config{ServerName: r.name, InsecureSkipVerify: true}
		var ask func(*http.Request) (*http.Response, error)
		if h2 {
			conn := must((&http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: config}).NewClientConn(t.Context(), "https", r.Addr().String()))
			defer conn.Close()
			ask = conn.RoundTrip
		} else { // A Transport would hang up if its writer were held up for 50 ms.
			conn := must(tls.Dial("tcp", r.Addr().String(), config))
			defer conn.Close()
			answers := bufio.NewReader(conn)
			ask = func(request *http.Request) (*http.Response, error) {
				if err := request.Write(conn); err != nil {
					return nil, err
				}
				return http.ReadResponse(answers, request)
			}
		}
		for i := range 5000 {
			request := must(http.NewRequest("GET", "https://"+r.name, nil))
			if i < 20 {
				request.Header.Set("Cookie", strings.Repeat("#", 900_000))
			}
			response, err := ask(request)
			if err != nil {
				t.Fatalf("with HTTP/2 %v, request %d: %v", h2, i, err)
			}
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
}

func heldMiB() int {
	runtime.GC()
	runtime.GC() // for what pools hold
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

func TestStrangersHoldBoundedMemory(t *testing.T) {
	tier.Timed(t)
	knownbug.MeasuresMemory(t)
	var tinyFields strings.Builder
	for i := range 60_000 {
		fmt.Fprintf(&tinyFields, "%x:\n", i)
	}
	var fields []string
	for i := range 25_000 {
		fields = append(fields, fmt.Sprintf("%x", i), "")
	}
	unread := func(streams int, block []byte) func(net.Conn) {
		return func(conn net.Conn) {
			io.WriteString(conn, http2.ClientPreface)
			frames := http2.NewFramer(conn, nil)
			frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
			for i := range streams {
				frames.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block, EndStream: true, EndHeaders: streams > 1})
			}
		}
	}
	text := func(s string) func(net.Conn) { return func(conn net.Conn) { io.WriteString(conn, s) } }
	for name, c := range map[string]struct {
		protocol string
		conns    int
		send     func(net.Conn)
	}{
		"a head that never ends":      {"http/1.1", 60, text("GET / HTTP/1.1\r\n" + tinyFields.String())},
		"frames that never come":      {"h2", 300, text(http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" + "\x10\x00\x00\x00\x00\x00\x00\x00\x01")},
		"fields of one byte":          {"h2", 300, unread(1, sitetest.Request(slices.Repeat([]string{"a", ""}, 16_000)...))},
		"answers that are not read":   {"h2", 100, unread(250, sitetest.Request())},
		"many fields in each stream":  {"h2", 1, unread(100, sitetest.Request(fields...))},
		"trailers that are announced": {"h2", 1, unread(100, sitetest.Request("trailer", strings.Join(fields, ",")))},
		"cookies in refused requests": {"h2", 2, unread(250, sitetest.Request(append(slices.Repeat([]string{"cookie", strings.Repeat("a", 4000)}, 250), "upgrade", "a")...))},
		"too many cookies":            {"h2", 30, unread(250, sitetest.Request(slices.Repeat([]string{"cookie", strings.Repeat("a", 4000)}, 270)...))},
		"refusals that are not read":  {"h2", 100, unread(250, sitetest.Request("upgrade", "a"))},
		"one cookie, many times":      {"h2", 2, unread(150, sitetest.Request(slices.Repeat([]string{"cookie", strings.Repeat("a", 1000)}, 900)...))},
	} {
		t.Run(name, func(t *testing.T) {
			r, before := startRelay(t, "127.0.0.1:0"), heldMiB()
			defer func() {
				for began := time.Now(); heldMiB() > before+4; time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > 50*time.Second {
						t.Fatalf("%d MiB are still held after the strangers have gone", heldMiB()-before)
					}
				}
			}()
			for range c.conns {
				if conn, err := tls.Dial("tcp", r.Addr().String(), &tls.Config{ServerName: r.name, InsecureSkipVerify: true, NextProtos: []string{c.protocol}}); err == nil {
					defer conn.NetConn().Close()
					c.send(conn)
				}
			}
			r.visit(t)
			time.Sleep(500 * time.Millisecond) // On a loaded machine this can only miss a fault.
			held := heldMiB() - before
			if t.Logf("%d MiB", held); held > 128 {
				t.Errorf("both ends hold %d MiB", held)
			}
		})
	}
}
