package exit

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

const (
	controlEvery    = 10 * time.Second
	silencePatience = time.Minute
	proofLife       = 10 * time.Minute // for which clients' traffic shows that the exit works
)

var (
	errSilentNameServer = errors.New("for a minute no name server has answered about a name that it had not cached, so clients reach no site by name: see that those in /etc/resolv.conf work, and that the egress reaches them; if they are meant to know only some names, name such a site with --control-site")
	errSilentSites      = errors.New("for a minute most sites have sent most clients nothing, nor has any control site answered the portal, nor enough that clients reached before: let the egress reach the whole internet; if it is meant to reach only part, name a site there with --control-site")
	errNoControl        = errors.New("it fails its controls, and reaches only sites or names that clients have used: let the egress and its name server reach the whole internet, or name a site that they are meant to reach with --control-site")
	errUnproved         = errors.New("it is not known to work: in the last ten minutes no client has used it, or no site or name server has answered, or over a quarter of tries have failed")
)

// DefaultControls are run by different people in different places, so that all fail only if the exit does.
var DefaultControls = []string{"www.wikipedia.org:443", "www.cloudflare.com:443", "www.google.com:443", "www.apple.com:443"}

// NoControl is what an operator gives to have none, of sites or of names.
const NoControl = "none"

// ParseControl checks what an operator has given as a control.
func ParseControl(text string) (string, error) {
	if _, ok := parseSite(text); !ok && text != NoControl {
		return "", errors.New("write it as HOST:PORT, such as example.org:443")
	}
	return text, nil
}

// A silence is what is known of whether name servers answer, or whether sites do. Clients choose names and sites, so
// their failures prove nothing. They only lead to a control, which the portal chooses. That may never have been in reach,
// so its failure counts only if little works that has worked before. The zero value has no doubt.
type silence struct {
	worked, failed atomic.Int64              // for clients, since the last look
	answered       atomic.Bool               // bytes have come back since then
	proved         atomic.Pointer[time.Time] // when they last did, while three tries in four worked
	since          atomic.Pointer[time.Time]
	known          sample
	controlWorked  atomic.Bool               // for the portal or for a client, so it is within the egress's reach
	partial        atomic.Pointer[time.Time] // when the controls last failed, and enough of those passed
}

func (s *silence) note(err error) {
	if err == nil {
		s.worked.Add(1)
	} else {
		s.failed.Add(1)
	}
}

// watch runs the control while most users are unserved. With no census it goes by tries, as it must for names: a cache gives everyone some answers.
func (s *silence) watch(ctx context.Context, users *census, controls func() []string, passes func(context.Context, []string, int) bool) {
	for host.Sleep(ctx, controlEvery) {
		began, worked, failed := time.Now(), s.worked.Swap(0), s.failed.Swap(0)
		if s.answered.Swap(false) && worked >= 3*failed {
			s.proved.Store(&began)
		}
		if users != nil {
			worked, failed = users.take(began)
		}
		doubted := failed > worked || failed == worked && s.since.Load() != nil
		known := s.known.draw()
		switch {
		case !doubted:
			s.since.Store(nil)
		case passes(ctx, controls(), 1):
			s.controlWorked.Store(true)
			s.since.Store(nil)
			s.partial.Store(nil)
		case passes(ctx, known, s.acquitting(len(known))):
			s.since.Store(nil)
			s.partial.Store(&began)
		default:
			s.since.CompareAndSwap(nil, &began)
			s.proved.Store(nil)
		}
	}
}

// acquitting returns how many of those that have worked must still do so, if the controls fail. That says more if they once passed.
func (s *silence) acquitting(known int) int {
	if s.controlWorked.Load() {
		return known/2 + 1
	}
	return (known + leastShare - 1) / leastShare
}

