package relay

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

func TestAPortalsFalseDateErasesNoCount(t *testing.T) {
	knownbug.Open(t, 1455, "one portal's word has erased")
	r := &relay{calendar: new(host.Host).NewClock()}
	r.takeDate(&uplink.Decision{Time: time.Date(2030, time.January, 15, 0, 0, 0, 0, time.UTC)})
	m := newMeter(Caps{MonthlyBytes: 100}, &store{state: savedState{Month: "2030-01", Bytes: 100}}, r.date, nil)
	if !m.spent() {
		t.Fatal("the cap was not used up")
	}
	if r.takeDate(&uplink.Decision{Time: r.date().AddDate(0, 1, 0)}); !m.spent() {
		t.Error("one portal's word has erased the month's count")
	}
}

func TestALateStatusIsStaleThoughTheNextRoundTripIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Second
		near, far := net.Pipe()
		u, _ := uplink.RelayEnd(near, carrier.Shape{})
		defer u.Close()
		end, _ := uplinkserver.PortalEnd(far, carrier.Shape{}, quota.NewPool(1<<20).Open(nil, nil))
		defer end.Close()
		go func() {
			if stream, err := end.Accept(); err == nil {
				said := timebound.Exactly(time.Now())
				time.Sleep(delay)
				uplink.Send(stream, &said)
			}
		}()
		in := &instance{relay: &relay{clock: new(host.Host).NewClock()}}
		if in.checkClock(t.Context(), u, &uplink.Status{Time: time.Now().Add(-delay)}) {
			t.Errorf("a status that is %v old counts as fresh", delay)
		}
	})
}

// A refusedSocket is told once that the port is closed, as anyone can tell it.
type refusedSocket struct {
	net.Conn
	told atomic.Bool
}

func (s *refusedSocket) Read(p []byte) (int, error) {
	if !s.told.Swap(true) {
		return 0, syscall.ECONNREFUSED
	}
	return s.Conn.Read(p)
}

func TestAForgedRefusalFailsNoDialOverUDP(t *testing.T) {
	tomorrow := time.Now().AddDate(0, 0, 1)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tomorrow)) // QUIC spins at any time before the program's start.
		dialPastARefusal(t, 100*time.Millisecond)
		time.Sleep(time.Hour) // A closed stream lingers.
	})
}

func TestAForgedRefusalFailsNoDialOnASlowLine(t *testing.T) {
	knownbug.Open(t, 1410, "connection refused")
	dialPastARefusal(t, time.Second)
}

func dialPastARefusal(t *testing.T, delay time.Duration) {
	network, addr := memnet.New(delay), netip.MustParseAddrPort("10.1.0.1:443")
	id := NewIdentity(record.Seed{1}, addr, kinds.UDP, "")
	ln, err := id.Listen(network.Host("10.1.0.1").Sockets(), addr.String(), time.Now)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	line, dialer := network.Host("10.9.0.1"), carrier.Dialer{Now: time.Now}
	dialer.Sockets.DialUDP = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := line.DialUDPFunc(ctx, addr)
		return &refusedSocket{Conn: conn}, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	udp, _ := kinds.UDP.Carrier()
	conn, err := dialer.Dial(ctx, udp, carrier.Route{Addr: addr, Secret: id.listener.Secret, Public: id.listener.Public, Seen: time.Now()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
