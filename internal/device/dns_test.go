package device

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/hopscotch/internal/knownbug"
)

func TestAFloodOfUnansweredQueriesDelaysNoOther(t *testing.T) {
	knownbug.Open(t, 1269, "a sound query waited")
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 80
		sound := string(make([]byte, 12)) // a bare header
		d := &device{ctx: t.Context(), asking: make(chan struct{}, maxAsking)}
		d.overdue, _ = lru.NewWithEvict(maxOverdue, func(_ context.Context, end context.CancelFunc) { end() })
		d.Tunnel = func(context.Context, string, string) (net.Conn, error) {
			portal, toPortal := net.Pipe()
			go func() {
				query := make([]byte, plainAnswer)
				if n, _ := portal.Read(query); string(query[:n]) == sound {
					portal.Write(query[:n])
				}
			}()
			return toPortal, nil
		}
		for range 5 * perSecond {
			go d.ask([]byte("unanswered"))
			time.Sleep(time.Second / perSecond)
		}
		began := time.Now()
		if _, err := d.ask([]byte(sound)); err != nil {
			t.Fatal(err)
		}
		if waited := time.Since(began); waited > overdueAfter {
			t.Errorf("a sound query waited %v", waited)
		}
	})
}
