package tunnel_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// The exit gives each user one vote, and believes only bytes.
func TestAPortalsExitIsToldWhoDialsAndWhichSitesAnswer(t *testing.T) {
	w, from := newWorld(t), origin("relay", "client")
	mute := w.listen(func(net.Conn) {})
	var answers atomic.Int64
	server := must(tunnelserver.New(tunnelserver.Config{
		Key: w.operator,
		Dial: func(ctx context.Context, target string) (net.Conn, error) {
			if owner := tunnelserver.OwnerOf(ctx); !slices.Equal(owner, slices.Concat(from.Relay, from.Client)) {
				t.Errorf("the dial is for %q", owner)
			}
			return dialTCP(ctx, target)
		},
		Answered: func(quota.Owner, string) { answers.Add(1) },
	}))
	t.Cleanup(server.Close)
	s := w.session(w.routeFor(server, from))

	stream := must(s.Open(w.ctx, mute+tunnel.ConfirmSuffix))
	defer stream.Close()
	if got, _ := io.ReadAll(stream); len(got) != 1 || answers.Load() != 0 {
		t.Errorf("a site that sent nothing gave %d bytes with its confirmation, and counts %d times", len(got), answers.Load())
	}
	w.checkEcho(s, 100_000)
	if answers.Load() != 1 {
		t.Errorf("a site that answered counts %d times", answers.Load())
	}
}
