package live

import (
	"net"
	"testing"
	"time"
)

func TestPagesComeBackAsExpected(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go serveWeb(t.Context(), ln)
	for name, get := range map[string]func(net.Conn, int) (time.Time, bool, error){"small": fetch, "large": fetchLarge} {
		conn, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, altered, err := get(conn, 7); altered || err != nil {
			t.Errorf("%s: altered %t, %v", name, altered, err)
		}
	}
}
