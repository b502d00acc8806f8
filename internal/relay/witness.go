package relay

// Portals that are silent look like a line that is dead, only sends, or loses most packets. A witness tells them apart, but any of
// the network's would learn the relay. So it is the machine's own name server, which knows the address anyway, and is told nothing of Hopscotch.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

const (
	// All of so many questions must be answered, and before package net would repeat them. A lossy line seldom passes that.
	lineQuestions, lineWait = 4, 2 * time.Second
	// witnessLife is about how often a relay whose line works checks that its name server does too.
	witnessLife = 24 * time.Hour
	// It asks for commonName then, since random ones would mark every relay in the name server's logs.
	commonName = "example.com."
)

// askLine reports whether the name server shows the line to work, both ways.
func (r *relay) askLine(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lineWait)
	defer cancel()
	var answers atomic.Int32
	var questions sync.WaitGroup
	for range lineQuestions {
		questions.Go(func() {
			if r.isAnswered(ctx, randomName()) {
				answers.Add(1)
			}
		})
	}
	questions.Wait()
	return answers.Load() == lineQuestions
}

// randomName returns one that no cache has.
func randomName() string {
	label := make([]byte, 7+rand.IntN(9))
	for i := range label {
		label[i] = 'a' + rand.N[byte](26)
	}
	return string(label) + ".com."
}

// isAnswered asks for a name's address. That it has none is an answer too.
func (r *relay) isAnswered(ctx context.Context, name string) bool {
	var h host.Host
	if r.Host != nil {
		h = *r.Host
	}
	if h.LookupFunc != nil {
		return isAnswer(h.LookupFunc(ctx, "ip4", name))
	}
	if h.BindLookups = true; h.Proxy != nil || h.DialFunc != nil || !r.saved.read().isOnTheInternet() {
		return false // The way to the portals is another.
	}
	var asked atomic.Bool // or only the hosts file was
	resolver := h.Resolver()
	dial := resolver.Dial
	resolver.Dial = func(ctx context.Context, network, server string) (net.Conn, error) {
		asked.Store(true)
		return dial(ctx, network, server)
	}
	return isAnswer(resolver.LookupNetIP(ctx, "ip4", name)) && asked.Load()
}

func isAnswer(_ []netip.Addr, err error) bool {
	said, ok := errors.AsType[*net.DNSError](err)
	return err == nil || ok && said.IsNotFound
}

// isOnTheInternet reports whether a portal has shown that it, or the relay, has a public address.
func (s savedState) isOnTheInternet() bool {
	ingress, _ := netip.ParseAddrPort(s.Ingress.Addr)
	return host.IsPublic(ingress.Addr()) || host.IsPublic(s.Seen)
}

// checkWitness finds out whether the name server answers while the line works. Only then is its silence evidence.
func (in *instance) checkWitness(ctx context.Context) {
	for retry := (backoff{firstWish}); ctx.Err() == nil; host.Sleep(ctx, retry.next(witnessLife)) {
		u, err := in.awaitUplink(ctx)
		if err != nil || len(in.strangers()) == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, lineWait)
		answers := in.isAnswered(asking, commonName)
		if cancel(); answers {
			retry = backoff{witnessLife}
		}
		if answers != in.saved.read().Witnessed && u.AwaitSign(ctx) {
			in.saved.update(func(s *savedState) { s.Witnessed = answers })
		}
	}
}
