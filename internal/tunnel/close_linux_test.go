package tunnel_test

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// The kernel drops a closed socket, with what it has yet to send, once its reader has paused for some minutes.
func TestASocketThatHoldsTheEndOfAnUploadStaysOpen(t *testing.T) {
	const size = 200_000 // more than the site's kernel takes, and less than both do
	for _, then := range []string{"the site reads", "the site resets", "the portal dies"} {
		t.Run(then, func(t *testing.T) {
			w := newWorld(t)
			ln := must(net.Listen("tcp", "127.0.0.1:0"))
			defer ln.Close()
			toSite := must(net.Dial("tcp", ln.Addr().String()))
			site := must(ln.Accept()).(*net.TCPConn)
			defer site.Close()
			site.CloseWrite()
			portal := must(tunnelserver.New(tunnelserver.Config{Key: w.operator,
				Dial: func(context.Context, string) (net.Conn, error) { return toSite, nil }}))
			defer portal.Close()
			route, _ := w.relay(portal, nil)
			stream := must(w.session(route).Open(w.ctx, "site:80"))
			must(stream.Write(make([]byte, size)))
			stream.Close()
			closed := func() bool { return toSite.SetDeadline(time.Time{}) != nil }
			if time.Sleep(time.Second); closed() {
				t.Fatal("the portal has left the rest to the kernel")
			}
			if then == "the portal dies" { // The kernel closes its sockets, and should go on sending.
				toSite.Close()
			}
			if then == "the site resets" {
				site.SetLinger(0)
				site.Close()
			} else if n, err := io.Copy(io.Discard, site); n != size || err != nil {
				t.Errorf("the site got %d bytes: %v", n, err)
			}
			w.eventually("the portal's close", closed)
		})
	}
}

// The site has a small window, has finished sending, and never reads.
func TestSocketsThatWaitForOneSiteDoNotFillASession(t *testing.T) {
	w := newWorld(t)
	ln := listenWithSmallWindow(w.ctx)
	defer ln.Close()
	go func() {
		for site, err := ln.Accept(); err == nil; site, err = ln.Accept() {
			defer site.Close()
			site.(*net.TCPConn).CloseWrite()
		}
	}()
	route, _ := w.relay(w.server, nil)
	c := w.session(route)
	for i := range 520 {
		stream := must(c.Open(w.ctx, ln.Addr().String()))
		if _, err := io.ReadAll(stream); err != nil {
			t.Fatalf("connection %d: %v", i, err)
		}
		stream.Write(make([]byte, 10_000))
		stream.Close()
	}
	w.checkEcho(c, 10)
}

func listenWithSmallWindow(ctx context.Context) net.Listener {
	small := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048) })
	}}
	return must(small.Listen(ctx, "tcp", "127.0.0.1:0"))
}
