package discover

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

func TestALateDialHoldsUpNoLaterPost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mute := func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		g := NewGateways(line.NewMeter(mute), nil, func() []record.Gateway { return []record.Gateway{{URL: "https://gateway.example/"}} })
		defer g.Close()
		p := g.paths()[0]
		newPostIsLate := func() bool {
			x := &attempt{path: p, began: time.Now()}
			return time.Now().After(x.lateAt(timing{}, g.line.Read()))
		}

		go p.Connect(t.Context())
		if time.Sleep(g.line.RTT()); newPostIsLate() {
			t.Fatal("a dial was given no time")
		}
		if time.Sleep(2 * g.line.RTT()); !newPostIsLate() {
			t.Fatal("a new request waits afresh for a dial that is already late")
		}
		if time.Sleep(time.Minute); newPostIsLate() {
			t.Fatal("a dial that has ended is held against the next")
		}
	})
}
