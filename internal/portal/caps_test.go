package portal_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
)

func (r *testRelay) savedBytes() int64 {
	var saved struct{ Bytes int64 }
	text, _ := os.ReadFile(filepath.Join(r.Dir, "data", "relay.json"))
	json.Unmarshal(text, &saved)
	return saved.Bytes
}

// A machine with no battery for its clock boots in the past. The relay "trusts neither its own
// clock nor its disk", but takes that date for a new month, and forgets what it has carried.
func TestTheMonthlyCapSurvivesAWrongClockAtBoot(t *testing.T) {
	for name, behind := range map[string]time.Duration{"control": 0, "a clock that is 40 days behind": 40 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.newRelay(1)
				r.Dir, r.Caps = w.TempDir(), relay.Caps{MonthlyBytes: 2 << 20}
				w.serve(r, 7)
				w.echo(r.Contact, 2<<20)
				w.await("it to rest", 5*time.Second, r.is(relay.Resting))
				r.crash()
				used := r.savedBytes()

				r.Host.NowFunc = func() time.Time { return time.Now().Add(-behind) }
				r.start()
				time.Sleep(70 * time.Second) // It saves its count once a minute.
				status, _ := r.now()
				err := w.echo(r.Contact, 900<<10)
				w.Logf("the count on its disk went from %d to %d; it is %s; another 1.8 MB gave: %v", used, r.savedBytes(), status.State, err)
				if err == nil || r.savedBytes() < used {
					w.Error("it has forgotten that this month's cap is used up")
				}
			})
		})
	}
}

func TestSeatingHearsWhatIsLeftOfARelaysMonth(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Caps = relay.Caps{MonthlyBytes: 2<<30 + 1<<20}
		w.serve(r, 7)
		if told := w.council.state(r.key).MaxClients; told != 2 {
			w.Fatalf("at first it bears %d", told)
		}
		w.echo(r.Contact, 1<<20)
		w.await("it to bear fewer", 2*time.Minute, func() bool { return w.council.state(r.key).MaxClients == 1 })
		time.Sleep(10 * time.Second)
		before := len(w.council.reported(control.Attached))
		if time.Sleep(2 * time.Minute); len(w.council.reported(control.Attached)) > before || !w.listed(7) {
			w.Error("it is still being reported, or has lost its seat")
		}
	})
}

// Each refusal calls the roll, which an idle client answers.
func TestAFullRelayKeepsAnIdleClient(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Caps = relay.Caps{Clients: 1}
		w.serve(r, 7)
		idle, err := w.dialTunnel(r.Contact)
		if err != nil {
			w.Fatal(err)
		}
		session := tunnel.Over(idle)
		defer session.Close()
		if _, err := session.Open(w.Context(), echoAddr); err != nil {
			w.Fatal(err)
		}
		for range 60 {
			time.Sleep(5 * time.Second)
			if _, err := w.dialTunnel(r.Contact); !errors.Is(err, tunnel.ErrRelayFull) {
				w.Fatalf("a second client got %v", err)
			}
		}
	})
}

// A tally counts the bytes of a connection.
type tally struct {
	net.Conn
	sent, received *atomic.Int64
}

func (c tally) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c tally) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// tallyUplink counts what a relay sends to portals, and gets from them, without packet headers.
func (r *testRelay) tallyUplink() (sent, received *atomic.Int64) {
	sent, received = new(atomic.Int64), new(atomic.Int64)
	dial := r.Host.DialFunc
	r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return tally{conn, sent, received}, nil
	}
	return sent, received
}

// The caps count a client's bytes, but each of its records leaves for the portal in a padded record
// of its own. docs/volunteering.md says of the monthly cap that "your line sees twice that".
func TestSmallRecordsKeepToTheCaps(t *testing.T) {
	for name, record := range map[string]int{"control": 16000, "records of one byte": 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.newRelay(1)
				r.Dir, r.Caps = w.TempDir(), relay.Caps{Rate: 100 << 10, MonthlyBytes: 1 << 20}
				sent, _ := r.tallyUplink()
				w.serve(r, 7)
				before, began := sent.Load(), time.Now()
				route := tunnel.RouteTo(r.Contact, operator.Signer().Key())
				for range 10 {
					// This begins a TLS record of 16 KiB, for the rest of which the portal waits.
					conn, err := route.DialRelay(w.Context(), w.dialer(clientIP), []byte{22, 3, 1, 0x40, 0})
					if err != nil {
						w.Fatal(err)
					}
					for range 16000 / record {
						conn.Write(make([]byte, record))
					}
					time.Sleep(500 * time.Millisecond)
					conn.Close()
				}
				line, took := sent.Load()-before, time.Since(began)
				status, _ := r.now()
				r.crash()
				w.Logf("the relay counted %d bytes and sent %d to its portal, at %.0f KiB/s; its caps are 100 KiB/s and 1 MiB a month; it is %s",
					r.savedBytes(), line, float64(line>>10)/took.Seconds(), status.State)
				if line > 2*r.Caps.MonthlyBytes {
					w.Errorf("it sent %d times its monthly cap in %v", line/r.Caps.MonthlyBytes, took)
				}
			})
		})
	}
}

// talliedListener counts what a relay sends from its public port.
type talliedListener struct {
	net.Listener
	sent *atomic.Int64
}

func (l talliedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return tally{conn, l.sent, new(atomic.Int64)}, err
}

// One user makes 500 handshakes a second, and nothing else. Another must still get through.
func TestAnswersToHandshakesKeepToTheCaps(t *testing.T) {
	inWorld(t, func(w *world) {
		r, sent := w.newRelay(1), new(atomic.Int64)
		r.Caps = relay.Caps{Rate: 100 << 10}
		r.Host.ListenFunc = func(addr string) (net.Listener, error) { return talliedListener{w.listen(r.ip, addr), sent}, nil }
		w.serve(r, 7)
		route, attacker := tunnel.RouteTo(r.Contact, operator.Signer().Key()), w.dialer(ipOf("66.0.0.1:1"))
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 500 {
			time.Sleep(2 * time.Millisecond)
			flood.Go(func() {
				ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
				defer cancel()
				if conn, err := route.DialRelay(ctx, attacker, nil); err == nil {
					conn.Close()
				}
			})
		}
		if sent.Load() > r.Caps.Rate {
			w.Errorf("it sent %d KiB in a second, with a cap of %d", sent.Load()>>10, r.Caps.Rate>>10)
		}
		if err := w.echo(r.Contact, 1000); err != nil {
			w.Error("another user got: ", err)
		}
	})
}

// The month has just begun, and half of the cap is gone.
func TestARelayStaysFastPastHalfOfItsCap(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Dir, r.Caps = w.TempDir(), relay.DefaultCaps
		os.Mkdir(filepath.Join(r.Dir, "data"), 0o700)
		os.WriteFile(filepath.Join(r.Dir, "data", "relay.json"), []byte(`{"month": "2000-01", "bytes": 250100000000}`), 0o600)
		w.serve(r, 7)
		began := time.Now()
		if err := w.echo(r.Contact, 500e3); err != nil || time.Since(began) > time.Second {
			w.Errorf("1 MB took %v: %v", time.Since(began), err)
		}
		w.staysListed(7, lease)
		w.nobodyGone()
	})
}
