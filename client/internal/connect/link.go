package connect

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

// A LinkFault is what is wrong with the link that a client was given. Either way
// the client does without the gateway in question.
type LinkFault string

const (
	LinkStale    LinkFault = "stale"    // it names a gateway that the council has removed
	LinkUnsigned LinkFault = "unsigned" // it names one that no roster known to the client has listed
)

const checkLinkEvery = time.Second

// checkLink deals with the link's gateways that the roster does not list. Such a
// gateway is either newer than the client's roster, or a forger's, and only
// a newer roster can tell which. So it is asked for one, but only as a last resort:
// a fresh link is how someone whose gateways are all blocked gets back in.
func (s *Seeker) checkLink() {
	var (
		asked   []record.Gateway // unlisted gateways that have answered already
		checked bool             // some gateway has been asked for the newest roster
		b       backoff
	)
	for wait := time.Duration(0); host.Sleep(s.ctx, wait); {
		fault, unknown := s.judgeLink()
		if checked || fault != LinkUnsigned {
			s.setLinkFault(fault)
		}
		unknown = slices.DeleteFunc(unknown, func(g record.Gateway) bool { return slices.Contains(asked, g) })
		if len(unknown) == 0 {
			return
		}
		wait = checkLinkEvery
		if checked && !s.stuck() {
			continue
		}
		if !checked || s.runner.Behind() {
			checked = s.fetchRosters() || checked
		}
		if _, still := s.judgeLink(); len(still) > 0 && s.stuck() {
			asked = append(asked, s.runner.AskUnlisted(s.ctx, unknown)...)
			checked = checked || len(asked) > 0
			s.save(func(*wallet.Wallet) {})
		}
		wait = b.after(&discover.RetryError{})
	}
}

// stuck reports whether the listed gateways are of no use, or are holding a roster back.
func (s *Seeker) stuck() bool { return s.gateways.Failing() || s.runner.Behind() }

// fetchRosters gives the listed gateways no longer than it takes to find them failing.
func (s *Seeker) fetchRosters() bool {
	ctx, cancel := context.WithTimeout(s.ctx, s.patience())
	defer cancel()
	return s.runner.FetchRosters(ctx) == nil
}

// judgeLink also returns the link's gateways that no roster has listed.
func (s *Seeker) judgeLink() (fault LinkFault, unknown []record.Gateway) {
	for _, g := range s.cfg.Link.Gateways {
		switch now, ever := s.runner.Network().Listed(g); {
		case !ever:
			unknown = append(unknown, g)
		case !now:
			fault = LinkStale
		}
	}
	if len(unknown) > 0 {
		fault = LinkUnsigned
	}
	return fault, unknown
}

func (s *Seeker) setLinkFault(fault LinkFault) {
	if s.Status().Link != fault {
		s.update(func() { s.linkFault = fault })
	}
}
