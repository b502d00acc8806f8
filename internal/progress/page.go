package progress

import (
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// Frame returns a page with only what every page of a client's has.
func Frame(l phrase.Language) statuspage.Page {
	return statuspage.Page{
		Title: "Hopscotch", Language: &l,
		Footer: l.Say("Only this machine can open this page. Your browser's history may show that you did: use a private window if that matters."),
	}
}

// Page returns the status page of a client whose proxy is at socks. It has no history,
// since that would be a record of when the person used Hopscotch.
func Page(l phrase.Language, s client.Status, socks string, now time.Time) statuspage.Page {
	p := Frame(l)
	p.Mood, p.Headline, p.Text, p.Warnings = statuspage.Waiting, describe(l, s, now), outlook(l, s, now), warnings(l, s)
	switch { // In an outage the details change every second, so the headline says only what the person can do.
	case s.SitesSilent:
		p.Mood = statuspage.Failing
	case s.Phase == client.Connected:
		p.Mood = statuspage.Working
	case s.Lifeline:
		p.Headline, p.Text = l.Say("You can browse, but slowly."), append([]string{p.Headline}, p.Text...)
	case isCutOff(s, now):
		p.Mood, p.Headline, p.Text = statuspage.Failing, l.Say("Cut off. Hopscotch is reconnecting."), append([]string{p.Headline}, p.Text...)
	}
	p.Figures = append(reserves(l, s), statuspage.Figure{
		Label: l.Say("Proxy"), Value: socks,
		Note: l.Say("Give this to other apps as an HTTP proxy. Do not put it in a browser's settings: sites could still read your address."),
	})
	return p
}
