package discover

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

func TestALateDialHoldsUpNoLaterPost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mute := func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		g := NewGateways(new(host.Host), nil)
		r := &route{gateway: record.Gateway{URL: "https://gateway.example/"}}
		p := r.newPath(mute)
		defer p.Close()
		newPostIsLate := func() bool {
			a := &attempt{p, connecting, time.Now()}
			return time.Now().After((&posting{attempts: []*attempt{a}}).deadline(a, g.Read()))
		}

		go p.Connect(t.Context())
		if time.Sleep(g.RTT()); newPostIsLate() {
			t.Fatal("a dial was given no time")
		}
		if time.Sleep(2 * g.RTT()); !newPostIsLate() {
			t.Fatal("a new post waits afresh for a dial that is already late")
		}
		if time.Sleep(time.Minute); newPostIsLate() {
			t.Fatal("a dial that has ended is held against the next")
		}
	})
}
