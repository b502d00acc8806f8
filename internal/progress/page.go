package progress

import (
	"fmt"
	"net/netip"
	"strings"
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
	case s.Lifeline && !s.LifelineSilent:
		p.Headline, p.Text = l.Say("You can browse, but slowly."), append([]string{p.Headline}, p.Text...)
	case isCutOff(s, now) || s.LifelineSilent:
		p.Mood, p.Headline, p.Text = statuspage.Failing, l.Say("Cut off. Hopscotch is reconnecting."), append([]string{p.Headline}, p.Text...)
	}
	here, others := proxyAddress(l, socks)
	p.Figures = append(reserves(l, s), statuspage.Figure{
		Label: l.Say("Proxy"), Value: here,
		Note: strings.TrimSpace(l.Say("Give this to other apps as an HTTP proxy. Do not put it in a browser's settings: sites could still read your address.") + " " + others),
	})
	return p
}

// proxyAddress returns where this machine's apps reach a proxy that listens at socks, and what other machines need, if they can.
func proxyAddress(l phrase.Language, socks string) (here, others string) {
	at, err := netip.ParseAddrPort(socks)
	if err != nil || at.Addr().IsLoopback() {
		return socks, ""
	}
	if at.Addr().IsUnspecified() {
		socks = fmt.Sprint("127.0.0.1:", at.Port())
	}
	return socks, l.Say("Other machines use this one's address on your network, and the password in the file proxy-password, in Hopscotch's folder.")
}
