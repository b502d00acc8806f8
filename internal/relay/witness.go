package relay

// Portals that are silent look like a line that is dead, only sends, or loses most packets. A witness tells them apart, but any of
// the network's would learn the relay. So it is the machine's own name server, which knows the address anyway, and is told nothing of Hopscotch.

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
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
)

// askLine reports whether the name server shows the line to work, both ways.
func (r *relay) askLine(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lineWait)
	defer cancel()
	var answers atomic.Int32
	var questions sync.WaitGroup
	for range lineQuestions {
		questions.Go(func() {
			if r.isAnswered(ctx, strings.ToLower(rand.Text()[:12])+".com.") {
				answers.Add(1)
			}
		})
	}
	questions.Wait()
	return answers.Load() == lineQuestions
}

// isAnswered asks for a name that no cache has. That it does not exist is an answer too.
func (r *relay) isAnswered(ctx context.Context, name string) bool {
	var h host.Host
	if r.Host != nil {
		h = *r.Host
	}
	var err error
	switch h.BindLookups = true; {
	case h.LookupFunc != nil:
		_, err = h.LookupFunc(ctx, "ip4", name)
	case h.Proxy != nil || h.DialFunc != nil || !slices.ContainsFunc(r.Link.Enrollers, isOnTheInternet):
		return false // The way to the portals is another.
	default:
		_, err = h.Resolver().LookupNS(ctx, name) // A lack of addresses may be only the hosts file's.
	}
	said, ok := errors.AsType[*net.DNSError](err)
	return err == nil || ok && said.IsNotFound
}

func isOnTheInternet(enroller string) bool {
	addr, err := netip.ParseAddrPort(enroller)
	return err != nil || host.IsPublic(addr.Addr())
}

// checkWitness finds out whether the name server answers while the line works. Only then is its silence evidence.
func (in *instance) checkWitness(ctx context.Context) {
	for retry := (backoff{firstWish}); ctx.Err() == nil; host.Sleep(ctx, retry.next(witnessLife)) {
		u, err := in.awaitUplink(ctx)
		if err != nil || len(in.strangers()) == 0 {
			continue
		}
		answers := in.askLine(ctx)
		if answers {
			retry = backoff{witnessLife}
		}
		if answers != in.saved.read().Witnessed && u.AwaitSign(ctx) {
			in.saved.update(func(s *savedState) { s.Witnessed = answers })
		}
	}
}
