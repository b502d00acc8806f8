package gatewayhttp

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

type testFront struct {
	*httptest.Server
	dials atomic.Int32
}

func newFront(t *testing.T, h2 bool) *testFront {
	f := &testFront{Server: httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		body, padding := Unpad(body)
		switch string(body) {
		case "busy":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Write(padding.PadReply(w.Header(), fmt.Appendf(nil, "%d %s %s %s", r.ProtoMajor, r.TLS.ServerName, r.Host, body)))
		}
	}))}
	f.EnableHTTP2 = h2
	f.Config.ErrorLog = log.New(io.Discard, "", 0)
	f.StartTLS()
	t.Cleanup(f.Close)
	return f
}

func (f *testFront) pin() [32]byte { return sha256.Sum256(f.Certificate().RawSubjectPublicKeyInfo) }

func (f *testFront) client(t *testing.T, pin [32]byte) *Client {
	e := record.Gateway{URL: "https://hidden.example/", Front: "shown.example", Addr: f.Listener.Addr().String(), Pin: pin}
	c := New(e, func(ctx context.Context, addr string) (net.Conn, error) {
		f.dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	t.Cleanup(c.Close)
	return c
}

func TestPost(t *testing.T) {
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("http", version), func(t *testing.T) {
			f := newFront(t, version == 2)
			c := f.client(t, f.pin())
			post := func() {
				got, err := c.Post(t.Context(), []byte("hello"), 10*time.Second)
				if want := fmt.Sprint(version, " shown.example hidden.example hello"); err != nil || string(got) != want {
					t.Errorf("got %q, %v; want %q", got, err, want)
				}
			}
			c.Connect(t.Context())
			post()
			post()
			if n := f.dials.Load(); n != 1 {
				t.Errorf("%d dials for two requests in a row", n)
			}
			f.CloseClientConnections()
			post()

			var wg sync.WaitGroup
			for range 8 {
				wg.Go(post)
			}
			wg.Wait()

			_, err := c.Post(t.Context(), []byte("busy"), 10*time.Second)
			if busy, ok := errors.AsType[*BusyError](err); !ok || busy.RetryAfter != busyWait {
				t.Errorf("got %v, want a hint", err)
			}
		})
	}
}

func TestAnUnknownServerIsRefused(t *testing.T) {
	f := newFront(t, true)
	for _, pin := range [][32]byte{{1}, {}} {
		if _, err := f.client(t, pin).Post(t.Context(), nil, 10*time.Second); err == nil {
			t.Errorf("posted with pin %x", pin)
		}
	}
}

// Anyone can write a preamble, so it must buy no more than a little padding.
func FuzzPadding(f *testing.F) {
	for _, p := range []preamble{{}, {0, 1, 2, 3}, {1, 1, 2, 3}, {0, 0, 9999, 0}, {0, 0, 0, 9999}} {
		f.Add(p.pad([]byte("request")))
	}
	f.Add([]byte{0, 1, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		post, padding := Unpad(body)
		head := http.Header{}
		reply := padding.PadReply(head, []byte("reply"))
		if len(reply) > len("reply")+preambleSize+maxPadding || len(head.Get(paddingHeader)) > maxPadding {
			t.Error("it bought too much")
		}
		if reply, _ = Unpad(reply); string(reply) != "reply" || !bytes.HasSuffix(body, post) {
			t.Error("a message was altered")
		}
	})
}

func TestAResetDialsAgainAndFailsNoRequest(t *testing.T) {
	f := newFront(t, true)
	var dials atomic.Int32
	stuck := make(chan struct{})
	g := record.Gateway{URL: "https://hidden.example/", Addr: f.Listener.Addr().String(), Pin: f.pin()}
	c := New(g, func(ctx context.Context, addr string) (net.Conn, error) {
		if dials.Add(1) == 1 {
			close(stuck)
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	defer c.Close()
	go func() { <-stuck; c.Reset() }()
	for want := int32(2); want <= 3; want++ {
		if _, err := c.Post(t.Context(), []byte("x"), time.Minute); err != nil || dials.Load() != want {
			t.Fatalf("%v after %d dials, want %d", err, dials.Load(), want)
		}
		c.Reset()
	}
}
