package progress

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
)

// A Reporter prints each notable change of a client's status, and keeps its [Report] up to date.
type Reporter struct {
	Language phrase.Language // of the lines. It may be set before any method is called.

	dir, socks string
	print      func(line string)
	statuses   chan client.Status
	errors     rate.Sometimes
}

// NewReporter returns a Reporter for the client whose directory and proxy address are
// given. Print may be called from several goroutines at once.
func NewReporter(dir, socks string, print func(line string)) *Reporter {
	return &Reporter{phrase.English, dir, socks, print, make(chan client.Status, 32), rate.Sometimes{Interval: 10 * time.Second}}
}

// Status is for [client.Config.OnStatus]. It never blocks: if Run lags, the oldest status is dropped.
func (r *Reporter) Status(s client.Status) {
	if len(r.statuses) == cap(r.statuses) {
		select {
		case <-r.statuses:
		default: // Run has just caught up.
		}
	}
	r.statuses <- s // There is room, since a client makes one call at a time.
}

// PrintError prints an error of one proxied connection, unless another was printed in the last ten seconds.
func (r *Reporter) PrintError(err error) {
	r.errors.Do(func() { r.print(strings.TrimSpace(r.Language.Sentence(err.Error()))) })
}

// Run reports until ctx ends. Now is the clock that the client was given.
func (r *Reporter) Run(ctx context.Context, now func() time.Time) {
	last := client.Status{Phase: client.Idle}
	for {
		again := writeReport(r.dir, Report{Running: true, SOCKS: r.socks, Status: last})
		select {
		case s := <-r.statuses:
			if last.Link != "" && s.Link == "" { // The warning had to come before the link's server could be asked for its proof.
				r.print(r.Language.Say("Your link is good after all: the network has now confirmed every server that it names. Ignore the warning about it."))
			}
			for _, warning := range warnings(r.Language, s) {
				if !slices.Contains(warnings(r.Language, last), warning) {
					r.print(warning)
				}
			}
			if notable(last, s) {
				r.print(describe(r.Language, s, now()))
			}
			last = s
		case <-time.After(again):
		case <-ctx.Done():
			return
		}
	}
}

// notable reports whether a change of status deserves a line. A puzzle gets one for each tenth.
func notable(old, s client.Status) bool {
	anotherTenth := int(10*s.PuzzleDone) != int(10*old.PuzzleDone)
	return s.Phase != old.Phase || s.Dormant != old.Dormant || s.SitesSilent != old.SitesSilent || s.Reason != old.Reason || s.Line != old.Line || !s.RetryAt.Equal(old.RetryAt) || anotherTenth
}
