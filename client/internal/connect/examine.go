package connect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// Examine tries each step towards getting online, and reports on it. It spends and saves nothing. It
// returns whether a relay works or, failing that, whether one could be asked for.
func Examine(ctx context.Context, cfg Config, report func(discover.Finding)) (ok bool, err error) {
	c, err := New(cfg)
	if err != nil {
		return false, err
	}
	defer c.Close()
	step := func(name string, works bool, fault string) bool {
		if works {
			fault = ""
		}
		report(discover.Finding{Step: name, Fault: fault})
		return works
	}
	if c.servers != nil {
		ok = c.servers.Examine(ctx, report) || c.learnFromLink(ctx, report) && step("the newer link", true, "") && c.servers.Examine(ctx, report)
	} else if ok = discover.ExamineLink(ctx, c.discovery(nil), *cfg.Link, report); ok || cfg.Private != nil {
		servers, err := c.fetchNetwork(ctx)
		c.update(func() { c.servers = servers })
		step("the link", err == nil, "nothing that it names has given the network's description")
	}
	if c.servers == nil {
		return false, nil
	}
	ok = ok && step("the council", c.servers.ExamineCouncil(ctx), string(discover.NoCouncil))
	c.update(c.rememberPrivateRelay)
	w, mayLookUp := c.snapshot(), ok
	if c.servers.Network().TooOld() {
		ok = step("this version", false, "it is too old to be given a relay: please update it")
	}
	present := sync.OnceValues(func() ([]wallet.Relay, bool) {
		if !mayLookUp || w.Identity == nil {
			return nil, false
		}
		return c.presentRelays(ctx, w.Identity)
	})
	var tried []wallet.Relay
	works := func(relay wallet.Relay) bool {
		same := func(r wallet.Relay) bool { return r.Key == relay.Key && r.Contact.Addr == relay.Contact.Addr }
		if slices.ContainsFunc(tried, same) {
			return false
		}
		tried = append(tried, relay)
		fault := c.examineRelay(ctx, relay)
		if fault != "" { // How a relay fails says nothing of the line, if it is no longer meant to answer.
			if listed, known := present(); known && !slices.ContainsFunc(listed, same) {
				fault = unlisted(w.Private, len(listed) > 0)
			}
		}
		return step(fmt.Sprintf("relay %d, on %v", len(tried), kinds.Kind(relay.Contact.Carrier)), fault == "", fault)
	}
	if slices.ContainsFunc(w.Relays, works) {
		return true, nil
	}
	listed, known := present()
	if known && w.Private && len(listed)+len(tried) == 0 {
		step("the relay", false, privateRelayGone)
	}
	if slices.ContainsFunc(listed, works) {
		return true, nil
	}
	if ok = ok && !w.Private; ok && len(tried) > 0 {
		step("another relay can be asked for, though only connecting can show whether that one works", true, "")
	}
	return ok, nil
}

// learnFromLink follows a link that names unknown gateways or fronts, as connecting does. It reports whether any proved true.
func (c *Client) learnFromLink(ctx context.Context, report func(discover.Finding)) bool {
	if c.cfg.Link == nil {
		return false
	}
	unknown := func() int {
		_, unlisted := c.servers.CheckLink(*c.cfg.Link)
		return len(unlisted)
	}
	before := unknown()
	ctx, cancel := context.WithTimeout(ctx, 4*discover.ExamineFor) // The known gateways are given their time first.
	defer cancel()
	warned := false
	c.servers.WatchLink(ctx, *c.cfg.Link, func() {
		fault, _ := c.servers.CheckLink(*c.cfg.Link)
		if fault != "" && !warned {
			report(discover.Finding{Step: "the link", Fault: "it may be old or forged: it names a server that is not known to be this network's, which may see your IP address"})
		} else if fault == "" && warned {
			report(discover.Finding{Step: "the link after all, since the network has signed for its servers"})
		}
		warned = fault != ""
		if unknown() < before {
			cancel()
		}
	})
	return unknown() < before
}

// presentRelays looks up the home, in which a relay may have been replaced since the client last ran. It reports whether that is known to have no others.
func (c *Client) presentRelays(ctx context.Context, id *wallet.Identity) (_ []wallet.Relay, known bool) {
	ctx, cancel := context.WithTimeout(ctx, discover.ExamineFor)
	defer cancel()
	found, err := c.servers.Lookup(ctx, id, nil)
	return saved.Remember(found.Candidates), err == nil || failure(err).Reason == string(discover.NoRelay)
}

const privateRelayGone = "the private relay is switched off, or its link has been revoked"

// unlisted explains a relay that a lookup no longer finds.
func unlisted(private, replaced bool) string {
	if private && !replaced {
		return privateRelayGone
	}
	return "it is no longer in service at that address"
}

// examineRelay dials with one timestamp after another, since a relay ignores a flight that this machine's clock has dated wrongly.
func (c *Client) examineRelay(ctx context.Context, relay wallet.Relay) (fault string) {
	ctx, cancel := context.WithTimeout(ctx, discover.ExamineFor)
	defer cancel()
	var worked atomic.Bool
	var attempts sync.WaitGroup
	errs, stages := make([]error, 2*carrier.Timestamps), make([]atomic.Int32, 2*carrier.Timestamps)
	for i := range errs {
		attempts.Go(func() {
			if i > 0 && !host.Sleep(ctx, time.Duration(i)*time.Second) {
				return
			}
			reached := &stages[i]
			conn, err := c.dialRelay(ctx, relay, i+1, freezeGuess{}, func(stage tunnel.Stage) { reached.Store(max(reached.Load(), int32(stage))) })
			if errs[i] = err; err == nil {
				conn.Close()
				worked.Store(true)
			}
			if err == nil || tunnel.Stage(reached.Load()) > tunnel.ReachedAddress || errors.Is(err, carrier.ErrNoSocket) {
				cancel()
			}
		})
	}
	attempts.Wait()
	stage := tunnel.ReachedNothing
	for i := range stages {
		stage = max(stage, tunnel.Stage(stages[i].Load()))
	}
	switch err := errors.Join(errs...); {
	case worked.Load():
		return ""
	case errors.Is(err, carrier.ErrNoSocket):
		return "it needs UDP, which this machine's proxy does not pass"
	case errors.As(err, new(*tunnel.FullError)):
		return "it has no room at the moment"
	case stage == tunnel.ReachedNothing:
		return "nothing answers at its address, so it is blocked or switched off"
	case stage == tunnel.ReachedAddress:
		return "connections are cut as they begin, so this line may block its kind of traffic"
	}
	return "it answers, but the portal behind it does not"
}
