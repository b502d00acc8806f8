package gateway

import (
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/limit/quota"
)

// A talkativeListener's connections have always sent as much as is read.
type talkativeListener struct{ net.Listener }

type talkativeConn struct{ net.Conn }

func (talkativeListener) Accept() (net.Conn, error) { return talkativeConn{}, nil }
func (talkativeConn) Read(p []byte) (int, error)    { return len(p), nil }
func (talkativeConn) Close() error                  { return nil }

// Strangers each send 16 KiB of a request, once, and then only wait. A larger request is then always
// the one that has sent most, however quickly it comes. So is a front with several under way.
func TestBugIdleStrangersKeepLargeRequestsOutOfAGateway(t *testing.T) {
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
