package frontdoor

import (
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/limit/quota"
)

func TestTheConnectionThatSentMostWithoutARequestIsClosed(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	intake := intakeListener{ln, quota.NewPool(10_000)}
	send := func(n int) (near net.Conn, far *intakeConn) {
		near, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, _ := intake.Accept()
		t.Cleanup(func() { near.Close(); accepted.Close() })
		near.Write(make([]byte, n))
		if _, err := io.ReadFull(accepted, make([]byte, n)); err != nil {
			t.Fatal(err)
		}
		return near, accepted.(*intakeConn)
	}
	_, front := send(9_500)
	front.settle()
	hoarder, _ := send(9_000)
	send(2_000)
	if _, err := hoarder.Read(make([]byte, 1)); err != io.EOF || intake.pool.Held() != 2_000 {
		t.Errorf("the hoarder read %v, and %d bytes are held", err, intake.pool.Held())
	}
	if _, err := front.Write([]byte{0}); err != nil {
		t.Errorf("a connection that had finished its request: %v", err)
	}
}

// A talkativeListener's connections have always sent as much as is read.
type talkativeListener struct{ net.Listener }

type talkativeConn struct{ net.Conn }

func (talkativeListener) Accept() (net.Conn, error) { return talkativeConn{}, nil }
func (talkativeConn) Read(p []byte) (int, error)    { return len(p), nil }
func (talkativeConn) Close() error                  { return nil }

// Strangers each send 16 KiB of a request, once, and then only wait. A larger request is then always
// the one that has sent most, however quickly it comes. So is a front with several under way.
func TestIdleStrangersKeepNoLargeRequestOut(t *testing.T) {
	intake, buffer := intakeListener{talkativeListener{}, quota.NewPool(maxIntake)}, make([]byte, 4<<10)
	send := func(size int64) (*intakeConn, error) {
		conn, _ := intake.Accept()
		_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(conn, size), buffer)
		return conn.(*intakeConn), err
	}
	for range maxConns - 1 {
		send(16 << 10)
	}
	for try := range 3 {
		conn, err := send(maxRequest / 2) // a home request for the largest council
		if err != nil {
			t.Errorf("try %d: %v", try, err)
		}
		conn.settle()
		conn.Close()
	}
}

// Strangers who go on arriving push out the oldest of their own kind, and neither a large request nor a small, slow one.
func TestStrangersMustOutrunARequestToCutIt(t *testing.T) {
	for _, size := range []int64{smallIntake + 1, 16 << 10, 24 << 10, maxRequest} {
		intake := intakeListener{talkativeListener{}, quota.NewPool(maxIntake)}
		open := func() *intakeConn {
			conn, _ := intake.Accept()
			return conn.(*intakeConn)
		}
		strangersSend := func(total int64) {
			for range total / size {
				open().charge(size)
			}
		}
		slow := open()
		slow.charge(smallIntake - 1)
		strangersSend(maxIntake)
		large := open()
		for sent := 0; sent < maxRequest; sent += 4 << 10 {
			if !large.charge(4 << 10) {
				t.Fatalf("strangers of %d bytes cut a request after %d", size, sent)
			}
			strangersSend(2 << 20)
		}
		if !slow.charge(1) || intake.pool.Held() > maxIntake {
			t.Errorf("strangers of %d bytes cut a small request, or %d bytes are held", size, intake.pool.Held())
		}
	}
}
