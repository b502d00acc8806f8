package carrier

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A client that suspects its line of freezing redials after 400 ms of silence. At the least share
// that a relay gives, it would do so for ever, and in the end pay to leave.
func TestTheLeastShareHasNoLongGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			Paid(far, func(_ context.Context, bytes int) error {
				time.Sleep(time.Duration(bytes) * time.Second / (4 << 10))
				return nil
			}).Write(make([]byte, 18<<10))
		}()
		for buf, err := make([]byte, 18<<10), error(nil); err == nil; {
			began := time.Now()
			if _, err = near.Read(buf); time.Since(began) > 300*time.Millisecond {
				t.Errorf("nothing came for %v", time.Since(began))
			}
		}
	})
}
