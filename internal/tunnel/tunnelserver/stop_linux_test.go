package tunnelserver

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel/mux"
)

// stalledUpload returns a portal that holds a full window for a site whose kernel, and its own, will take no more.
func stalledUpload(t *testing.T, last []byte) (c *rawClient, toSite, site net.Conn, size int) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	if toSite, err = net.Dial("tcp", ln.Addr().String()); err == nil {
		site, err = ln.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { site.Close() })
	// These bytes stand for the start of the upload.
	toSite.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	start, _ := toSite.Write(make([]byte, 250_000))
	toSite.SetWriteDeadline(time.Time{})

	c = newRawClient(t)
	c.server.cfg.Dial = func(context.Context, string) (net.Conn, error) { return toSite, nil }
	const piece, pieces = 10_000, 20
	c.Write(slices.Concat(opening, slices.Repeat(frame(mux.Data, string(make([]byte, piece))), pieces), last))
	for c.charged() < piece*pieces/2 || c.Status().Unacked > 0 {
	}
	return c, toSite, site, start + piece*pieces
}

func TestAFinishedUploadSurvivesAStopOrEviction(t *testing.T) {
	stop := func(s *Server) { s.Close() }
	evict := func(s *Server) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, session := range s.sessions {
			session.evict()
		}
	}
	for name, c := range map[string]struct {
		last  []byte
		fault func(*Server)
		whole bool
	}{
		"stopped":             {end, stop, true},
		"closed, and stopped": {slices.Concat(end, reset), stop, true},
		"evicted":             {end, evict, true},
		"it was not all sent": {nil, stop, false},
		"one of many evicted": {end, func(s *Server) { s.bequests.SetBurst(0); evict(s) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, toSite, site, size := stalledUpload(t, c.last)
			c.fault(client.server)
			for toSite.SetDeadline(time.Time{}) == nil { // until the portal has let go of it
				time.Sleep(10 * time.Millisecond)
			}
			if n, err := io.Copy(io.Discard, site); c.whole != (err == nil) || c.whole != (int(n) == size) {
				t.Errorf("the site got %d bytes of %d: %v", n, size, err)
			}
		})
	}
}
