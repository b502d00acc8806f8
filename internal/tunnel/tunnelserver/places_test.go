package tunnelserver

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel/mux"
)

// send writes the frames on the client's nth stream.
func (c *rawClient) send(n int, frames ...[]byte) {
	for _, f := range mux.Parse(slices.Concat(frames...)) {
		f.Stream = uint32(2*n + 1)
		c.Write(f.Append(nil))
	}
	time.Sleep(10 * time.Millisecond)
}

func TestOnlyAbandonedStreamsGiveWay(t *testing.T) {
	const streams = 3 * maxStreams
	for name, tc := range map[string]struct {
		frames  [][]byte
		answers bool
		dialled int
	}{
		"closed, to a site that never closes":  {[][]byte{opening, end}, true, streams},
		"closed, to a host that never answers": {[][]byte{opening, end}, false, streams},
		"reset, to a host that never answers":  {[][]byte{opening, reset}, false, streams},
		"open":                                 {[][]byte{opening}, true, maxStreams},
		"closed, with an upload unread":        {[][]byte{opening, frame(mux.Data, "x"), end}, true, maxStreams},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, sites := newRawClient(t), make(chan net.Conn, streams)
				c.server.cfg.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
					near, far := net.Pipe()
					if sites <- far; tc.answers {
						return halved{near}, nil
					}
					<-ctx.Done()
					return nil, ctx.Err()
				}
				for n := range streams {
					c.send(n, tc.frames[0])
					c.send(n, tc.frames[1:]...)
				}
				if len(sites) != tc.dialled {
					t.Errorf("%d streams of %d were served, want %d", len(sites), streams, tc.dialled)
				}
				for len(tc.frames) == 3 && len(sites) > 0 {
					if _, err := io.ReadFull(<-sites, make([]byte, 1)); err != nil {
						t.Fatal("an upload was lost")
					}
				}
			})
		})
	}
}