func (s *silence) lasted() time.Duration {
	if since := s.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func lately(at *atomic.Pointer[time.Time]) bool {
	last := at.Load()
	return last != nil && time.Since(*last) < proofLife
}

// Watch keeps [Exit.DeadFor] up to date until ctx ends.
func (e *Exit) Watch(ctx context.Context) {
	if slices.Contains(e.policy.Controls, NoControl) {
		return
	}
	var watches sync.WaitGroup
	defer watches.Wait()
	watches.Go(func() { e.names.watch(ctx, nil, e.controlZones, e.resolvesNewNames) })
	if len(e.policy.Controls) > 0 {
		watches.Go(func() { e.sites.watch(ctx, &e.users, func() []string { return e.policy.Controls }, e.reaches) })
	}
}

// noteOpened counts a client's connection towards the sites' silence, if it says anything about the way to them.
func (e *Exit) noteOpened(user quota.Owner, target string, err error) {
	addr, _ := netip.ParseAddrPort(target)
	if !e.isWitness(target) || errors.Is(err, tunnel.ErrNotAllowed) || err != nil && addr.Addr().IsLoopback() {
		return
	}
	e.sites.note(err)
	v := visit{known: e.sites.known.has(target)}
	if err == nil {
		v.due = time.Now().Add(answerWait)
	}
	e.users.note(user, target, v)
}

// noteResolved is told of an address that a client's name has, and that it may reach. A name server
// that is cut off still answers for the machine itself, and denies whole zones.
func (e *Exit) noteResolved(ctx context.Context, name string, ip netip.Addr) {
	if !ip.IsLoopback() && ctx.Value(isControl{}) == nil {
		e.names.known.offer(tunnelserver.OwnerOf(ctx), name)
	}
}

// Answered is told when a connection from [Exit.Open] has brought its first bytes. A line may connect, and carry nothing.
func (e *Exit) Answered(user quota.Owner, target string) {
	if !e.isWitness(target) {
		return
	}
	e.sites.answered.Store(true)
	e.users.note(user, target, visit{answered: true})
	if slices.Contains(e.policy.Controls, target) {
		e.sites.controlWorked.Store(true)
	}
	if addr, _ := netip.ParseAddrPort(target); !addr.Addr().IsLoopback() {
		e.sites.known.offer(user, target)
	}
}

// isWitness leaves out name servers and gateways, since a firewall may pass only those.
func (e *Exit) isWitness(target string) bool {
	addr, _ := netip.ParseAddrPort(target)
	return len(e.policy.Controls) > 0 && addr.Port() != 53 && !e.isGateway(target)
}

// controlZones returns some whose denials cover no other name, even if they are signed. A closed
// network's name server may know none of them, so it adds each site that the operator has named.
func (e *Exit) controlZones() []string {
	zones := []string{"com", "net", "org"}
	for _, control := range e.policy.Controls {
		if s, _ := parseSite(control); !s.ip.IsValid() && !slices.Contains(DefaultControls, control) {
			zones = append(zones, s.name)
		}
	}
	return zones
}

// resolvesNewNames asks for names that no cache can hold.
func (e *Exit) resolvesNewNames(ctx context.Context, zones []string, needed int) bool {
	return enoughPass(ctx, zones, needed, func(ctx context.Context, zone string) bool {
		name, err := dnsmessage.NewName(strconv.FormatUint(rand.Uint64(), 36) + "." + zone + ".")
		if err == nil {
			_, err = e.ask(ctx, dnsmessage.Question{Name: name, Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}, false)
		}
		return err == nil
	})
}

// reaches connects as a client would, and needs an answer. It passes too if the operator has denied every control.
func (e *Exit) reaches(ctx context.Context, targets []string, needed int) bool {
	var denied atomic.Int64
	return enoughPass(ctx, targets, needed, func(ctx context.Context, target string) bool {
		conn, err := e.open(ctx, target)
		if err == nil {
			return greets(ctx, conn, target)
		}
		waived := errors.Is(err, tunnel.ErrNotAllowed) && slices.Contains(e.policy.Controls, target)
		return waived && denied.Add(1) == int64(len(e.policy.Controls))
	})
}

// isControl marks the context of the portal's own questions, which must not count as clients'.
type isControl struct{}

// enoughPass tries all at once, for up to controlEvery.
func enoughPass(ctx context.Context, controls []string, needed int, passes func(context.Context, string) bool) bool {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, isControl{}, true), controlEvery)
	defer cancel()
	var passed atomic.Int64
	var tries sync.WaitGroup
	for _, control := range controls {
		tries.Go(func() {
			if passes(ctx, control) && passed.Add(1) >= int64(needed) {
				cancel()
			}
		})
	}
	tries.Wait()
	return passed.Load() >= int64(max(needed, 1))
}

// DeadFor returns for how long the exit is known to have been without names, or without sites.
func (e *Exit) DeadFor() time.Duration { return max(e.names.lasted(), e.sites.lasted()) }

// Check is a health check, which fails while clients' names cannot be looked up, or their sites reached.
func (e *Exit) Check() error {
	switch err := e.guard.check(); {
	case err != nil:
		return err
	case e.names.lasted() >= silencePatience:
		return errSilentNameServer
	case e.sites.lasted() >= silencePatience:
		return errSilentSites
	}
	return nil
}

// Warning says if nothing shows that the exit works. It runs no control, since those mark the egress as a portal's.
func (e *Exit) Warning() error {
	if len(e.policy.Controls) == 0 || slices.Contains(e.policy.Controls, NoControl) {
		return nil
	}
	if lately(&e.names.partial) || lately(&e.sites.partial) {
		return errNoControl
	}
	hasNames := lately(&e.names.proved) || e.policy.Bridge != "" // A bridge needs none.
	if !hasNames || !lately(&e.sites.proved) {
		return errUnproved
	}
	return nil
}
