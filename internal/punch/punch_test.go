package punch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

var ingress, caller = netip.MustParseAddr("203.0.113.2"), netip.MustParseAddrPort("198.51.100.7:4000")

// A testDoor records what it would send.
type testDoor struct {
	net.PacketConn
	*Door
	mu    sync.Mutex
	to    []string
	bytes int
}

func (d *testDoor) WriteTo(p []byte, to net.Addr) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.to, d.bytes = append(d.to, to.String()), d.bytes+len(p)
	return len(p), nil
}

func newTestDoor() *testDoor {
	d, box := new(testDoor), record.Seed{1}.Box()
	free := func(net.Addr) carrier.Pay { return func(context.Context, int) error { return nil } }
	contact := record.Contact{Addr: netip.MustParseAddrPort("192.0.2.9:5000"), Secret: record.Seed{2}, Name: Name(box.Key())}
	d.Door = NewDoor(d, box, contact, carrier.ListenConfig{Now: time.Now, Meter: free})
	return d
}

func (d *testDoor) callFrom(from netip.AddrPort) *Call {
	call, _ := newCall(d.self, request{carrier.NewFlightID(), time.Now(), from})
	return call
}

func TestACallBuysOneSmallerDatagramOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		call := d.callFrom(caller)
		if r, err := d.Open(t.Context(), &call.Sealed, Tag{}, netip.Addr{}, 6000); err != nil || !call.Accepts(r) || call.portIn(r) != 6000 {
			t.Fatal(r, err)
		}
		time.Sleep(time.Second)
		restarted := newTestDoor()
		for _, door := range []*testDoor{d, restarted} {
			if _, err := door.Open(t.Context(), &call.Sealed, Tag{}, netip.Addr{}, 6000); err == nil {
				t.Error("a replay got a receipt")
			}
		}
		if len(d.to) != 1 || d.to[0] != caller.String() || 2*d.bytes > len(wire.Marshal(&call.Call)) || restarted.bytes > 0 {
			t.Errorf("it sent %d bytes to %v, and %d after a restart", d.bytes, d.to, restarted.bytes)
		}
	})
}

func TestNobodyOnTheWayCanAlterACallOrItsReceipt(t *testing.T) {
	d := newTestDoor()
	call := d.callFrom(caller)
	if !IsFor(&call.Call, d.self) || IsFor(&call.Call, record.Contact{Secret: record.Seed{3}}) {
		t.Error("a portal cannot tell whose call it is")
	}
	for i := range call.Sealed {
		altered := call.Call
		altered.Sealed[i] ^= 1
		if _, err := d.Open(t.Context(), &altered.Sealed, Tag{}, netip.Addr{}, 1); err == nil || IsFor(&altered, d.self) || d.bytes > 0 {
			t.Fatalf("byte %d can be altered", i)
		}
	}
	moved := receipt(call.shared, 1)
	if moved.Port++; call.Accepts(moved) || d.callFrom(caller).Accepts(receipt(call.shared, 1)) {
		t.Error("a receipt passes for another port or call")
	}
}

func TestARelaySendsNothingIntoItsOwnNetworks(t *testing.T) {
	for _, own := range []string{"192.0.2.9", "2001:db8:0:1::9"} {
		d := newTestDoor()
		d.self.Addr = netip.AddrPortFrom(netip.MustParseAddr(own), 5000)
		for _, ip := range []string{
			"192.168.1.1", "10.0.0.1", "100.64.0.1", "127.0.0.1", "169.254.0.9", "224.0.0.251", "255.255.255.255", "0.0.0.1", "0.0.0.0", "192.0.0.1", "198.18.0.2",
			"::", "::1", "fd00::1", "fe80::1", "::ffff:192.168.1.1", "64:ff9b::c0a8:101", own, "2001:db8:0:1::1", "2001:db8:0:2::1",
		} {
			call := d.callFrom(netip.AddrPortFrom(netip.MustParseAddr(ip), 53))
			if _, err := d.Open(t.Context(), &call.Sealed, Tag{}, netip.Addr{}, 1); !errors.Is(err, errNotPublic) || d.bytes > 0 {
				t.Fatalf("from %s to %s: %v", own, ip, err)
			}
		}
	}
}

