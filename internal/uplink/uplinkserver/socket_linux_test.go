package uplinkserver_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// Bug 4359: that tells a relay which gets no processor from a machine that has gone.
func TestAnIngressSeesWhetherARelaysMachineAcknowledges(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	portal := record.NewSeed()
	ln, err := uplinkserver.ListenIngress(nil, "127.0.0.1:0", portal, time.Now)
	must(err)
	defer ln.Close()
	var far net.Conn
	relay := &host.Host{DialFunc: func(ctx context.Context, addr string) (_ net.Conn, err error) {
		far, err = new(host.Host).Dial(ctx, addr)
		return far, err
	}}
	var dialled net.Conn
	for range 100 { // A new listener ignores flights for a moment.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		dialled, err = uplink.Dial(ctx, relay, uplinkserver.Ingress(portal, ln.Addr().String()), record.NewSeed().Signer(), time.Now())
		if cancel(); err == nil {
			break
		}
	}
	must(err)
	defer dialled.Close()
	conn, err := ln.Accept()
	must(err)
	defer conn.Close()
	acknowledged := func() bool {
		_, all := host.Acknowledged(uplinkserver.Socket(conn))
		return all
	}

	_, err = conn.Write([]byte("a ping that nobody reads"))
	must(err)
	for began := time.Now(); !acknowledged(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a machine that is up acknowledges nothing")
		}
	}

	raw, err := far.(syscall.Conn).SyscallConn()
	must(err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	must(err)
	_, err = conn.Write([]byte("a ping that is lost"))
	must(err)
	if time.Sleep(100 * time.Millisecond); acknowledged() {
		t.Error("a machine that has gone acknowledges")
	}
}
