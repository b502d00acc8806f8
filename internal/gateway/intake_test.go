package gateway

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
