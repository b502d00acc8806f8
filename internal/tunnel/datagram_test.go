package tunnel_test

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

func TestADatagramSurvivesADeadlineInItsMiddle(t *testing.T) {
	near, far := net.Pipe()
	conn, buf := tunnel.Datagrams(near), make([]byte, 10)
	go func() {
		far.Write([]byte("\x00\x03a"))
		near.SetReadDeadline(time.Now())
	}()
	if _, err := conn.Read(buf); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	near.SetReadDeadline(time.Time{})
	go far.Write([]byte("bc\x00\x01d\x10\x01"))
	for _, want := range []string{"abc", "d"} {
		if n, err := conn.Read(buf); string(buf[:n]) != want {
			t.Errorf("got %q, %v", buf[:n], err)
		}
	}
	if _, err := conn.Read(buf); err == nil {
		t.Error("a length over the limit was accepted")
	}
}

func TestAPortalWithoutUDPRefusesIt(t *testing.T) {
	w := newWorld(t)
	route, _ := w.relay(w.server, nil)
	stream := must(w.session(route).Open(w.ctx, w.echo+tunnel.UDPSuffix))
	if _, err := tunnel.Datagrams(stream).Read(nil); err != tunnel.ErrNotAllowed {
		t.Error(err)
	}
}
