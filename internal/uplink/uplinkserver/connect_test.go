package uplinkserver

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/hosttest"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A hangingUp connection sends nothing after its first flight. A listener that
// refuses it then closes, where it would otherwise wait for ever.
type hangingUp struct{ *net.TCPConn }

func (c hangingUp) Read(p []byte) (int, error) {
	c.CloseWrite()
	return c.TCPConn.Read(p)
}

func dialHangingUp(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return hangingUp{conn.(*net.TCPConn)}, nil
}

// The impostor has the volunteer's link, and so the enroller's secret.
func TestDialChecksTheOperator(t *testing.T) {
	operator, impostor := record.Seed{1}.Signer(), record.Seed{2}.Signer()
	enroller := uplink.Enroller(record.Hash{}, operator.Key(), hosttest.Loopback()+":0")
	key := &carrier.Key{Secret: carrier.Secret(enroller.Secret), Public: carrier.PublicKey(impostor.Key()), Private: impostor.Private()}
	ln, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: carriertest.SystemSockets(), Addr: enroller.Addr, Key: key, Now: time.Now, IgnoreTimestamps: true})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	enroller.Addr = ln.Addr().String()

	for _, believed := range []record.Key{operator.Key(), impostor.Key()} {
		h := new(host.Host)
		if enroller.Public = believed; believed == operator.Key() {
			h.DialFunc = dialHangingUp
		}
		conn, err := uplink.Dial(t.Context(), h, enroller, record.Seed{3}.Signer(), time.Now())
		if err == nil {
			conn.Close()
		}
		if want := believed == impostor.Key(); (err == nil) != want {
			t.Errorf("dialling with the listener's own key: %v; error: %v", want, err)
		}
	}
}

func TestAHelloProvesAKeyOnOneConnectionOnly(t *testing.T) {
	operator, relay := record.Seed{1}.Signer(), record.Seed{2}.Signer()
	ln, err := ListenEnroller(new(host.Host), hosttest.Loopback()+":0", record.Hash{}, operator)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	connect := func() (near, far net.Conn, hello uplink.Hello) {
		near, err := uplink.Dial(t.Context(), new(host.Host), uplink.Enroller(record.Hash{}, operator.Key(), ln.Addr().String()), relay, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { near.Close() })
		if far, err = ln.Accept(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { far.Close() })
		if hello, err = ReadHello(far); err != nil || hello.Relay != relay.Key() {
			t.Fatalf("an honest hello gave %v, %v", hello.Relay, err)
		}
		return near, far, hello
	}
	_, _, recorded := connect()
	near, far, renamed := connect()
	renamed.Relay = operator.Key()
	for name, hello := range map[string]uplink.Hello{"another connection's": recorded, "another key's": renamed} {
		if err := uplink.Send(near, &hello); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadHello(far); !errors.Is(err, errUnproved) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
