package progress

import (
	"fmt"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/statuspage"
)

// Page returns the status page of a client whose proxy is at socks. It has no history,
// since that would be a record of when the person used Hopscotch.
func Page(s client.Status, socks string, now time.Time) statuspage.Page {
	p := statuspage.Page{
		Title: "Hopscotch", Mood: statuspage.Waiting, Headline: describe(s, now), Warnings: warnings(s),
		Figures: []statuspage.Figure{
			{Label: "Proxy", Value: socks, Note: "Give this to your browser or app, as a SOCKS5 or HTTP proxy."},
			{Label: "Spare vouchers", Value: fmt.Sprint(s.Spares), Note: explainSpares(s)},
			{
				Label: "Puzzles today", Value: fmt.Sprintf("%.0f min", s.PuzzleToday.Minutes()),
				Note: fmt.Sprintf("Of the %.0f that --puzzle-cap allows. Puzzles make it costly for a censor to find relays.", s.PuzzleCap.Minutes()),
			},
		},
		Footer: "Only this machine can open this page. Your browser's history may show that you did: use a private window if that matters.",
	}
	if s.Phase == client.Connected {
		p.Mood = statuspage.Working
	}
	return p
}
