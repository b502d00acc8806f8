package tunnelserver

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel/mux"
)

func TestAFinishedUploadOutlivesItsSession(t *testing.T) {
	const piece, pieces = 1000, 4
	upload := slices.Concat(opening, slices.Repeat(frame(mux.Data, strings.Repeat("x", piece)), pieces))
	for name, c := range map[string]struct {
		last  []byte
		pause time.Duration // of the site, before each piece
		want  int
	}{
		"closed":              {slices.Concat(end, reset), 50 * time.Minute, pieces},
		"half-closed":         {end, 50 * time.Minute, pieces},
		"the site stops":      {end, 61 * time.Minute, 0},
		"it was not all sent": {nil, 10 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := newRawClient(t)
				client.Write(slices.Concat(upload, c.last))
				site := <-client.sites
				defer site.Close()
				time.Sleep(time.Second)
				client.Close()
				got := 0
				for ; got < pieces; got++ {
					time.Sleep(c.pause)
					if _, err := io.ReadFull(site, make([]byte, piece)); err != nil {
						break
					}
				}
				if got != c.want {
					t.Errorf("the site got %d pieces, want %d", got, c.want)
				}
			})
		})
	}
}

// The site never pauses for an hour, but needs five in all.
func TestAFinishedUploadOutlivesItsSessionByHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newRawClient(t)
		client.Write(slices.Concat(opening, slices.Repeat(frame(mux.Data, "x"), 6), end))
		site := <-client.sites
		defer site.Close()
		time.Sleep(time.Second)
		client.Close()
		for i := range 6 {
			time.Sleep(50 * time.Minute)
			if _, err := site.Read(make([]byte, 1)); err != nil {
				t.Fatalf("the site got %d pieces of 6", i)
			}
		}
	})
}

// The site's buffers have taken all of an upload, and it answers hours later.
func TestAPortalKeepsAClientThatWaitsForItsAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*rawClient)
		kept bool
	}{
		"it waits":           {func(*rawClient) {}, true},
		"it closes":          {func(c *rawClient) { c.Write(reset) }, false},
		"its session closes": {func(c *rawClient) { c.Close() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := newRawClient(t)
				client.Write(slices.Concat(opening, end))
				site := <-client.sites
				defer site.Close()
				time.Sleep(2 * time.Hour)
				c.then(client)
				if streams := client.server.sockets.Held(); c.kept && streams != 1 {
					t.Fatal("the portal has given up")
				}
				time.Sleep(5 * time.Minute)
				if _, err := site.Write([]byte("saved")); (err == nil) != c.kept {
					t.Errorf("the answer gave %v", err)
				}
			})
		})
	}
}
