package household

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/skip2/go-qrcode"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// A Part is a House's part of the user's page. It is safe for concurrent use.
type Part struct {
	house *House

	mu   sync.Mutex
	step step
}

// A step is what the person is in the middle of: choosing a network, or scanning a card.
type step struct {
	networks []Network
	issue    func(at string) (Card, error)

	card  Card
	code  []byte // a PNG
	until time.Time
}

// cardShown is how long a private key stays on a page that someone has walked away from.
const cardShown = 10 * time.Minute

// These begin the buttons' names. A device's ID or an address may follow.
const (
	addButton     = "household-add"
	renewButton   = "household-renew"
	removeButton  = "household-remove"
	networkButton = "household-network"
	doneButton    = "household-done"
)

// NewPart returns one that shows h.
func NewPart(h *House) *Part { return &Part{house: h} }

// Sections returns one for the next step, and one for each device.
func (p *Part) Sections(l phrase.Language) []statuspage.Section {
	p.mu.Lock()
	defer p.mu.Unlock()
	devices, trouble := p.house.List()
	var sections []statuspage.Section
	stands := false // The terminal may have removed or renewed the device whose card is shown.
	for _, d := range devices {
		s := statuspage.Section{ID: "household-" + d.ID, Heading: ownDirection(d.Name), Text: d.Describe(l, time.Now())}
		s.Buttons = []statuspage.Button{{Name: renewButton + " " + d.ID, Label: l.Say("New code")}, {Name: removeButton + " " + d.ID, Label: l.Say("Remove")}}
		if d.Stranded || d.Paused {
			s.Mood = statuspage.Waiting
		}
		sections, stands = append(sections, s), stands || d.ID == p.step.card.ID
	}
	if p.step.code != nil && (!stands || time.Now().After(p.step.until)) {
		p.step = step{}
	}
	first := p.step.section(l)
	if trouble != nil {
		first.Mood, first.Text = statuspage.Failing, append(first.Text, l.Sentence(trouble.Error()))
	}
	return append([]statuspage.Section{first}, sections...)
}

func (s step) section(l phrase.Language) statuspage.Section {
	switch {
	case s.code != nil:
		return statuspage.Section{
			ID: "household-card-" + s.card.ID, Heading: ownDirection(s.card.Name), Text: s.card.Advice(l), Picture: s.code,
			File:    &statuspage.File{Label: l.Say("Save the same settings as a file, for a device with no camera"), Name: "home.conf", Data: s.card.File()},
			Buttons: []statuspage.Button{{Name: doneButton, Label: l.Say("Done")}},
		}
	case s.networks != nil:
		choice := statuspage.Section{ID: "household-networks", Mood: statuspage.Waiting, Heading: l.Say("Your family's phones"), Text: []string{AdviceOnNetworks(l)}}
		for _, n := range s.networks {
			choice.Buttons = append(choice.Buttons, statuspage.Button{Name: networkButton + " " + n.String(), Label: isolated(l, n.String())})
		}
		choice.Buttons = append(choice.Buttons, statuspage.Button{Name: doneButton, Label: l.Say("None of these")})
		return choice
	}
	return statuspage.Section{
		ID: "household", Heading: l.Say("Your family's phones"),
		Text:    []string{l.Say("This computer can carry phones that are on your own wifi, through WireGuard's app. That has not yet been tried with a real phone.")},
		Field:   &statuspage.Field{Label: l.Say("A name for the device. It is kept on this computer, so a nickname is safer than a person's name."), OneLine: true},
		Buttons: []statuspage.Button{{Name: addButton, Label: l.Say("Add a device")}},
	}
}

// Press ignores the buttons of other parts, and those of a device that has gone or been renewed.
func (p *Part) Press(button, text string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	verb, which, _ := strings.Cut(button, " ")
	name := p.nameOf(which)
	switch {
	case verb == addButton && p.step.code == nil:
		return p.try(func(at string) (Card, error) { return p.house.Add(text, at) }, "")
	case verb == renewButton && name != "":
		return p.try(func(at string) (Card, error) { return p.house.Renew(name, at) }, "")
	case verb == networkButton && p.step.issue != nil:
		return p.try(p.step.issue, which)
	case verb == removeButton && name != "":
		return p.house.Remove(name)
	case verb == doneButton:
		p.step = step{}
	}
	return nil
}

func (p *Part) nameOf(id string) string {
	devices, _ := p.house.List()
	for _, d := range devices {
		if d.ID == id {
			return d.Name
		}
	}
	return ""
}

func (p *Part) try(issue func(at string) (Card, error), at string) error {
	card, err := issue(at)
	if which, ok := errors.AsType[*WhichNetwork](err); ok {
		p.step = step{networks: which.Networks, issue: issue}
		return nil
	} else if err != nil {
		return err
	}
	p.step = step{card: card, until: time.Now().Add(cardShown)}
	p.step.code, err = qrcode.Encode(card.Config, qrcode.Medium, -5)
	return err
}
