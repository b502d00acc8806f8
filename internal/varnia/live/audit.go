package live

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scribe"
)

// An ask ends at its first byte, often before its lookup does. So that P1 is
// tested all the time, some clients also look their regions up without a break.
const (
	auditors   = 24 // in the whole country, each in a different home
	auditEvery = 1500 * time.Millisecond
	// At the end, this many identities in the whole country check in.
	checkIns = 300
	// traceAfter is longer than a member works on a request.
	traceAfter = 6 * time.Second
)

// auditorsOf returns founders of different homes, that of the held relay first.
func (t *town) auditorsOf() (chosen []*person) {
	homes := map[uint64]bool{}
	choose := func(p *person) {
		if !homes[p.home] && len(chosen) < max(1, auditors/t.portion.Of) {
			homes[p.home], chosen = true, append(chosen, p)
		}
	}
	if i := slices.IndexFunc(t.people, func(p *person) bool { return p.relay == t.Held }); i >= 0 {
		choose(t.people[i])
	}
	for _, p := range t.people {
		choose(p)
	}
	return chosen
}

// A keepsake is a Store that never changes.
type keepsake []byte

func (k keepsake) Load() ([]byte, error) { return k, nil }
func (k keepsake) Save([]byte) error     { return nil }

// audit looks up with the person's founding identity until the scenario ends.
func (p *person) audit(ctx context.Context) {
	w, err := p.Wallet(p.index, 0)
	logs := scribe.Client{Log: p.history, Who: p.who(), Stalls: &p.stalls}
	var client *clienttest.Client
	if err == nil {
		cfg := clienttest.Config{Store: keepsake(w.Encode()), Network: p.Network, Host: p.host()}
		clienttest.Audit(&cfg, logs.Lookup, logs.HomeRequest)
		client, err = clienttest.NewClient(cfg)
	}
	if err != nil {
		p.void("An auditor could not start: %v", err)
		return
	}
	defer client.Close()
	p.history.Log(history.Joined{At: p.at(0), Who: p.who(), Machine: p.Machine})
	ctx, cancel := context.WithDeadline(ctx, p.at(p.Scenario.Duration.Duration))
	defer cancel()
	for next := rand.N(auditEvery); p.sleepUntil(ctx, next); {
		wait := auditEvery/2 + rand.N(auditEvery)
		if !p.state().Down {
			_, err := client.Lookup(ctx)
			if retry, ok := errors.AsType[*clienttest.RetryError](err); ok {
				wait = max(wait, retry.After)
			}
		}
		next = p.now() + wait
	}
}

// checkIn asks the council, once all is over, for the identities that it issued
// during the run, and for some of the founders'.
func (t *town) checkIn(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditTime-time.Second)
	defer cancel()
	// It is the council's memory that is tested, so the line is a faultless one.
	runner, hangUp := t.faultlessRunner()
	defer hangUp()

	var issued, founders []*person
	for i, p := range t.people {
		if p.issued != nil {
			issued = append(issued, p)
		} else if p.founder() && p.asks == 0 && i >= len(t.people)-auditors {
			founders = append(founders, p)
		}
	}
	all := append(issued, founders...)
	var asking sync.WaitGroup
	for _, p := range all[:min(len(all), max(1, checkIns/t.portion.Of))] {
		asking.Go(func() { p.checkIn(ctx, runner) })
	}
	asking.Wait()
}

func (c *country) faultlessRunner() (_ *clienttest.Requester, hangUp func()) {
	gateways := clienttest.NewGateways(&host.Host{Bind: c.LineOf(0).Source}, c.Network.Roster().Gateways...)
	return clienttest.NewRequester(gateways, c.Network, new(host.Host).NewClock()), gateways.Close
}

// traceOffer finds out whether a voucher was spent although its owner hung up or heard
// no answer, so that it is counted like any other. It first lets late copies arrive.
func (p *person) traceOffer(ctx context.Context) {
	p.mu.Lock()
	offer := p.move
	w, err := clienttest.DecodeWallet(p.meant)
	p.move = nil
	p.mu.Unlock()
	if offer == nil || offer.Identity != nil || err != nil {
		return
	}
	i := slices.IndexFunc(w.Spares, func(s clienttest.Spare) bool { return s.Voucher.Key == offer.Key })
	if i < 0 || !p.sleepUntil(ctx, p.now()+traceAfter) {
		return
	}
	runner, hangUp := p.faultlessRunner()
	defer hangUp()
	ctx, cancel := context.WithTimeout(ctx, traceAfter)
	defer cancel()
	start := time.Now()
	answer, err := runner.RequestHome(ctx, clienttest.HomeRequest{Identity: &clienttest.Identity{Seed: w.Spares[i].Seed}})
	homeRequest := clienttest.HomeOutcome{Key: offer.Key, Voucher: offer.Voucher, Identity: answer.Identity, Err: err, Took: time.Since(start)}
	scribe.Client{Log: p.history, Who: p.who()}.HomeRequest(homeRequest)
}

func (p *person) checkIn(ctx context.Context, runner *clienttest.Requester) {
	id := p.issued
	if id == nil {
		w, err := p.Wallet(p.index, 0)
		if err != nil {
			return // runClients has reported it
		}
		id = w.Identity
	}
	start := time.Now()
	homeRequest := clienttest.HomeOutcome{Key: id.Seed.Signer().Key()}
	for ctx.Err() == nil {
		answer, err := runner.RequestHome(ctx, clienttest.HomeRequest{Identity: id})
		homeRequest.Identity, homeRequest.Err = answer.Identity, err
		retry, again := errors.AsType[*clienttest.RetryError](homeRequest.Err)
		if !again && ctx.Err() == nil {
			homeRequest.Took = time.Since(start)
			scribe.Client{Log: p.history, Who: p.who()}.HomeRequest(homeRequest)
			return
		}
		if again {
			select {
			case <-ctx.Done():
			case <-time.After(retry.After):
			}
		}
	}
	p.history.Log(history.Redeemed{Client: p.who(), Start: start, End: time.Now(), Identity: history.KeyOf(homeRequest.Key[:]), Unanswered: true})
}
