package gateway

import (
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/knownbug"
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
	knownbug.Open(t, 128)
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
