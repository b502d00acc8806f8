package tunnel_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

func TestAnAnswerThatIsFollowedByAResetCanBeRead(t *testing.T) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	program := must(net.Dial("tcp", ln.Addr().String()))
	defer program.Close()
	const size = 200_000 // more than the program's kernel takes, and less than both do
	near, _ := net.Pipe()
	site := &withFirstFlight{near, io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(syscall.ECONNRESET))}
	go tunnel.Join(tunnel.Guard(must(ln.Accept())), site)
	time.Sleep(time.Second)
	if n, err := io.Copy(io.Discard, program); n != size || err == nil {
		t.Errorf("the answer ended after %d bytes, with %v", n, err)
	}
}

// The program has sent a further request, which nobody will read, but it is not stuck.
func TestAResetWaitsForALateReaderThatHasStoppedWriting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	program := must(net.Dial("tcp", ln.Addr().String()))
	defer program.Close()
	const size = 200_000
	near := tunnel.Guard(must(ln.Accept()))
	must(program.Write([]byte("more")))
	must(near.Write(make([]byte, size)))
	go tunnel.AbortAfterAnswer(near)
	time.Sleep(12 * time.Second)
	if n, err := io.Copy(io.Discard, program); n != size || err == nil {
		t.Errorf("the answer ended after %d bytes, with %v", n, err)
	}
}

// The program reads only once it has sent everything, which it never will.
func TestAResetReachesAProgramThatIsStuckInAWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	program := must(net.Dial("tcp", ln.Addr().String()))
	defer program.Close()
	near, _ := net.Pipe()
	site := &withFirstFlight{near, io.MultiReader(bytes.NewReader(make([]byte, 150_000)), iotest.ErrReader(syscall.ECONNRESET))}
	go tunnel.Join(tunnel.Guard(must(ln.Accept())), site)
	program.SetWriteDeadline(time.Now().Add(30 * time.Second))
	if _, err := program.Write(make([]byte, 64<<20)); err == nil || os.IsTimeout(err) {
		t.Errorf("the write ended with %v", err)
	}
}

// The kernel drops what a closed socket holds after some minutes, and not after an hour.
func TestTheEndOfAnUploadIsKeptThoughManyOthersAre(t *testing.T) {
	const uploads, size = 600, 10_000
	w := newWorld(t)
	ln := listenWithSmallWindow(w.ctx)
	defer ln.Close()
	toSites := make(chan net.Conn, uploads)
	portal := must(tunnelserver.New(tunnelserver.Config{Key: w.operator, Dial: func(ctx context.Context, target string) (net.Conn, error) {
		conn, err := dialTCP(ctx, target)
		toSites <- conn
		return conn, err
	}}))
	defer portal.Close()
	route, _ := w.relay(portal, nil)
	c := w.session(route)
	var sites []net.Conn
	for range uploads {
		stream := must(c.Open(w.ctx, ln.Addr().String()+tunnel.ConfirmSuffix))
		must(stream.Read(make([]byte, 1)))
		site := must(ln.Accept())
		defer site.Close()
		sites = append(sites, site)
		tunnel.CloseWrite(site)
		must(io.ReadAll(stream))
		must(stream.Write(make([]byte, size)))
		stream.Close()
	}
	for i, site := range sites {
		if (<-toSites).SetReadDeadline(time.Time{}) != nil {
			t.Fatalf("upload %d was left to the kernel", i)
		}
		if n, err := io.Copy(io.Discard, site); n != size || err != nil {
			t.Fatalf("site %d got %d bytes: %v", i, n, err)
		}
	}
}
