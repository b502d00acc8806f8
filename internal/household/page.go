package household

import (
	"errors"
	"slices"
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

	mu       sync.Mutex
	step     step
	question question
	failure  failed
}

// A question stands between a button and the end of a device's key, which cannot be undone.
type question struct{ verb, id string }

// failed is why the last button did nothing, and the device that it belongs to, if any.
type failed struct {
	err error
	id  string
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
	yesButton     = "household-yes"
	noButton      = "household-no"
	confirmButton = "household-confirm"
	networkButton = "household-network"
	doneButton    = "household-done"
)

// NewPart returns one that shows h.
func NewPart(h *House) *Part { return &Part{house: h} }

// Sections returns one for the next step, and one for each device. While nothing is carried and there is no device, it returns none.
func (p *Part) Sections(l phrase.Language) []statuspage.Section {
	p.mu.Lock()
	defer p.mu.Unlock()
	devices, trouble := p.house.List()
	serving := p.house.Serving()
	p.expireCard(devices)
	if !serving && len(devices) == 0 && p.step.networks == nil {
		return nil
	}
	first := p.step.section(l)
	if !serving {
		first.Mood, first.Text = statuspage.Waiting, slices.Insert(first.Text, 0, l.Say("Hopscotch is not connected, so no device is carried now."))
	}
	if trouble != nil {
		first.Mood, first.Text = statuspage.Failing, append(first.Text, l.Sentence(trouble.Error()))
	}
	sections, blamed := []statuspage.Section{first}, 0
	for _, d := range devices {
		if d.ID == p.failure.id {
			blamed = len(sections)
		}
		sections = append(sections, p.deviceSection(l, d))
		if d.ID == p.question.id {
			sections = append(sections, p.question.section(l, d))
		}
	}
	if p.failure.err != nil {
		sections[blamed].Error = l.Sentence(p.failure.err.Error())
	}
	return sections
}

// expireCard also forgets the card of a device that the terminal has removed or renewed.
func (p *Part) expireCard(devices []Device) {
	stands := slices.ContainsFunc(devices, func(d Device) bool { return d.ID == p.step.card.ID })
	if p.step.code != nil && (!stands || time.Now().After(p.step.until)) {
		p.step = step{}
	}
}

func (p *Part) deviceSection(l phrase.Language, d Device) statuspage.Section {
	s := statuspage.Section{ID: "household-" + d.ID, Heading: ownDirection(d.Name), Text: d.Describe(l, time.Now())}
	s.Buttons = []statuspage.Button{{Name: renewButton + " " + d.ID, Label: l.Say("New code")}, {Name: removeButton + " " + d.ID, Label: l.Say("Remove")}}
	if d.Unconfirmed {
		s.Buttons = append(s.Buttons, statuspage.Button{Name: confirmButton + " " + d.ID, Label: l.Say("Confirm it"), Grave: true})
	}
	if d.Stranded || d.Paused || d.Unconfirmed || d.Removing {
		s.Mood = statuspage.Waiting
	}
	return s
}

// answer is the name of the button that says yes to this question, and to no other.
func (q question) answer() string { return yesButton + " " + q.id + " " + q.verb }

func (q question) section(l phrase.Language, d Device) statuspage.Section {
	text, yes := l.Say("Remove %s? It stops working at once. To use it again, you would have to add it and scan a new code.", ownDirection(d.Name)), l.Say("Yes, remove it")
	if q.verb == renewButton {
		text, yes = l.Say("Give %s a new code? It stops working at once, until it has scanned the new one.", ownDirection(d.Name)), l.Say("Yes, end its old code")
	}
	return statuspage.Section{
		ID: q.verb + "-" + q.id, Mood: statuspage.Failing, Text: []string{text},
		Buttons: []statuspage.Button{{Name: noButton, Label: l.Say("No, keep it")}, {Name: q.answer(), Label: yes, Grave: true}},
	}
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

var errCardOnShow = errors.New("another code is on show, and is shown only once: scan it, and press Done first")

// Press ignores the buttons of other parts, and those of a device that has gone or been renewed. An error is shown beside its button.
func (p *Part) Press(button, text string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	asked := p.question
	p.question = question{}
	verb, which, _ := strings.Cut(button, " ")
	if button == asked.answer() {
		p.failure = failed{p.endKey(asked), asked.id}
	} else {
		p.failure = failed{p.press(verb, which, text), which}
	}
	return nil
}

// press ends no key that the person has not agreed to end.
func (p *Part) press(verb, which, text string) error {
	switch name := p.nameOf(which); {
	case verb == addButton && p.step.code == nil:
		return p.try(func(at string) (Card, error) { return p.house.Add(text, at) }, "")
	case verb == renewButton && name != "" && p.step.code != nil:
		return errCardOnShow
	case (verb == renewButton || verb == removeButton) && name != "":
		p.question = question{verb, which}
	case verb == confirmButton && name != "":
		return p.house.Confirm(name)
	case verb == networkButton && p.step.issue != nil:
		return p.try(p.step.issue, which)
	case verb == doneButton:
		p.step = step{}
	}
	return nil
}

func (p *Part) endKey(q question) error {
	name := p.nameOf(q.id)
	switch {
	case name == "":
		return nil
	case q.verb == removeButton:
		return p.house.Remove(name)
	}
	return p.try(func(at string) (Card, error) { return p.house.Renew(name, at) }, "")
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
