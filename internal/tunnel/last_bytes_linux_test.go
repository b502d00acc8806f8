package tunnel_test

import (
	"bytes"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

func TestAnAnswerThatIsFollowedByAResetCanBeRead(t *testing.T) {
	knownbug.Racy(t, 1425, "the answer was cut")
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	program := must(net.Dial("tcp", ln.Addr().String()))
	defer program.Close()
	const size = 200_000 // more than the program's kernel takes, and less than both do
	near, _ := net.Pipe()
	site := &withFirstFlight{near, io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(syscall.ECONNRESET))}
	go tunnel.Join(tunnel.Guard(must(ln.Accept())), site)
	time.Sleep(time.Second)
	if n, _ := io.Copy(io.Discard, program); n != size {
		t.Errorf("the answer was cut after %d bytes", n)
	}
}

// The kernel drops what a closed socket holds after some minutes, and not after an hour.
func TestTheEndOfAnUploadIsKeptThoughManyOthersAre(t *testing.T) {
	knownbug.Open(t, 1424, "left to the kernel")
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	toSite := must(net.Dial("tcp", ln.Addr().String()))
	defer must(ln.Accept()).Close()
	toSite.SetWriteDeadline(time.Now().Add(time.Second))
	toSite.Write(make([]byte, 32<<20))
	closed, noPlace := make(chan error, 1), make(chan struct{})
	go func() { closed <- tunnel.Linger(t.Context(), tunnel.Guard(toSite), noPlace).Close() }()
	select {
	case <-closed:
		t.Error("it was left to the kernel")
	case <-time.After(20 * time.Second):
	}
}
