package gatewayhttp

import (
	"context"
	"crypto/sha256"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
)

// A censoredLine leads to one server, by the addresses that are open. It is silent to all others.
type censoredLine struct {
	t      *testing.T
	fronts []record.Gateway
	reach  Dialer

	mu      sync.Mutex
	open    []string
	dialled []string
}

// newCensoredLine has the fronts a.abroad and b.abroad. That named by refusing answers every request itself.
func newCensoredLine(t *testing.T, refusing string, open ...string) *censoredLine {
	return newLineSpeaking(t, false, refusing, open...)
}

func newLineSpeaking(t *testing.T, http2 bool, refusing string, open ...string) *censoredLine {
	network, serverIP := memnet.New(50*time.Millisecond), netip.MustParseAddr("192.0.2.9")
	ln, err := network.Machine(serverIP).Host().Listen("192.0.2.9:443")
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: ln, EnableHTTP2: http2, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS.ServerName == refusing {
			w.WriteHeader(http.StatusMisdirectedRequest)
		} else {
			answerAsAGateway(w, r)
		}
	})}}
	server.StartTLS()
	t.Cleanup(server.Close)
	l := &censoredLine{t: t, open: open, reach: network.Machine(serverIP.Next()).Host().Dial}
	for i, name := range []string{"a.abroad", "b.abroad"} {
		pin := sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
		l.fronts = append(l.fronts, record.Gateway{URL: "https://gateway.example/", Front: name, IP: netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}), Pin: pin})
	}
	return l
}

func (l *censoredLine) dial(ctx context.Context, addr string) (net.Conn, error) {
	l.mu.Lock()
	addr = strings.TrimSuffix(addr, ":443")
	l.dialled = append(l.dialled, addr)
	l.mu.Unlock()
	if !slices.Contains(l.open, addr) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return l.reach(ctx, "192.0.2.9:443")
}

// posts has a new client wait for an answer for some time, and checks what it has dialled a minute later.
func (l *censoredLine) posts(e *Experience, wait time.Duration, answered bool, want string) {
	l.t.Helper()
	c := New(l.fronts[0], l.dial)
	if e != nil {
		c = NewCensored(l.fronts[0], l.dial, e)
	}
	defer c.Close()
	c.SetFronts(l.fronts)
	ctx, cancel := context.WithTimeout(l.t.Context(), wait)
	defer cancel()
	_, err := c.Post(ctx, []byte("hello"), 0)
	time.Sleep(time.Minute)
	l.mu.Lock()
	defer l.mu.Unlock()
	if got := strings.Join(l.dialled, " "); got != want || answered != (err == nil) {
		l.t.Errorf("it dialled %q, not %q, and got %v", got, want, err)
	}
	l.dialled = nil
}

func TestAnOpenLineIsDialledOnceAndLosesNoTime(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		const threeRoundTrips = 302 * time.Millisecond // and the millisecond for which line.Cork holds the request
		newCensoredLine(t, "", "a.abroad", "b.abroad").posts(new(Experience), threeRoundTrips, true, "a.abroad")
	})
}

func TestTheWayThatWorkedIsTriedFirstInTheNextRun(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		l, e := newCensoredLine(t, "", "192.0.2.2"), new(Experience)
		l.posts(e, 4*time.Second, true, "a.abroad 192.0.2.1 b.abroad 192.0.2.2")
		l.posts(NewExperience(e.Worked(), nil, nil), time.Second, true, "192.0.2.2")
	})
}

func TestAFrontThatPassesNothingOnIsLeft(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		newCensoredLine(t, "a.abroad", "a.abroad", "b.abroad").posts(new(Experience), time.Second, true, "a.abroad b.abroad")
	})
}

func TestOnlyAClientThatStillWaitsAsksAPublicResolver(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		l, e := newCensoredLine(t, ""), new(Experience)
		l.fronts = l.fronts[:1]
		l.posts(nil, time.Minute, false, "a.abroad 192.0.2.1") // a server
		if l.posts(e, 3*time.Second, false, "a.abroad 192.0.2.1"); e.Obstacle() != schedule.NoFault {
			t.Error("the gateway is said to be out of reach, with a way untried")
		}
		if l.posts(e, time.Minute, false, "a.abroad 192.0.2.1 1.1.1.1 8.8.8.8 9.9.9.9"); e.Obstacle() != schedule.NoConnection {
			t.Errorf("the obstacle is %q", e.Obstacle())
		}
		if time.Sleep(schedule.FailuresLast); e.Obstacle() != schedule.NoFault {
			t.Error("an old failure is still reported")
		}
		l.fronts[0].Front = "a.example"
		l.posts(e, time.Minute, false, "a.example 192.0.2.1")
	})
}
