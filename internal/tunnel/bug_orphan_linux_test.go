package tunnel_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// The kernel drops a closed socket, with what it has yet to send, once its reader has paused for some minutes.
func TestBugAPortalClosesASocketThatHoldsTheEndOfAnUpload(t *testing.T) {
	const size = 200_000 // more than the site's kernel takes, and less than both do
	for _, siteReads := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			w := newWorld(t)
			ln := must(net.Listen("tcp", "127.0.0.1:0"))
			defer ln.Close()
			toSite := must(net.Dial("tcp", ln.Addr().String()))
			site := must(ln.Accept()).(*net.TCPConn)
			defer site.Close()
			site.CloseWrite()
			portal := must(tunnelserver.New(tunnelserver.Config{Admit: new(admission.Gate).AdmitOwner, Key: w.operator,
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
			if !siteReads {
				site.SetLinger(0)
				site.Close()
			} else if n, err := io.Copy(io.Discard, site); n != size || err != nil {
				t.Errorf("the site got %d bytes: %v", n, err)
			}
			w.eventually("the portal's close", closed)
		})
	}
}
