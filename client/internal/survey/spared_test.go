package survey

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// The client then pays for a relay that it cannot reach.
func TestALineIsStrictThoughItsBorderSparesFronts(t *testing.T) {
	knownbug.Open(t, 1448, "taken for open")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), Patience(rtt))
		defer cancel()
		border := func(ctx context.Context, addr string) (net.Conn, error) {
			if strings.HasPrefix(addr, "front.test:") {
				return accepts(func(c net.Conn) { c.Close() })(ctx)
			}
			return dropped(ctx)
		}
		if !IsStrict(ctx, border, "front.test:443") {
			t.Error("the line was taken for open")
		}
		time.Sleep(time.Second)
	})
}
