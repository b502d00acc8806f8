// Package panel is the page on which a person pastes a link, connects, disconnects and invites a friend.
// It trusts package statuspage to let nobody else press its buttons.
package panel

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/statuspage"
)

// A Client is what the page needs of a [client.Client].
type Client interface {
	Status() client.Status
	Invite(ctx context.Context, effort int) (link string, err error)
	LastInvitation() (link string)
}

// A Part adds to the page. Its methods may be called at the same time, and must return promptly.
type Part interface {
	// Sections returns what to show now, if anything. It is called several times a second.
	Sections(l phrase.Language) []statuspage.Section
	// Press is given each button that is not the panel's, and the text of that section's field. It ignores those
	// of other parts, and those that are out of date. Its error is shown, as [phrase.Language.Repeat] translates it.
	Press(button, text string) error
}

// A Choice is what the person has asked for.
type Choice struct {
	Link string // as they pasted it; empty for the saved network
	// These are risks that they have accepted, until they disconnect.
	OverDNS, WithoutTLS bool
}

// An Origin is what the program knows without a link from the person.
type Origin struct {
	Network    string // in hexadecimal, or empty
	Handed     bool   // that came with the program, and has never been reached
	PublicLink string // to that network, if it came with the program and the person now uses a private relay
}

// A Panel is safe for concurrent use.
type Panel struct {
	// Run runs a client and its proxy until ctx ends. It calls started once both exist.
	Run  func(ctx context.Context, c Choice, started func(c Client, proxy string, parts ...Part)) error
	Quit func()
	Now  func() time.Time
	// Origin, if not nil, is called several times a second.
	Origin func() Origin
	// Lasting parts are on the page whether or not a client runs, after the client's own.
	Lasting []Part

	pressing sync.Mutex // Buttons take effect in turn.
	chosen   Choice
	running  *task
	inviting *task

	mu sync.Mutex
	state
}

// state is all that the page shows.
type state struct {
	link       string
	network    string // that the link names, if any
	doubted    string // a private link that has been pasted, and not yet trusted
	client     Client // nil while disconnected
	proxy      string
	parts      []Part
	err        error // of the last thing that the person asked for
	awaited    bool  // an invitation is being made
	invitation invitation
	closed     bool
}

// These are the buttons.
const (
	connect    = "connect"
	overDNS    = "over-dns"
	withoutTLS = "without-tls"
	disconnect = "disconnect"
	invite     = "invite"
	cancel     = "cancel"
	showAgain  = "again"
	dismiss    = "dismiss"
	quit       = "quit"
	goPublic   = "public"
	trust      = "trust-private"
	distrust   = "distrust-private"
)

// IsPrivate reports whether some text has a private relay's link. No roster lists that, so nothing shows whether it is a friend's or a censor's.
func IsPrivate(text string) bool {
	link, err := record.ParseUserLink(text)
	return err == nil && link.Private != nil
}

// RiskOfPrivate is what a person is told before such a link is used.
func RiskOfPrivate(l phrase.Language) string {
	return l.Say("This link leads to a private relay, whose owner will see your address and that you use Hopscotch. Anyone can make such a link, so go on only if you had it from someone whom you trust.")
}

