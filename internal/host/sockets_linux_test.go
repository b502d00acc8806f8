package host

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUDPLeavesFromBind(t *testing.T) {
	from := netip.MustParseAddr("127.9.9.9")
	sockets := (&Host{Bind: from}).Sockets()
	server, err := sockets.ListenUDP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	conn, err := sockets.DialUDP(t.Context(), server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); got != from {
		t.Errorf("left from %v", got)
	}
}

func TestUDPNeverGoesRoundAHook(t *testing.T) {
	dial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	listen := func(string) (net.Listener, error) { return nil, net.ErrClosed }
	hooked := (&Host{DialFunc: dial, ListenFunc: listen}).Sockets()
	if hooked.DialUDP != nil || hooked.ListenUDP != nil {
		t.Error("a host whose TCP is replaced has the system's UDP")
	}
	if (&Host{DialFunc: dial, DialUDPFunc: dial}).Sockets().DialUDP == nil {
		t.Error("the hook for UDP is not used")
	}
}

func TestUDPNeverGoesRoundAProxy(t *testing.T) {
	via, _ := ParseProxy("socks5://127.0.0.1:1080")
	if (&Host{Proxy: via}).Sockets().DialUDP != nil {
		t.Error("a host with a proxy has the system's UDP")
	}
}

func TestCarriersSendNoKeepAlives(t *testing.T) {
	sockets := (*Host)(nil).Sockets()
	ln, err := sockets.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	dialed, err := sockets.DialTCP(t.Context(), ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for name, conn := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		raw, err := conn.(syscall.Conn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		raw.Control(func(fd uintptr) {
			if on, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE); on != 0 || err != nil {
				t.Errorf("%s: SO_KEEPALIVE is %d, %v", name, on, err)
			}
		})
	}
}
