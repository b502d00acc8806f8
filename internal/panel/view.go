package panel

import (
	"time"

	"github.com/skip2/go-qrcode"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/statuspage"
)

// Page returns what to show now.
func (p *Panel) Page(l phrase.Language) statuspage.Page {
	s, page := p.snapshot(), progress.Frame(l)
	switch {
	case s.closed:
		page.Headline = l.Say("Hopscotch has stopped. You can close this page.")
	case p.Run == nil:
		page = progress.Page(l, s.client.Status(), s.proxy, p.Now())
	case s.invitation != "":
		page = s.invitationPage(l)
	case s.client != nil:
		page = s.runningPage(l, p.Now())
	default:
		page.Headline = l.Say("Not connected.")
		page.Field = &statuspage.Field{Text: s.link, Label: l.Say("Paste your link or invitation here. If you have connected before, you can leave this empty.")}
		page.AddButton(connect, l.Say("Connect"))
		page.AddButton(quit, l.Say("Quit"))
	}
	for _, part := range s.parts {
		page.Sections = append(page.Sections, part.Sections(l)...)
	}
	if s.err != nil && !s.closed {
		page.Error = progress.Sentence(l, metrics.HideSecrets(s.err.Error()))
	}
	return page
}

func (s state) runningPage(l phrase.Language, now time.Time) statuspage.Page {
	status := s.client.Status()
	offerDNS := status.OfferDNS
	status.OfferDNS = false // Here a button takes the place of the flag.
	page := progress.Page(l, status, s.proxy, now)
	if link, err := record.ParseUserLink(s.link); err == nil { // A link to a network that the censor runs passes every other check.
		page.Figures = append(page.Figures, statuspage.Figure{
			Label: l.Say("Network"), Value: link.Network.String()[:32], Note: l.Say("Check that this is the network that you meant to join."),
		})
	}
	page.AddButton(disconnect, l.Say("Disconnect"))
	if offerDNS {
		page.Warnings = append(page.Warnings, progress.RiskOfDNS(l))
		page.AddButton(overDNS, l.Say("Accept the risk, and ask through DNS"))
	}
	if s.awaited {
		page.Refresh, page.Text = 2*time.Second, []string{l.Say("Making an invitation. That may take a few minutes, if a puzzle must be solved first.")}
		page.AddButton(cancel, l.Say("Cancel the invitation"))
	} else if status.Phase == client.Connected && !status.Private {
		page.AddButton(invite, l.Say("Invite a friend"))
	}
	if !s.awaited && s.client.LastInvitation() != "" {
		page.AddButton(showAgain, l.Say("Show the last invitation"))
	}
	return page
}

func (s state) invitationPage(l phrase.Language) statuspage.Page {
	page := progress.Frame(l)
	page.Headline = l.Say("An invitation for one friend")
	page.Text = []string{l.Say("It works for the first person who uses it, so send it privately. They get a relay of their own, with no puzzle.")}
	page.Field = &statuspage.Field{Label: l.Say("Copy all of this, or let them scan the code."), Text: s.invitation, ReadOnly: true}
	page.Picture, _ = qrcode.Encode(s.invitation, qrcode.Low, -4) // A link that is too long for a code still works.
	page.AddButton(dismiss, l.Say("Done"))
	return page
}