func TestOnlyAQuorumOfSTUNServersThatAgreeIsBelieved(t *testing.T) {
	type lie = func(netip.AddrPort) netip.AddrPort
	own := netip.MustParseAddr("10.9.0.1")
	honest := func(a netip.AddrPort) netip.AddrPort { return a }
	late := func(a netip.AddrPort) netip.AddrPort { time.Sleep(100 * time.Millisecond); return a }
	elsewhere := func(netip.AddrPort) netip.AddrPort { return caller }
	port := func(n uint16) lie {
		return func(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr(), n) }
	}
	for name, c := range map[string]struct {
		servers           []lie // nil is down
		oneMachine        bool
		known             netip.Addr
		located, isSteady bool
		silent            bool
	}{
		"honest":                    {servers: []lie{honest, honest}, located: true, isSteady: true},
		"one of three is down":      {servers: []lie{nil, honest, honest}},
		"so, at a known address":    {servers: []lie{nil, honest, honest}, known: own, located: true, isSteady: true},
		"one of four is down":       {servers: []lie{nil, honest, honest, honest}, located: true, isSteady: true},
		"one of four lies":          {servers: []lie{elsewhere, honest, honest, honest}, located: true, isSteady: true},
		"two of three lie":          {servers: []lie{elsewhere, elsewhere, late}, known: own},
		"only two liars are up":     {servers: []lie{elsewhere, elsewhere, nil, nil, nil}, known: own},
		"one knows the address":     {servers: []lie{honest, nil, nil}, known: own},
		"one lies about a port":     {servers: []lie{port(1), honest, honest}, located: true, isSteady: true},
		"two of five lie":           {servers: []lie{elsewhere, elsewhere, late, late, late}, located: true, isSteady: true},
		"two of four lie":           {servers: []lie{elsewhere, elsewhere, late, late}},
		"two of five are down":      {servers: []lie{nil, nil, honest, honest, honest}, located: true, isSteady: true},
		"random ports":              {servers: []lie{port(1), port(2), port(3)}, located: true},
		"all are down":              {servers: []lie{nil, nil, nil}, silent: true},
		"one of two lies":           {servers: []lie{elsewhere, honest}},
		"one of two moves the port": {servers: []lie{honest, nil, port(1)}},
		"only a liar is up":         {servers: []lie{elsewhere, nil}},
		"a liar has two names":      {servers: []lie{elsewhere, elsewhere}, oneMachine: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(10 * time.Millisecond)
			var listed []string
			var machine *memnet.Machine
			for i, says := range c.servers {
				if i == 0 || !c.oneMachine {
					machine = network.Machine(netip.AddrFrom4([4]byte{10, byte(i), 0, 1}))
				}
				listed = append(listed, fmt.Sprint(machine.IP, ":", 3478+i))
				if socket, _ := machine.Host().ListenUDPFunc(listed[i]); says != nil {
					defer socket.Close()
					go punchtest.ServeSTUN(socket, says)
				}
			}
			socket, _ := network.Machine(own).Host().OpenUDP()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			m, err := Locate(ctx, socket, listed, nil, own, c.known)
			if (err == nil) != c.located || m.Steady != c.isSteady || errors.Is(err, ErrSilence) != c.silent || c.located && m.Addr.Addr() != own {
				t.Errorf("%s: %+v, %v", name, m, err)
			}
		})
	}
}

func TestAFloodOfCallsIsBoundedAndSparesThePortals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for i := range holesAtOnce + 10 {
			invented := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i), byte(i >> 8), 1}), 4000)
			d.Open(t.Context(), &d.callFrom(invented).Sealed, Tag{}, netip.Addr{}, 1)
		}
		d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, ingress, 1)
		if len(d.to) != holesAtOnce+1 || d.to[holesAtOnce] != netip.AddrPortFrom(ingress, caller.Port()).String() {
			t.Errorf("it sent %d datagrams, the last to %v", len(d.to), d.to[len(d.to)-1])
		}
	})
}

func TestABlindDialCountsOnlyAfterItsReceiptAndAnotherSilence(t *testing.T) {
	for name, c := range map[string]struct {
		stun             []error // what each try at STUN gives
		receipt, counted bool
	}{
		"the line has lost UDP":  {[]error{ErrSilence, ErrSilence, ErrSilence}, true, true},
		"the servers are down":   {[]error{ErrSilence}, false, false},
		"one server answers":     {[]error{ErrNoSTUN}, true, false},
		"the line is on its way": {[]error{ErrSilence, ErrNoSTUN}, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, counted := newTestDoor(), false
			_, err := Caller{
				Locate: func(context.Context, net.PacketConn, netip.Addr) (none netip.AddrPort, err error) {
					err, c.stun = c.stun[0], c.stun[1:]
					return none, err
				},
				Send: func(ctx context.Context, call *Call) (message.Receipt, error) {
					if r, err := d.Open(ctx, &call.Sealed, Tag{}, netip.Addr{}, 1); errors.Is(err, ErrBlind) && c.receipt {
						return r, nil
					}
					return message.Receipt{}, nil
				},
				Opened: func(uint16) { counted = true },
			}.locate(t.Context(), nil, d.self, time.Now)
			if err == nil || counted != c.counted || d.bytes > 0 {
				t.Errorf("%s: %v; it counted: %v; the relay sent %d bytes", name, err, counted, d.bytes)
			}
		})
	}
}
