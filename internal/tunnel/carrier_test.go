package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"
)

func TestRelayKeyFollowsFromItsSeed(t *testing.T) {
	a, again, b := NewRelayKey([32]byte{1}), NewRelayKey([32]byte{1}), NewRelayKey([32]byte{2})
	if a.Pin != again.Pin || a.Secret != again.Secret || a.Pin == b.Pin || a.Secret == b.Secret {
		t.Error("keys must be equal exactly when their seeds are")
	}
}

func TestDialSaysHowFarItCame(t *testing.T) {
	w := newWorld(t)
	good, _ := w.relay(w.server, nil)
	full, _ := w.relayWith(RelayConfig{Admit: func(string) bool { return false }})
	cutOff, _ := w.relayWith(RelayConfig{Forward: func(context.Context, net.Conn) {}})
	closed, wrongPin, wrongSecret, wrongPortal := good, good, good, good
	closed.Addr = "127.0.0.1:1"
	wrongPin.Pin[0]++
	wrongSecret.Secret[0]++
	wrongPortal.Operator = make(ed25519.PublicKey, 32)

	for name, c := range map[string]struct {
		route   Route
		reached Stage
		err     error
	}{
		"closed port":  {closed, ReachedNothing, nil},
		"wrong pin":    {wrongPin, ReachedAddress, errWrongRelay},
		"wrong secret": {wrongSecret, ReachedRelay, errNotAdmitted},
		"full":         {full, ReachedRelay, ErrRelayFull},
		"cut off":      {cutOff, ReachedRelay, nil},
		"wrong portal": {wrongPortal, ReachedRelay, errWrongPortal},
	} {
		err, ok := errors.AsType[*DialError](Probe(w.ctx, dialTCP, c.route))
		if !ok || err.Reached != c.reached || c.err != nil && !errors.Is(err, c.err) {
			t.Errorf("%s: %v", name, err)
		} else if strings.Contains(err.Error(), "127.") {
			t.Errorf("%s: the error names an address: %v", name, err)
		}
	}
	if err := Probe(w.ctx, dialTCP, good); err != nil || w.server.Sessions() != 0 {
		t.Errorf("a probe left %d sessions, error %v", w.server.Sessions(), err)
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	w := newWorld(t)
	ctx, cancel := context.WithCancel(w.ctx)
	route, _ := w.relayWith(RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		cancel()
		io.Copy(io.Discard, c)
	}})
	var stages []Stage
	_, err := Dial(ctx, dialTCP, route, func(s Stage) { stages = append(stages, s) })
	if !errors.Is(err, context.Canceled) || !slices.Equal(stages, []Stage{ReachedAddress, ReachedRelay}) {
		t.Errorf("stages %v, error %v", stages, err)
	}
}

func TestInnerHelloTravelsWithTheUpgrade(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, func(c net.Conn) net.Conn {
		var record struct{ Kind, Major, Minor, High, Low byte }
		early := *c.(*relayed).early
		if binary.Read(&early, binary.BigEndian, &record) != nil || early.Len() != int(record.High)<<8|int(record.Low) {
			t.Error("the upgrade request did not hold a whole TLS record")
		}
		return c
	})
	w.dial(route)
}

func TestStrangersSeeASite(t *testing.T) {
	w := newWorld(t)
	dir := t.TempDir()
	must(0, os.Mkdir(filepath.Join(dir, "site"), 0o700))
	must(0, os.WriteFile(filepath.Join(dir, "site", "index.html"), []byte("my recipes"), 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "key"), []byte("private"), 0o600))
	os.Symlink("../key", filepath.Join(dir, "site", "out"))
	own, _ := w.relayWith(RelayConfig{Site: Site(filepath.Join(dir, "site"))})
	stock, _ := w.relayWith(RelayConfig{})

	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer browser.CloseIdleConnections()
	get := func(route Route, path, authorization string) string {
		req := must(http.NewRequest("GET", "https://"+route.Addr+path, nil))
		req.Header.Set("Authorization", authorization)
		resp := must(browser.Do(req))
		defer resp.Body.Close()
		return resp.Status + string(must(io.ReadAll(resp.Body)))
	}
	if got := get(own, "/", ""); got != "200 OKmy recipes" {
		t.Errorf("own site: %q", got)
	}
	if got := get(own, "/out", ""); strings.Contains(got, "private") {
		t.Error("a link led out of the site")
	}
	if plain := get(stock, "/", ""); !strings.HasPrefix(plain, "200") || plain != get(stock, "/", bearer(own.Secret)) {
		t.Errorf("a wrong secret must change nothing in %q", plain)
	}
}

func TestIdleStrangersKeepNobodyOut(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	before := w.session(route)
	var idle []net.Conn
	for range maxStrangers + 1 {
		idle = append(idle, must(dialTCP(w.ctx, route.Addr)))
		defer idle[len(idle)-1].Close()
	}
	idle[0].Read(make([]byte, 1)) // returns when the relay closes it
	w.checkEcho(before, 10)
	w.checkEcho(w.session(route), 10)
}

func TestClosedCarrierIsFreed(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.portal(0), nil)
	var raw weak.Pointer[net.TCPConn]
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialTCP(ctx, addr)
		raw = weak.Make(conn.(*net.TCPConn))
		return conn, err
	}
	if err := Probe(t.Context(), dial, route); err != nil {
		t.Fatal(err)
	}
	w.eventually("the carrier is freed", func() bool {
		purgeStoppedTimers()
		runtime.GC()
		return raw.Value() == nil
	})
}

// purgeStoppedTimers makes the runtime let go of stopped timers, such as a
// WebSocket's deadlines, and so of all that they refer to. Each processor does
// that only once they are a quarter of its timers.
func purgeStoppedTimers() {
	var workers sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			timers := make([]*time.Timer, 1000)
			for i := range timers {
				timers[i] = time.AfterFunc(time.Hour, func() {})
			}
			for _, timer := range timers {
				timer.Stop()
			}
		})
	}
	workers.Wait()
}
