package live

import (
	"net"
	"testing"
	"time"
)

func TestPagesComeBackAsExpected(t *testing.T) {
	for name, get := range map[string]func(net.Conn, int) (time.Time, bool, error){"small": fetch, "large": fetchLarge} {
		conn, err := dialWeb(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, altered, err := get(conn, 7); altered || err != nil {
			t.Errorf("%s: altered %t, %v", name, altered, err)
		}
	}
}
