package progress

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
)

func TestThePageAndTheCommandSayWhatToExpect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ago := func(d time.Duration) time.Time { return time.Now().Add(-d) }
		for _, c := range []struct {
			status    client.Status
			say, omit []string
		}{
			{
				client.Status{Phase: client.Connected, Spares: 2, PuzzleNext: 8 * time.Minute},
				[]string{"Each can replace", "about 8 min"}, []string{"no relay for", "lifeline"},
			},
			{
				client.Status{Phase: client.Checking, CutOffAt: ago(4 * time.Second), Spares: 1, PuzzleNext: time.Minute, Lifeline: true, LifelineMB: 24},
				[]string{"no relay for 4 s", "within a minute", "about 24 MB"}, []string{"puzzle adds"},
			},
			{
				client.Status{Phase: client.Waiting, CutOffAt: ago(2 * time.Minute), PuzzleNext: 32 * time.Minute},
				[]string{"no relay for 2 min", "about 5 min in all", "a puzzle adds about 32 min"}, []string{"within a minute", "MB"},
			},
			{client.Status{Phase: client.Connecting, CutOffAt: ago(time.Second)}, []string{"Connecting"}, []string{"Cut off", "no relay"}},
			{client.Status{Phase: client.Waiting, CutOffAt: ago(time.Hour)}, []string{"no telling"}, []string{"5 min", "next puzzle"}},
			{client.Status{Phase: client.Waiting, CutOffAt: ago(time.Second), Private: true}, []string{"no telling"}, []string{"within a minute"}},
			{client.Status{Phase: client.Solving, CutOffAt: ago(time.Second), PuzzleLeft: time.Hour}, []string{"about 60 min left"}, []string{"within a minute"}},
		} {
			for _, text := range []string{Report{Status: c.status}.String(), fmt.Sprint(Page(phrase.English, c.status, "", time.Now()))} {
				for _, want := range c.say {
					if !strings.Contains(text, want) {
						t.Errorf("no %q in %q", want, text)
					}
				}
				for _, wrong := range c.omit {
					if strings.Contains(text, wrong) {
						t.Errorf("%q in %q", wrong, text)
					}
				}
			}
		}
	})
}
