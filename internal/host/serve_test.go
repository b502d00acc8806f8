package host

import (
	"context"
	"net"
	"testing"
)

func TestServeClosesEverythingAndWaits(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	returned := false
	err = Serve(ctx, ln, func(_ context.Context, conn net.Conn) {
		stop()
		conn.Read(make([]byte, 1)) // until it is closed
		returned = true
	})
	if err != nil || !returned {
		t.Errorf("Serve returned %v, and the handler had returned: %v", err, returned)
	}
	if Serve(t.Context(), ln, nil) == nil {
		t.Error("the listener is still open")
	}
}
