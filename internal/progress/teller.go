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

// A Screen is where news goes.
type Screen interface {
	// Show replaces the line that says what the client is doing. Fresh is false
	// if only a number in it has moved a little.
	Show(line string, fresh bool)
	// Note adds a line that stays.
	Note(line string)
}

// Lines is a Screen that cannot redraw, such as a log.
type Lines func(line string)

// Show implements Screen.
func (say Lines) Show(line string, fresh bool) {
	if fresh {
		say(line)
	}
}

// Note implements Screen.
func (say Lines) Note(line string) { say(line) }

// A Terminal is a Screen that redraws its last line, without escape codes.
type Terminal struct {
	Out  io.Writer
	last string
}

// Show implements Screen.
func (t *Terminal) Show(line string, _ bool) {
	if line != t.last {
		fmt.Fprintf(t.Out, "\r%-*s", len(t.last), line)
		t.last = line
	}
}

// Note implements Screen.
func (t *Terminal) Note(line string) {
	fmt.Fprintf(t.Out, "\r%s\r%s\n%s", strings.Repeat(" ", len(t.last)), line, t.last)
}

// A Teller passes a client's news to a screen without making the client wait.
type Teller struct {
	statuses chan client.Status
	notes    chan string
}

// NewTeller returns a Teller, which tells nothing until it is run.
func NewTeller() *Teller {
	return &Teller{make(chan client.Status, 32), make(chan string, 8)}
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

// Run tells screen, and then changed, until ctx ends.
func (t *Teller) Run(ctx context.Context, screen Screen, now func() time.Time, changed func(client.Status)) {
	countdown := time.NewTicker(time.Second)
	defer countdown.Stop()
	told := client.Status{Phase: client.Idle}
	note, noted := "", time.Time{}
	for {
		select {
		case s := <-t.statuses:
			for _, warning := range Warnings(s) {
				if !slices.Contains(Warnings(told), warning) {
					screen.Note(warning)
				}
			}
			screen.Show(Words(s, now()), isFresh(told, s))
			told = s
			changed(s)
		case next := <-t.notes:
			if next != note || time.Since(noted) > noteGap {
				note, noted = next, time.Now()
				screen.Note(note)
			}
		case <-countdown.C:
			screen.Show(Words(told, now()), false)
		case <-ctx.Done():
			return
		}
	}
}

func isFresh(old, s client.Status) bool {
	return s.Phase != old.Phase || s.Reason != old.Reason || s.Line != old.Line || !s.RetryAt.Equal(old.RetryAt) ||
		int(10*s.PuzzleDone) != int(10*old.PuzzleDone)
}
