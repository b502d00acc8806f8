package border

import (
	"context"
	"io"
	"net"
	"net/netip"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
)

// openUDP returns a socket to an echo server. A pipe keeps writes apart, as UDP does.
func (b *bench) openUDP(t *testing.T) net.Conn {
	c, err := b.link.DialUDP(t.Context(), func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go io.Copy(far, far)
		return near, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close(); time.Sleep(time.Hour) })
	return c
}

// drain returns how many bytes arrive in the next ten minutes.
func drain(c net.Conn) int {
	c.SetReadDeadline(time.Now().Add(10 * time.Minute))
	defer c.SetReadDeadline(time.Time{})
	n, _ := io.Copy(io.Discard, c)
	return int(n)
}

func TestADatagramTakesARoundTripAndWaitsOutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(Conditions{RTT: rtt})
		c := b.openUDP(t)
		if took := echo(t, c, 1000); took != rtt {
			t.Errorf("an echo took %v", took)
		}
		b.now.Store(&Conditions{RTT: rtt, PausedUntil: time.Now().Add(time.Minute)})
		if took := echo(t, c, 1000); took != time.Minute+rtt/2 {
			t.Errorf("an echo across a pause took %v", took)
		}
	})
}

func TestADatagramThatIsDroppedIsGoneForGood(t *testing.T) {
	for _, bad := range []Conditions{{CutOut: true}, {CutIn: true}, {Loss: 1}, {Blocks: Datagrams}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(bad)
			c := b.openUDP(t)
			c.Write(make([]byte, 100))
			time.Sleep(time.Second)
			b.now.Store(&Conditions{})
			c.Write(make([]byte, 7))
			if got := drain(c); got != 7 {
				t.Errorf("%+v: %d bytes came back", bad, got)
			}
		})
	}
}

func TestDatagramsQueueBehindTCPOnALine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(Conditions{})
		b.link.Up = NewLine(8) // a byte in a millisecond
		b.open(t).Write(make([]byte, 3000))
		if took := echo(t, b.openUDP(t), 1000-datagramHeaders); took != 4*time.Second {
			t.Errorf("took %v", took)
		}
	})
}

func TestABlockGoesByTheFirstPacket(t *testing.T) {
	first := map[Look]string{Opaque: "hello there", TLS: "\x16\x03\x01\x02\x00\x01", Datagrams: "\x16\x03\x01\x02\x00\x01"}
	for blocked := range first {
		for look, packet := range first {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(Conditions{RTT: rtt, Blocks: blocked})
				open := b.open // It fails the test unless TCP's handshake completes.
				if look == Datagrams {
					open = b.openUDP
				}
				c := open(t)
				io.WriteString(c, packet)
				if silent := drain(c) == 0; silent != (look == blocked) {
					t.Errorf("with look %d blocked, look %d is silent: %t", blocked, look, silent)
				}
			})
		}
	}
}

func TestAnAllowanceSilencesEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(Conditions{RTT: rtt, Allowance: 5000})
		stream := b.open(t)
		for name, c := range map[string]net.Conn{"tcp": stream, "udp": b.openUDP(t)} {
			echo(t, c, 1000)
			echo(t, c, 1000)
			c.Write(make([]byte, 1000))
			if got := drain(c); got != 0 {
				t.Errorf("%s: %d bytes came past the allowance", name, got)
			}
		}
		b.now.Store(&Conditions{RTT: rtt})
		if got := drain(stream); got != 1000 {
			t.Errorf("once it was lifted, TCP recovered %d bytes", got)
		}
	})
}

func TestFirstFlightsAreRecordedWithTheirFate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []Flight
		b := newBench(Conditions{RTT: rtt, Blocks: Datagrams})
		b.link.Record = func(f Flight) { got = append(got, f) }
		for _, c := range []net.Conn{b.open(t), b.openUDP(t)} {
			io.WriteString(c, "first")
			drain(c)
			io.WriteString(c, "next")
			c.Close()
		}
		want := []Flight{
			{Packets: [][]byte{[]byte("first")}, Answered: true},
			{Packets: [][]byte{[]byte("first"), []byte("next")}, Datagrams: true},
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("recorded %+v", got)
		}
	})
}

func TestAClosedPortRefuses(t *testing.T) {
	// A socket that is connected elsewhere holds its port, and is closed to all others.
	holder, err := net.Dial("udp", "127.0.0.1:9")
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	c, err := dialUDPOver(t.Context(), holder.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	io.WriteString(c, "anyone?")
	c.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := c.Read(make([]byte, 1)); !refused(err) {
		t.Errorf("read: %v", err)
	}
}

func dialUDPOver(ctx context.Context, addr string) (net.Conn, error) {
	return newBench(Conditions{}).link.DialUDP(ctx, func(ctx context.Context) (net.Conn, error) {
		return new(host.Host).Sockets().DialUDP(ctx, addr)
	})
}

func TestProxyCarriesDatagrams(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		buf := make([]byte, smallBuffer)
		for {
			n, from, err := server.ReadFrom(buf)
			if err != nil {
				return
			}
			server.WriteTo(buf[:n], from)
		}
	}()
	front := listen(t)
	go ServeProxy(t.Context(), front, func(ctx context.Context, user string, _ netip.Addr, network, addr string) (net.Conn, error) {
		if user != "portal-1" || network != "udp" {
			t.Errorf("%s asked for %s", user, network)
		}
		return dialUDPOver(ctx, addr)
	})
	via, _ := host.ParseProxy("socks5://portal-1@" + front.Addr().String())
	c, err := socksudp.Sockets(&host.Host{Proxy: via}).DialUDP(t.Context(), server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.SetReadDeadline(time.Now().Add(time.Minute))
	echo(t, c, 1372)
	echo(t, c, 1)
}
