// Package browse starts one of the person's browsers so that it has no way out but the tunnel, from a button on their page.
//
// Each window has a new profile, and a proxy at a port of its own. That port stays taken for as long as the browser
// lives, even if this process is killed, so no other program can get its traffic. It trusts the browser's program, but
// not that it heeds its settings: see [startPage].
package browse

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/statuspage"
)

const (
	maxWindows = 4
	// startLimit is how long a slow machine may take to show the start page.
	startLimit = 2 * time.Minute
	// lookEvery is how soon a browser that has just been installed is offered.
	lookEvery = 2 * time.Second
	button    = "browse-"
)

var (
	errTooMany = errors.New("too many of these browsers are open: quit one first")
	errEnded   = errors.New("the browser did not start: try another")
	errNoStart = errors.New("the browser did not start")
	errProfile = errors.New("cannot make the browser's profile")
	errSlow    = errors.New("the browser did not show that it is protected, so it was closed: try another")
	errDirect  = errors.New("this browser went around Hopscotch, so it was closed: a rule on this computer may force it to, so try another")
)

// A Launcher is a part of the person's page. It is safe for concurrent use.
type Launcher struct {
	machine machine
	proxy   proxy.Proxy
	ctx     context.Context
	stop    context.CancelFunc
	windows sync.WaitGroup

	mu       sync.Mutex
	found    []browser
	looked   time.Time
	language phrase.Language // that the page was last shown in
	starting string          // the name of a browser that has yet to show its start page
	open     int
	err      error // why the last window was closed, unless the person closed it
}

// New returns a Launcher for the client that holds dir, whose browsers are served as p serves other programs.
// It erases whatever earlier windows have left, as after a loss of power.
func New(dir string, p proxy.Proxy) *Launcher { return newOn(thisMachine(dir), p) }

func newOn(m machine, p proxy.Proxy) *Launcher {
	p.Password = "" // It listens on loopback.
	l := &Launcher{machine: m, proxy: p, language: phrase.English}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.machine.eraseAll()
	return l
}

// Close ends every browser that it started, and erases their profiles.
func (l *Launcher) Close() {
	l.locked(l.stop)
	l.windows.Wait()
	l.machine.eraseAll()
}

func (l *Launcher) locked(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

// Sections returns the one with the buttons.
func (l *Launcher) Sections(language phrase.Language) []statuspage.Section {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.language = language
	s := statuspage.Section{ID: "browse", Heading: language.Say("Browse")}
	s.Text = []string{language.Say("Only a window that you open here is protected. It closes when you disconnect, and then forgets your history and logins.")}
	for _, b := range l.browsers() {
		s.Buttons = append(s.Buttons, statuspage.Button{Name: button + b.id, Label: language.Say("Open %s", b.name)})
	}
	switch {
	case len(s.Buttons) == 0:
		s.Text = []string{language.Say("No browser was found that Hopscotch can protect. Install Firefox, Chrome, Chromium or Edge, and a button will appear here.")}
	case l.starting != "":
		s.Mood, s.Heading = statuspage.Waiting, language.Say("Opening %s…", l.starting)
	case l.err != nil:
		s.Mood, s.Heading = statuspage.Failing, language.Sentence(l.err.Error())
	}
	return []statuspage.Section{s}
}

// browsers is called with the lock held.
func (l *Launcher) browsers() []browser {
	if time.Since(l.looked) > lookEvery {
		l.found, l.looked = l.machine.browsers(), time.Now()
	}
	return l.found
}

// Press opens a window, unless one is opening.
func (l *Launcher) Press(name, _ string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.browsers()
	i := slices.IndexFunc(found, func(b browser) bool { return name == button+b.id })
	switch {
	case i < 0 || l.starting != "" || l.ctx.Err() != nil:
		return nil
	case l.open == maxWindows:
		return errTooMany
	}
	l.open++
	l.starting, l.err = found[i].name, nil
	language := l.language
	l.windows.Go(func() {
		started := sync.OnceFunc(func() { l.locked(func() { l.starting = "" }) })
		err := l.window(found[i], language, started)
		l.locked(func() {
			l.open--
			if err != nil {
				l.err = err
			}
		})
		started()
	})
	return nil
}

// window runs one browser until it ends, is found to be unprotected, or the Launcher is closed.
func (l *Launcher) window(b browser, language phrase.Language, started func()) error {
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, end := context.WithCancel(context.Background()) // The proxy outlasts the browser.
	defer end()
	start, err := newStartPage(language)
	if err != nil {
		return err
	}
	defer start.close()
	port, err := listen()
	if err != nil {
		return err
	}
	defer port.Close()
	profile, err := b.newProfile(portOf(port))
	var variables []string
	if err == nil {
		variables, err = l.machine.enclose(b, profile)
	}
	left := l.machine.tracesOf(profile)
	defer l.machine.eraseUnaccepted()
	defer left.erase()
	if err != nil {
		return fmt.Errorf("%w: %w", errProfile, err)
	}
	args := b.arguments(profile, portOf(port), start.url())
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(environment(profile), variables...)
	ended, kill, err := keep(cmd, port, left)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoStart, err)
	}
	defer kill()
	own := l.proxy
	own.Dial = start.before(own.Dial)
	serving.Go(func() { own.Serve(ctx, port) })

	shown, late, unproven := start.shown, time.After(startLimit), errEnded
	for {
		select {
		case <-shown:
			shown, late, unproven = nil, nil, nil
			started()
		case <-start.bypassed:
			return errDirect
		case <-late:
			return errSlow
		case <-ended:
			return unproven
		case <-l.ctx.Done():
			return nil
		}
	}
}

func listen() (*net.TCPListener, error) {
	return net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

func portOf(ln net.Listener) int { return ln.Addr().(*net.TCPAddr).Port }
