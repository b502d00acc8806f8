package udp

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apernet/quic-go"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

// A windowsSocket reads as Go's UDP sockets do on Windows. A datagram that does not fit fills the buffer,
// and gives WSAEMSGSIZE and no address: see ReadFromInet6 in internal/poll/fd_windows.go, and net.UDPConn.ReadFrom.
type windowsSocket struct{ net.PacketConn }

func (s windowsSocket) ReadFrom(p []byte) (int, net.Addr, error) {
	whole := make([]byte, 1<<16)
	n, from, err := s.PacketConn.ReadFrom(whole)
	if copy(p, whole[:n]); n > len(p) {
		return len(p), nil, errors.New("wsarecvfrom: a message sent on a datagram socket was larger than the internal message buffer")
	}
	return n, from, err
}

// The listener ignores ReadFrom's error, and opens a flow for the nil address.
func TestAListenerSurvivesAnOversizeDatagramOnWindows(t *testing.T) {
	const asChild = "UDP_TEST_EXTRA_BYTES"
	if extra, ok := os.LookupEnv(asChild); ok {
		sockets := carrier.Sockets{ListenUDP: func(addr string) (net.PacketConn, error) {
			return windowsSocket{must(net.ListenPacket("udp", addr))}, nil
		}}
		ln := must(Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: victimKey, Now: time.Now}))
		defer ln.Close()
		d := datagram{flow: carrier.NewFlightID(), number: 1, last: true, open: &opening{timestamp: time.Now()}}
		must(net.Dial("udp", ln.Addr().String())).Write(append(d.seal(boxFrom(victimKey.Secret, carrier.Dialing), readSize), extra...))
		time.Sleep(time.Second)
		return
	}
	for name, extra := range map[string]string{"control": "", "one byte too long": "x"} {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), asChild+"="+extra)
		if out, err := cmd.CombinedOutput(); err != nil {
			lines := strings.Split(string(out), "\n")
			t.Errorf("%s: %v\n%s", name, err, strings.Join(lines[:min(len(lines), 10)], "\n"))
		}
	}
}

// hostileRelay answers one dial with the library, and then takes its keys and silences it.
func hostileRelay() (h *hostile, dialed net.Conn, stop func()) {
	socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	route := carrier.Route{Addr: netip.MustParseAddrPort(socket.LocalAddr().String()), Secret: victimKey.Secret, Public: victimKey.Public}
	result := make(chan net.Conn, 1)
	go func() {
		result <- must(Carrier{}.Dial(context.Background(), carriertest.SystemSockets(), carrier.Flight{Route: route, Timestamp: time.Now()}))
	}()
	box, buf := boxFrom(victimKey.Secret, carrier.Dialing), make([]byte, readSize)
	var first datagram
	var from *net.UDPAddr
	for n := 0; first.open == nil; first, _ = openDatagram(box, buf[:n]) { // An earlier flow may have had this port.
		n, from, _ = socket.ReadFromUDP(buf)
	}
	f, opened := newFlow(first.flow, victimKey.Secret, carrier.Shape{}, carrier.Listening), make(chan []byte, 1)
	h = &hostile{flow: f, bytes: new(atomic.Int64), socket: sendingTo{socket, from}, number: 1000}
	f.local, f.remote, f.send = socket.LocalAddr(), from, h.write
	f.receive(first)
	go func() {
		for n, err := socket.Read(buf); err == nil; n, err = socket.Read(buf) {
			if d, ok := openDatagram(box, buf[:n]); ok && d.flow == f.id {
				f.receive(d)
			}
		}
	}()
	var log bytes.Buffer
	transport := &quic.Transport{Conn: &tapped{f, opened}}
	ln := must(transport.Listen(&tls.Config{
		Certificates: []tls.Certificate{must(certificate(victimKey))}, NextProtos: []string{protocol}, KeyLogWriter: &log,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(150 * time.Millisecond) // A long round trip makes the dialer's window grow sooner.
			return nil, nil
		},
	}, nil))
	must(must(ln.Accept(context.Background())).OpenStream()).Write([]byte(greeting))
	dialed, h.peerID = <-result, <-opened
	f.sending.Lock()
	f.send = func([]byte) {}
	f.sending.Unlock()
	f.Close()
	transport.Close()
	secret := regexp.MustCompile(`SERVER_TRAFFIC_SECRET_0 \S+ (\S+)`).FindSubmatch(log.Bytes())[1]
	h.setKeys(must(hex.DecodeString(string(secret))))
	return h, dialed, func() {
		dialed.(*conn).end()
		socket.Close()
	}
}

type sendingTo struct {
	*net.UDPConn
	to *net.UDPAddr
}

func (s sendingTo) Write(p []byte) (int, error) { return s.WriteToUDP(p, s.to) }

func liveMiB() int64 {
	runtime.GC()
	runtime.GC()
	return memoryInUse() >> 20
}

// A relay forwards a download of some megabytes, which raises the flow's allowance to 9 MiB. It then
// sends single bytes behind a gap. The control sends those alone, and is cut off.
func TestARelayCannotFillItsClientsMemory(t *testing.T) {
	tier.Slow(t)
	knownbug.MeasuresMemory(t)
	const allowedMiB = 32
	for name, frames := range map[string]int{"control": 0, "after a download": 12000} {
		t.Run(name, func(t *testing.T) {
			h, client, stop := hostileRelay()
			defer stop()
			var read atomic.Int64
			go func() {
				buf := make([]byte, 16<<10)
				for n, err := client.Read(buf); err == nil; n, err = client.Read(buf) {
					read.Add(int64(n))
				}
			}()
			before, offset := liveMiB(), 1+1000*frames
			h.hurried = true
			for done := 0; done < frames; done = int(read.Load() / 1000) { // What was lost is sent again.
				h.sendFrames(min(200, frames-done), func(i int) []byte {
					return slices.Concat(frame(streamData, 1, 1+1000*(done+i), 1000), make([]byte, 1000))
				})
				time.Sleep(5 * time.Millisecond)
			}
			h.hurried = false
			h.sendFrames(1_050_000, func(i int) []byte { return frame(streamData, 1, offset+1+i, 1, 0) })
			time.Sleep(200 * time.Millisecond)
			grew, ended := liveMiB()-before, context.Cause(client.(*conn).Lifetime())
			t.Logf("the client read %d bytes; its live heap grew by %d MiB; the flow has ended: %v", read.Load(), grew, ended)
			if ended == nil && grew > allowedMiB {
				t.Errorf("one flow holds %d MiB, for as long as the relay likes", grew)
			}
		})
	}
}