// Press does what a form asks. A button of a page that is out of date, or one that is pressed twice, does nothing.
func (p *Panel) Press(form url.Values) {
	p.pressing.Lock()
	defer p.pressing.Unlock()
	switch s, button := p.snapshot(), form.Get("do"); {
	case s.closed:
	case p.Run == nil:
		p.pressParts(s.parts, form)
	case button == connect && s.client == nil && IsPrivate(form.Get("text")):
		p.update(func() { p.doubted, p.err = strings.TrimSpace(form.Get("text")), nil })
	case button == connect && s.client == nil:
		p.connect(Choice{Link: strings.TrimSpace(form.Get("text"))})
	case button == trust && s.doubted != "":
		p.connect(Choice{Link: s.doubted})
	case button == distrust:
		p.update(func() { p.doubted = "" })
	case button == overDNS && s.client != nil && s.client.Status().OfferDNS:
		p.connect(Choice{Link: s.link, OverDNS: true, WithoutTLS: p.chosen.WithoutTLS})
	case button == withoutTLS && s.client != nil && s.client.Status().OfferWithoutTLS:
		p.connect(Choice{Link: s.link, OverDNS: p.chosen.OverDNS, WithoutTLS: true})
	case button == goPublic && s.client == nil:
		p.connect(Choice{Link: p.origin().PublicLink})
	case button == disconnect && s.client != nil:
		if s.client.Status().Phase == client.Connected { // The link has done its work, and may be a secret.
			p.update(func() { p.link = "" })
		}
		p.disconnect()
	case button == invite && s.client != nil && !s.awaited && s.invitation.link == "":
		p.invite(s.client)
	case button == cancel:
		p.inviting.stop()
	case button == showAgain && s.client != nil:
		p.update(func() { p.invitation, p.err = newInvitation(s.client.LastInvitation(), true), nil })
	case button == dismiss:
		p.update(func() { p.invitation = invitation{} })
	case button == quit:
		p.update(func() { p.closed = true })
		p.Quit()
	default:
		p.pressParts(s.parts, form)
	}
}

func (p *Panel) pressParts(parts []Part, form url.Values) {
	var err error
	for _, part := range slices.Concat(parts, p.Lasting) {
		err = cmp.Or(err, part.Press(form.Get("do"), strings.TrimSpace(form.Get("text"))))
	}
	p.update(func() { p.err = err })
}

func (p *Panel) origin() Origin {
	if p.Origin == nil {
		return Origin{}
	}
	return p.Origin()
}

// Watch returns the panel of a client that a command has started. It has only its parts' buttons.
func Watch(now func() time.Time, c Client, proxy string, parts ...Part) *Panel {
	return &Panel{Now: now, state: state{client: c, proxy: proxy, parts: parts}}
}

// Settle returns once no button is taking effect.
func (p *Panel) Settle() {
	p.pressing.Lock()
	defer p.pressing.Unlock()
}

// Close disconnects for good.
func (p *Panel) Close() {
	p.pressing.Lock()
	defer p.pressing.Unlock()
	p.update(func() { p.closed = true })
	p.disconnect()
}

func (p *Panel) disconnect() {
	p.inviting.stop()
	p.running.stop()
}

// connect returns once the client has started or failed.
func (p *Panel) connect(c Choice) {
	p.chosen = c
	p.disconnect()
	network := ""
	if link, err := record.ParseUserLink(c.Link); err == nil {
		network = link.Network.String()
	}
	p.update(func() { p.link, p.network, p.doubted, p.err = c.Link, network, "", nil })
	started := make(chan struct{})
	p.running = start(func(ctx context.Context) {
		err := p.Run(ctx, c, func(c Client, proxy string, parts ...Part) {
			p.update(func() { p.client, p.proxy, p.parts = c, proxy, parts })
			close(started)
		})
		p.update(func() { p.client, p.parts, p.err = nil, nil, err })
	})
	select {
	case <-started:
	case <-p.running.done:
	}
}

func (p *Panel) invite(c Client) {
	p.update(func() { p.awaited, p.err = true, nil })
	p.inviting = start(func(ctx context.Context) {
		link, err := c.Invite(ctx, 1)
		if ctx.Err() != nil {
			err = nil // A link that was made all the same has cost a voucher, so it is shown.
		}
		p.update(func() { p.awaited, p.invitation, p.err = false, newInvitation(link, false), err })
	})
}

func (p *Panel) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *Panel) snapshot() (s state) {
	p.update(func() { s = p.state })
	return s
}

type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func start(run func(context.Context)) *task {
	ctx, cancel := context.WithCancel(context.Background())
	t := &task{cancel, make(chan struct{})}
	go func() {
		defer close(t.done)
		defer cancel()
		run(ctx)
	}()
	return t
}

// stop ends a task, which may be nil, and waits for it.
func (t *task) stop() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}
