package progress

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/client"
)

// A Screen is where news goes: to Terminal if that is set, and otherwise to Log.
type Screen struct {
	Terminal io.Writer // its last line is redrawn, without escape codes
	Log      func(line string)
	last     string
}

// show replaces the line that says what the client is doing. A log is
// told only if it is fresh: if more has changed than a number in it.
func (s *Screen) show(line string, fresh bool) {
	if s.Terminal != nil && line != s.last {
		fmt.Fprintf(s.Terminal, "\r%-*s", len(s.last), line)
		s.last = line
	} else if s.Terminal == nil && fresh {
		s.Log(line)
	}
}

// note adds a line that stays.
func (s *Screen) note(line string) {
	if s.Terminal == nil {
		s.Log(line)
		return
	}
	fmt.Fprintf(s.Terminal, "\r%s\r%s\n%s", strings.Repeat(" ", len(s.last)), line, s.last)
}

// A Teller passes a client's news to a screen and to its Report, without making the client wait.
type Teller struct {
	dir, socks string
	statuses   chan client.Status
	notes      chan string
}

// NewTeller returns a Teller for the client in dir. It tells nothing until it is run.
func NewTeller(dir, socks string) *Teller {
	return &Teller{dir, socks, make(chan client.Status, 32), make(chan string, 8)}
}

// Status is for [client.Config.OnStatus]. If the screen lags, old news is dropped.
func (t *Teller) Status(s client.Status) {
	for {
		select {
		case t.statuses <- s:
			return
		default:
		}
		select {
		case <-t.statuses:
		default:
		}
	}
}

// Note tells of something that went wrong beside the client's own work.
func (t *Teller) Note(err error) {
	select {
	case t.notes <- strings.TrimSpace(sentence(err.Error())):
	default:
	}
}

// noteGap is how long the same note is not worth repeating.
const noteGap = 10 * time.Second

// Run tells until ctx ends.
func (t *Teller) Run(ctx context.Context, screen *Screen, now func() time.Time) {
	if screen.Terminal != nil {
		defer fmt.Fprintln(screen.Terminal)
	}
	countdown := time.NewTicker(time.Second)
	defer countdown.Stop()
	told := client.Status{Phase: client.Idle}
	t.report(told)
	note, noted := "", time.Time{}
	for {
		select {
		case s := <-t.statuses:
			for _, warning := range warnings(s) {
				if !slices.Contains(warnings(told), warning) {
					screen.note(warning)
				}
			}
			screen.show(words(s, now()), isFresh(told, s))
			told = s
			t.report(s)
		case next := <-t.notes:
			if next != note || time.Since(noted) > noteGap {
				note, noted = next, time.Now()
				screen.note(note)
			}
		case <-countdown.C:
			screen.show(words(told, now()), false)
		case <-ctx.Done():
			return
		}
	}
}

func isFresh(old, s client.Status) bool {
	return s.Phase != old.Phase || s.Reason != old.Reason || s.Line != old.Line || !s.RetryAt.Equal(old.RetryAt) ||
		int(10*s.PuzzleDone) != int(10*old.PuzzleDone)
}
