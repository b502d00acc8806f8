package panel

import (
	"cmp"
	"slices"
	"time"

	"github.com/skip2/go-qrcode"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/statuspage"
)

// Page returns what to show now.
func (p *Panel) Page(l phrase.Language) statuspage.Page {
	s, page := p.snapshot(), progress.Frame(l)
	switch {
	case s.closed:
		page.Headline = l.Say("Hopscotch has stopped. You can close this page.")
		page.Last = true
		return page
	case p.Run == nil:
		page = progress.Page(l, s.client.Status(), s.proxy, p.Now())
	case s.client != nil:
		page = s.runningPage(l, p.Now(), p.origin())
	case s.doubted != "":
		page.Headline, page.Text = l.Say("Not connected."), []string{RiskOfPrivate(l)}
		page.AddButton(distrust, l.Say("Do not use this link"))
		page.AddButton(trust, l.Say("I trust it, so connect"))
	default:
		page = s.idlePage(l, p.origin())
	}
	page.Sections = append(page.Sections, s.invitationSection(l)...)
	for _, part := range slices.Concat(s.parts, p.Lasting) {
		page.Sections = append(page.Sections, part.Sections(l)...)
	}
	if s.err != nil {
		page.Error = l.Sentence(metrics.HideSecrets(s.err.Error()))
	}
	return page
}

// shortName is as much of a network's as people compare.
func shortName(network string) string { return network[:min(32, len(network))] }

func (s state) idlePage(l phrase.Language, origin Origin) statuspage.Page {
	page := progress.Frame(l)
	page.Headline = l.Say("Not connected.")
	page.Field = &statuspage.Field{Text: s.link, Label: l.Say("Paste your link or invitation here. If you have connected before, you can leave this empty.")}
	if origin.Handed {
		page.Text = []string{
			l.Say("This file came with a link to the network %s.", shortName(origin.Network)),
			l.Say("That network will see your address and the sites that you visit, and anyone can make such a file. Press Connect only if you trust whoever gave it to you, or know that name from elsewhere."),
		}
		page.Field.Label = l.Say("Or paste another link or invitation here.")
	}
	page.AddButton(connect, l.Say("Connect"))
	if origin.PublicLink != "" {
		page.AddButton(goPublic, l.Say("Connect without the private relay"))
	}
	page.AddButton(quit, l.Say("Quit"))
	return page
}

func (s state) runningPage(l phrase.Language, now time.Time, origin Origin) statuspage.Page {
	status := s.client.Status()
	offerDNS, offerPlain := status.OfferDNS, status.OfferWithoutTLS
	status.OfferDNS, status.OfferWithoutTLS = false, false // Here buttons take the place of the flags.
	page := progress.Page(l, status, s.proxy, now)
	if network := cmp.Or(s.network, origin.Network); network != "" { // A link to a network that the censor runs passes every other check.
		page.Figures = slices.Insert(page.Figures, 0, statuspage.Figure{
			Label: l.Say("Network"), Value: shortName(network), Note: l.Say("Check that this is the network that you meant to join."),
		})
	}
	page.Footer = l.Say("Closing this page leaves Hopscotch running.") + " " + page.Footer
	page.AddButton(disconnect, l.Say("Disconnect"))
	page.AddButton(quit, l.Say("Quit"))
	if !s.awaited && s.invitation.link == "" {
		if status.Phase == client.Connected && !status.Private {
			page.AddButton(invite, l.Say("Invite a friend"))
		}
		if s.client.LastInvitation() != "" {
			page.AddButton(showAgain, l.Say("Show the last invitation"))
		}
	}
	if offerDNS {
		page.Sections = append(page.Sections, statuspage.Section{
			ID: overDNS, Mood: statuspage.Waiting, Text: []string{progress.RiskOfDNS(l)},
			Buttons: []statuspage.Button{{Name: overDNS, Label: l.Say("Accept the risk, and ask through DNS")}},
		})
	}
	if offerPlain {
		page.Sections = append(page.Sections, statuspage.Section{
			ID: withoutTLS, Mood: statuspage.Waiting, Text: []string{progress.RiskWithoutTLS(l)},
			Buttons: []statuspage.Button{{Name: withoutTLS, Label: l.Say("Accept the risk, and connect without TLS")}},
		})
	}
	return page
}

// An invitation is one that is on show.
type invitation struct {
	link  string
	code  []byte // a PNG
	again bool   // it has been shown before
}

func newInvitation(link string, again bool) invitation {
	code, _ := qrcode.Encode(link, qrcode.Low, -4) // A link that is too long for a code still works.
	return invitation{link, code, again}
}

func (s state) invitationSection(l phrase.Language) []statuspage.Section {
	section := statuspage.Section{ID: "invitation"}
	switch {
	case s.awaited:
		section.Text = []string{l.Say("Making an invitation. That may take a few minutes, if a puzzle must be solved first.")}
		section.Buttons = []statuspage.Button{{Name: cancel, Label: l.Say("Cancel the invitation")}}
		return []statuspage.Section{section}
	case s.invitation.link == "":
		return nil
	case s.invitation.again:
		section.Mood, section.Heading = statuspage.Waiting, l.Say("Your last invitation, which may have been used")
	default:
		section.Heading = l.Say("An invitation for one friend")
	}
	section.Text = []string{
		l.Say("It works for the first person who uses it, so send it privately. They get a relay of their own, with no puzzle."),
		l.Say("Hopscotch is not told when it is used. Once you have sent it to someone, make a new one for the next friend."),
	}
	section.Field = &statuspage.Field{Label: l.Say("Copy all of this, or let them scan the code."), Text: s.invitation.link, ReadOnly: true}
	section.Picture, section.Buttons = s.invitation.code, []statuspage.Button{{Name: dismiss, Label: l.Say("Done")}}
	return []statuspage.Section{section}
}
