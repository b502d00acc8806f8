package tunnelserver

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBugAFinishedUploadIsCutSoonAfterItsSessionEnds(t *testing.T) {
	const piece, pieces = 1000, 4
	upload := slices.Concat(opening, slices.Repeat(frame(0, 0, strings.Repeat("x", piece)), pieces))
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
