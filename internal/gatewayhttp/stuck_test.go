package gatewayhttp

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
)

// serveEach returns a front named a.abroad, and a line that refuses every address but those of sites. All have that front's key.
func serveEach(t *testing.T, sites map[string]http.HandlerFunc) (record.Gateway, Dialer) {
	h, where := memnet.New(time.Millisecond).Host("192.0.2.9"), map[string]string{}
	front := record.Gateway{URL: "https://gateway.example/", Front: "a.abroad"}
	for addr, site := range sites {
		ln, err := h.Listen("192.0.2.9:0")
		if err != nil {
			t.Fatal(err)
		}
		server := &httptest.Server{Listener: ln, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: site}}
		server.StartTLS()
		t.Cleanup(server.Close)
		where[addr], front.Pin = ln.Addr().String(), sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
	}
	return front, func(ctx context.Context, addr string) (net.Conn, error) {
		if where[addr] == "" {
			return nil, errors.New("refused")
		}
		return h.Dial(ctx, where[addr])
	}
}

func answerAsAGateway(w http.ResponseWriter, _ *http.Request) {
	w.Write(wire.Marshal(new(message.Answer(nil))))
}

// answersInAMinute pings by a new client once a second.
func answersInAMinute(t *testing.T, dial Dialer, e *Experience, fronts ...record.Gateway) bool {
	c := NewCensored(fronts[0], dial, e)
	defer c.Close()
	c.SetFronts(fronts)
	for range 60 {
		if _, err := c.Ask(t.Context(), &message.Ping{}); err == nil {
			return true
		}
		time.Sleep(time.Second)
	}
	return false
}

func TestAFrontThatAnswersWithItsOwnPageIsLeft(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		page := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>Down for maintenance</html>") }
		first, dial := serveEach(t, map[string]http.HandlerFunc{"a.abroad:443": page, "b.abroad:443": answerAsAGateway})
		second := first
		if second.Front = "b.abroad"; !answersInAMinute(t, dial, new(Experience), second) {
			t.Fatal("the second front does not work")
		}
		if !answersInAMinute(t, dial, new(Experience), first, second) {
			t.Error("the second front is never tried")
		}
	})
}

func TestAFrontsFormerAddressIsLeftForItsName(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		front, dial := serveEach(t, map[string]http.HandlerFunc{"192.0.2.1:443": answerAsAGateway})
		e := new(Experience)
		if front.IP = netip.MustParseAddr("192.0.2.1"); !answersInAMinute(t, dial, e, front) {
			t.Fatal("the saved address does not work")
		}
		_, dial = serveEach(t, map[string]http.HandlerFunc{"192.0.2.1:443": http.NotFound, "a.abroad:443": answerAsAGateway})
		if !answersInAMinute(t, dial, new(Experience), front) {
			t.Fatal("a newcomer does not get in")
		}
		if !answersInAMinute(t, dial, e, front) {
			t.Error("the name is never tried again")
		}
	})
}

func TestABriefRefusalSendsNobodyToAPublicResolver(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		front, dial := serveEach(t, map[string]http.HandlerFunc{"a.abroad:443": answerAsAGateway})
		began, others := time.Now(), new(atomic.Int32)
		restarting := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "a.abroad:443" {
				others.Add(1)
			}
			if time.Since(began) < time.Second {
				return nil, errors.New("refused")
			}
			return dial(ctx, addr)
		}
		if !answersInAMinute(t, restarting, new(Experience), front) {
			t.Fatal("the front does not work")
		}
		if others.Load() > 0 {
			t.Errorf("a public resolver was dialled %d times", others.Load())
		}
	})
}
