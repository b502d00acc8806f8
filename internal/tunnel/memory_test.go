package tunnel_test

import (
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

type endlessSite struct{ net.Conn }

func (endlessSite) AwaitRead()                 {}
func (endlessSite) Read(p []byte) (int, error) { return len(p), nil }

var garbage []byte

func TestAClientWithStalledDownloadsHoldsLittleAndCollectsSeldom(t *testing.T) {
	knownbug.MeasuresMemory(t)
	const asClient = "TUNNEL_TEST_AS_CLIENT"
	if os.Getenv(asClient) == "" { // The limits are the whole process's.
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), asClient+"=1", "GOGC=", "GOMEMLIMIT=off")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	tunnel.LimitMemory()
	var stalled sync.WaitGroup
	for range 250 {
		program, toProgram := net.Pipe()
		go tunnel.Join(toProgram, endlessSite{})
		stalled.Go(func() { io.CopyN(io.Discard, program, 100e3) })
	}
	stalled.Wait()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC()
	if runtime.ReadMemStats(&before); before.HeapAlloc > 8<<20 {
		t.Errorf("the copies hold %d bytes", before.HeapAlloc)
	}

	// However much is live, a download must not be mostly collections.
	live := make([]byte, 40<<20)
	const megabytes = 100
	for range megabytes * 1000 {
		garbage = make([]byte, 1000)
	}
	if runtime.ReadMemStats(&after); after.NumGC-before.NumGC > megabytes {
		t.Errorf("%d MB of garbage took %d collections", megabytes, after.NumGC-before.NumGC)
	}
	runtime.KeepAlive(live)
}
