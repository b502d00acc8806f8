package e2e

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/knownbug"
)

func TestAGatewayWithFewOpenFilesStillSavesCheckpoints(t *testing.T) {
	knownbug.Open(t, 1443, "could not save")
	n := startDemo(t)
	g := n.all("gateway")[0]
	const limit = 128
	check(t, unix.Prlimit(g.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	for range 30 {
		for range limit / 4 {
			if conn, err := net.DialTimeout("tcp", g.Addrs["listen"], time.Second); err == nil {
				defer conn.Close()
			}
		}
		if time.Sleep(time.Second); contains(read(t, g.Dir, "gateway.log"), "file=deposit-") == nil {
			t.Fatal("connections took every descriptor, so it could not save a deposit")
		}
	}
}
