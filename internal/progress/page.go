package progress

import (
	"fmt"
	"runtime"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// Frame returns a page with only what every page of a client's has.
func Frame(l phrase.Language) statuspage.Page {
	p := statuspage.Page{
		Title: "Hopscotch", Language: &l,
		Footer: l.Say("Only this machine can open this page. Your browser's history may show that you did: use a private window if that matters."),
	}
	if l.Tag != phrase.English.Tag {
		p.Notice = l.Say("This is a machine translation, and may have mistakes.")
	}
	return p
}

// Page returns the status page of a client whose proxy is at socks. It has no history,
// since that would be a record of when the person used Hopscotch.
func Page(l phrase.Language, s client.Status, socks string, now time.Time) statuspage.Page {
	p := Frame(l)
	p.Mood, p.Refresh, p.Headline, p.Warnings = statuspage.Waiting, 2*time.Second, describe(l, s, now), warnings(l, s)
	p.Figures = []statuspage.Figure{
		{Label: l.Say("Proxy"), Value: socks, Note: l.Say("Give this to other apps as an HTTP proxy. Do not put it in a browser's settings: sites could still read your address.")},
		{Label: l.Say("Spare vouchers"), Value: fmt.Sprint(s.Spares), Note: explainSpares(l, s)},
		{
			Label: l.Say("Puzzles today"), Value: l.Say("%.0f min", s.PuzzleToday.Minutes()),
			Note: l.Say("Of the %.0f that --puzzle-cap allows. Puzzles make it costly for a censor to find relays.", s.PuzzleCap.Minutes()),
		},
	}
	if s.Phase == client.Connected {
		p.Text = []string{l.Say("To browse, copy this command into a terminal (on Windows, press Win+R). Only the window that it opens is protected."), BrowserCommand(runtime.GOOS, socks)}
		p.Mood, p.Refresh = statuspage.Working, 10*time.Second
	}
	return p
}
