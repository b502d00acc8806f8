package tunnelserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestBytesOnTheirWayCountAsAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		c.Write(slices.Concat(opening, end))
		site := <-c.sites
		time.Sleep(time.Second)
		site.Write([]byte("the end of a page"))
		site.Close()
		if synctest.Wait(); c.server.Sockets() != 0 || c.server.Unfinished() != 1 {
			t.Errorf("before the acknowledgement there are %d sockets and %d connections", c.server.Sockets(), c.server.Unfinished())
		}
		if time.Sleep(time.Minute); c.server.Unfinished() != 0 {
			t.Error("one is still counted after it")
		}
	})
}
