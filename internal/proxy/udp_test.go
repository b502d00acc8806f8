package proxy

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestDatagramsReachTheirTargetsUnresolved(t *testing.T) {
	ended := make(chan string, 8)
	var dials atomic.Int32
	addr := serve(t, Proxy{Dial: func(_ context.Context, network, target string) (net.Conn, error) {
		dials.Add(1)
		near, far := net.Pipe()
		go func() {
			for buf := make([]byte, 100); ; {
				n, err := far.Read(buf)
				if err != nil {
					ended <- target
					return
				}
				io.WriteString(far, network+" "+target+" "+string(buf[:n]))
			}
		}()
		return near, nil
	}})
	control := dialProxy(t, addr, "\x05\x01\x00\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
	said := make([]byte, 12)
	if _, err := io.ReadFull(control, said); err != nil || said[3] != succeeded {
		t.Fatal(said, err)
	}
	port := &net.UDPAddr{IP: said[6:10], Port: int(binary.BigEndian.Uint16(said[10:]))}
	program, _ := net.DialUDP("udp", nil, port)
	defer program.Close()
	other, _ := net.DialUDP("udp", nil, port)
	defer other.Close()

	const byName, byAddress = "\x00\x00\x00\x03\x09a.invalid\x00\x35", "\x00\x00\x00\x01\xc0\x00\x02\x01\x00\x07"
	exchange := func(program net.Conn, header, data, want string) {
		t.Helper()
		io.WriteString(program, header+data)
		buf := make([]byte, 100)
		if n, err := program.Read(buf); string(buf[:n]) != header+want {
			t.Fatalf("got %q, %v", buf[:n], err)
		}
	}
	exchange(other, byName, "first", "udp a.invalid:53 first")
	exchange(program, byName, "1", "udp a.invalid:53 1")
	exchange(other, byName, "again", "udp a.invalid:53 again")
	io.WriteString(program, "\x00\x00\x01"+byName[3:]+"a fragment")
	io.WriteString(program, byName[:6])
	exchange(program, byName, "2", "udp a.invalid:53 2")
	exchange(program, byAddress, "3", "udp 192.0.2.1:7 3")

	control.Close()
	if flows := []string{<-ended, <-ended, <-ended}; !slices.Contains(flows, "192.0.2.1:7") || dials.Load() != 3 {
		t.Errorf("there were %d flows, and these ended: %v", dials.Load(), flows)
	}
}

// A tun2socks asks for an association for each DNS query. A portal allows a client 256 streams in all.
func TestDatagramsLeaveStreamsForTCP(t *testing.T) {
	dialled, ended := make(chan string), make(chan string, 300)
	addr := serve(t, Proxy{Dial: func(ctx context.Context, _, target string) (net.Conn, error) {
		dialled <- target
		<-ctx.Done() // The tunnel is down.
		ended <- target
		return nil, ctx.Err()
	}})
	for i := range cap(ended) {
		control := dialProxy(t, addr, "\x05\x01\x00\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
		said := make([]byte, 12)
		io.ReadFull(control, said)
		program, _ := net.DialUDP("udp", nil, &net.UDPAddr{IP: said[6:10], Port: int(binary.BigEndian.Uint16(said[10:]))})
		defer program.Close()
		program.Write(binary.BigEndian.AppendUint16([]byte("\x00\x00\x00\x01\xc0\x00\x02\x01"), uint16(i)))
		<-dialled
		if i < 128 {
			continue
		}
		select {
		case target := <-ended:
			if want := fmt.Sprint("192.0.2.1:", i-128); target != want {
				t.Fatalf("%s was ended, not the oldest, %s", target, want)
			}
		case <-time.After(10 * time.Second):
			t.Fatalf("%d flows are open", i+1)
		}
	}
}

func TestWithAPasswordOnlyTheNamedPortMaySend(t *testing.T) {
	targets := make(chan string, 2)
	addr := serve(t, Proxy{Password: "p", Dial: func(_ context.Context, _, target string) (net.Conn, error) {
		targets <- target
		return nil, io.EOF
	}})
	var sockets [2]*net.UDPConn // another app's, and the program's
	for i := range sockets {
		sockets[i], _ = net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		defer sockets[i].Close()
	}
	named := binary.BigEndian.AppendUint16(nil, sockets[1].LocalAddr().(*net.UDPAddr).AddrPort().Port())
	control := dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x03\x00\x01\x00\x00\x00\x00"+string(named))
	said := make([]byte, 14)
	if _, err := io.ReadFull(control, said); err != nil || said[5] != succeeded {
		t.Fatal(said, err)
	}
	for i, socket := range sockets {
		socket.WriteToUDP([]byte{0, 0, 0, 1, 192, 0, 2, 1, 0, byte(i), 'x'}, &net.UDPAddr{IP: said[8:12], Port: int(binary.BigEndian.Uint16(said[12:]))})
	}
	if target := <-targets; target != "192.0.2.1:1" {
		t.Errorf("the other app sent to %s", target)
	}
}
