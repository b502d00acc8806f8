package credit

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// distant makes each write take a while, so that yamux finds a round trip.
type distant struct{ net.Conn }

func (c distant) Write(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestAFastStreamHasMostOfItsWindow(t *testing.T) {
	const doublings, limit = 4, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		config := yamux.DefaultConfig()
		config.EnableKeepAlive, config.LogOutput = false, io.Discard
		reader, _ := yamux.Client(Repay(distant{near}, config, doublings), config, nil)
		writer, _ := yamux.Server(far, config, nil)
		defer reader.Close()
		defer writer.Close()

		var sent atomic.Int64
		go func() {
			stream, err := writer.AcceptStream()
			for piece := make([]byte, 16<<10); err == nil; {
				var n int
				n, err = stream.Write(piece)
				sent.Add(int64(n))
			}
		}()
		stream, err := reader.OpenStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		read := int64(0)
		for range 150 {
			n, err := io.CopyN(io.Discard, stream, 200<<10)
			if read += n; err != nil {
				t.Fatal(err)
			}
			if read < 3*limit {
				continue
			}
			// A window is topped up when half of it has been read.
			time.Sleep(time.Second)
			if ahead := sent.Load() - read; ahead < limit*9/20 || ahead > limit+1 {
				t.Fatalf("after %d bytes, the sender could get %d ahead", read, ahead)
			}
		}
		stream.Reset()
		time.Sleep(time.Second)
	})
}
