package tunnel_test

import (
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// An endNoter is a connection whose other end says only what is given. It notes how it was first closed.
type endNoter struct {
	net.Conn
	says io.Reader
	once sync.Once
	how  string
}

func (c *endNoter) Read(p []byte) (int, error)  { return c.says.Read(p) }
func (c *endNoter) Write(p []byte) (int, error) { return len(p), nil }
func (c *endNoter) CloseWrite() error           { return nil }
func (c *endNoter) Fate() tunnel.Fate           { return tunnel.Left }
func (c *endNoter) Abort()                      { c.once.Do(func() { c.how = "reset" }) }
func (c *endNoter) Close() error {
	c.once.Do(func() { c.how = "closed" })
	return c.Conn.Close()
}

// A reset would throw away what the kernel still holds for a slow reader.
func TestAReaderThatWasGivenEverythingIsNotReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, _ := net.Pipe()
		other, _ := net.Pipe()
		reader, sender := &endNoter{Conn: silent, says: silent}, &endNoter{Conn: other, says: io.MultiReader()}
		tunnel.Join(reader, sender)
		if reader.how != "closed" || sender.how != "reset" {
			t.Errorf("the reader was %s, and the sender, whose answer never ended, was %s", reader.how, sender.how)
		}
	})
}

// Join sees a reader move only when a write returns.
func TestASlowReadersProgressIsSeenThroughTheKernel(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it knows only Linux's buffers")
	}
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	conn := tunnel.Guard(must(net.Dial("tcp", ln.Addr().String())))
	defer conn.Close()
	reader := must(ln.Accept())
	defer reader.Close()
	reader.(*net.TCPConn).SetReadBuffer(64 << 10)
	conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	if n, _ := conn.Write(make([]byte, 8<<20)); n > 1<<20 {
		t.Errorf("%d bytes were taken for a reader that has read none", n)
	}
}
