package udp

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

func TestAListenerThatIsBehindTellsACrowdThatItHasNoRoom(t *testing.T) {
	key, sockets := carrier.NewKey([32]byte{6}), carriertest.SystemSockets()
	var refused atomic.Int64
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now, Refused: func() { refused.Add(1) }})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	dial := func() net.Conn {
		c, err := Carrier{}.Dial(ctx, sockets, carrier.Flight{Route: route, Timestamp: time.Now(), First: make([]byte, carrier.MaxFirst)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	const crowd = 20
	l := ln.(*listener)
	func() {
		l.intake.Lock() // as when it is short of memory
		defer l.intake.Unlock()
		for l.arrivals <- (&arrival{at: time.Now().Add(-hopelessLag)}); l.routing.Load() == nil; {
			time.Sleep(time.Millisecond)
		}
		for range crowd {
			if got, err := io.ReadAll(dial()); err != nil || len(got) != 1 || got[0] != carrier.NoRoom {
				t.Fatalf("the answer is %v, and the error %v", got, err)
			}
		}
	}()
	if refused.Load() != crowd {
		t.Errorf("%d flights were refused %d times", crowd, refused.Load())
	}
	for served := false; !served; {
		_, served = dial().(*conn)
	}
}

// The censor may have the secret, and may have been refused itself.
func TestOnlyTheListenerCanRefuseAFlight(t *testing.T) {
	key, other, id := carrier.NewKey([32]byte{6}), carrier.NewKey([32]byte{7}), carrier.NewFlightID()
	for name, signature := range map[string][]byte{
		"true":             ed25519.Sign(key.Private, refusalOf(id)),
		"another key's":    ed25519.Sign(other.Private, refusalOf(id)),
		"another flight's": ed25519.Sign(key.Private, refusalOf(carrier.NewFlightID())),
		"unsigned":         nil,
	} {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			d := datagram{flow: id, number: 1, last: true, refusal: true, data: signature}
			far.Write(d.seal(boxFrom(key.Secret, carrier.Listening), 200))
		}()
		f := newFlow(id, key.Secret, carrier.Shape{}, carrier.Dialing)
		readAnswers(near, f, carrier.Flight{Route: carrier.Route{Secret: key.Secret, Public: key.Public}}, &hearsay{flow: f})
		if cause := context.Cause(f.alive); cause == errRefused != (name == "true") {
			t.Errorf("a refusal that is %s ended in: %v", name, cause)
		}
	}
}

func TestDownloadsThatFillAListenerDoNotKeepEveryoneOut(t *testing.T) {
	for lag, want := range map[time.Duration]int{maxLag: 1000, 396 * time.Millisecond: 10, hopelessLag: 0} {
		synctest.Test(t, func(t *testing.T) {
			var g gate
			got := 0
			for range 1000 {
				id := carrier.NewFlightID()
				if first, second := g.lets(id, lag), g.lets(id, lag); first && second { // of its datagrams
					got++
				}
				time.Sleep(time.Millisecond)
			}
			if got != want {
				t.Errorf("%v behind, it took %d flights in a second, not %d", lag, got, want)
			}
		})
	}
}

func TestAShortageOfMemoryCountsAsARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), memoryCheck/2)
		defer cancel()
		told := false
		if (&listener{refused: func() { told = true }}).freeMemory(ctx, 0); !told {
			t.Error("the portal would go on saying that nobody is turned away")
		}
	})
}
