package device

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/tunnel"
)

// A deafDevice answers nothing.
type deafDevice struct{}

func (deafDevice) Next() []byte { return make([]byte, MTU) }
func (deafDevice) Send(int)     {}

func startDeaf(t *testing.T, dial proxy.DialFunc) *Stack {
	d, err := Start(deafDevice{}, 1420, Config{Tunnel: dial, Direct: new(proxy.Direct), NameServers: func() []netip.Addr { return nil }})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

const synTarget = "203.0.113.1:443"

// syn returns one for synTarget, whose header claims to have so many bytes. It has 24.
func syn(port uint16, claimed uint8) []byte {
	ip := make(header.IPv4, header.IPv4MinimumSize+header.TCPMinimumSize+4)
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)), Protocol: uint8(header.TCPProtocolNumber),
		SrcAddr: tcpip.AddrFrom4([4]byte{198, 19, 0, 1}), DstAddr: tcpip.AddrFrom4([4]byte{203, 0, 113, 1}),
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	header.TCP(ip.Payload()).Encode(&header.TCPFields{SrcPort: port, DstPort: 443, DataOffset: claimed, Flags: header.TCPFlagSyn})
	return ip
}

func TestOnlyASYNOfATrueLengthIsTaken(t *testing.T) {
	d := startDeaf(t, func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, errors.New("no tunnel")
	})
	defer d.Close()
	for words := range uint8(16) {
		d.Deliver(syn(1000+uint16(words), 4*words))
	}
	d.windows.mu.Lock()
	defer d.windows.mu.Unlock()
	if len(d.windows.open) != 2 {
		t.Errorf("%d were taken, and only those of 20 and 24 bytes are sound", len(d.windows.open))
	}
}

func TestAStackClosesWhileHandshakesBegin(t *testing.T) {
	const conns = 100
	for range 50 {
		var dialling sync.WaitGroup
		dialling.Add(conns)
		d := startDeaf(t, func(ctx context.Context, _, target string) (net.Conn, error) {
			if target != synTarget {
				t.Errorf("it waits for the portal's %q", tunnel.ConfirmSuffix)
			}
			dialling.Done()
			<-ctx.Done() // The stream is opened just as the stack closes.
			site, _ := net.Pipe()
			return site, nil
		})
		d.reached.Add(synTarget, time.Now())
		for port := range uint16(conns) {
			d.Deliver(syn(1000+port, header.TCPMinimumSize))
		}
		dialling.Wait()
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			d.Close()
		}()
		select {
		case <-closed:
		case <-time.After(time.Minute): // A handshake gives up after two.
			t.Fatal("Close waits for a handshake")
		}
	}
}
