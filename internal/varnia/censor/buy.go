package censor

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/scribe"
)

const (
	requestTimeout = 10 * time.Second
	retryAfter     = time.Second
	// rideFor is how long after a block the saved puzzles are spent.
	rideFor = 20 * time.Second
)

func (c *campaign) ask(through entry, r message.Request) (message.Reply, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	return through.Ask(ctx, r)
}

func (c *campaign) runner(through entry) *clienttest.Requester {
	return clienttest.NewRequester(through.only, c.Network, c.clock)
}

// buyDaily spends the puzzles that the censor goes on buying.
func (c *campaign) buyDaily() {
	perDay := c.Scenario.Censor.IdentitiesPerDay
	for n := 1; perDay > 0 && c.sleepUntil(c.Start.Add(24*time.Hour/time.Duration(perDay)*time.Duration(n))); n++ {
		if ends := c.Scenario.Censor.BuyingEnds.Duration; ends > 0 && time.Since(c.Start) >= ends {
			return
		}
		if spare, ok := c.earn(); ok {
			c.wg.Go(func() {
				// Keys are no use to grind, since the home follows from later
				// randomness. What is left to choose is which cohorts to enter.
				if c.sleepUntil(c.begin()) {
					c.redeem(spare, c.uses(scenario.Grind) && n%2 == 0)
				}
			})
		}
	}
}

// ride spends the puzzles that were held back among those whom the first block cuts off.
func (c *campaign) ride() {
	censor := c.Scenario.Censor
	block := c.wake().Add(censor.BlockDelay.After)
	if censor.BlockDelay.Wave {
		timeline := c.Scenario.Timeline()
		i := slices.IndexFunc(timeline, func(o scenario.Occurrence) bool { return o.Event.Do == scenario.BlockingWave })
		if i < 0 {
			return
		}
		block = c.Start.Add(timeline[i].At)
	}
	for range censor.Identities - Founders(c.Scenario) {
		if spare, ok := c.earn(); ok {
			c.wg.Go(func() {
				if c.sleepUntil(block.Add(rand.N(rideFor))) {
					c.redeem(spare, true)
				}
			})
		}
	}
}

// earn gets a voucher, unless the run ends first.
func (c *campaign) earn() (clienttest.Spare, bool) {
	for ok := c.ctx.Err() == nil; ok; ok = c.sleep(retryAfter) {
		if spare, err := c.solve(); err == nil {
			return spare, true
		}
	}
	return clienttest.Spare{}, false
}

func (c *campaign) solve() (clienttest.Spare, error) {
	runner, params := clienttest.NewRequester(c.anywhere, c.Network, c.clock), c.Network.Params()
	challenge, err := runner.Challenge(c.ctx)
	if err != nil {
		return clienttest.Spare{}, err
	}
	spare := clienttest.Spare{Seed: record.NewSeed()}
	spare.Voucher = c.Network.Roster().Voucher(spare.Seed.Signer().Key(), challenge.Number(), params.ClientEffort)
	price := puzzle.Price{MemoryKiB: params.PuzzleKiB, Effort: params.ClientEffort}
	solution, err := puzzle.Solve(c.ctx, spare.Voucher.Puzzle(c.Network.ID(), challenge.Beacon()), price)
	if err == nil {
		err = runner.Vouch(c.ctx, &spare.Voucher, solution)
	}
	return spare, err
}

// redeem turns a voucher into a Sybil, as a newcomer or posing as one who is
// cut off. Under race it goes through every gateway at once, with a different
// story for each, and every home that comes back is put to use.
func (c *campaign) redeem(spare clienttest.Spare, move bool) {
	for ok := true; ok; ok = c.sleep(retryAfter) {
		entries := []entry{c.entries[rand.IntN(len(c.entries))]}
		if c.uses(scenario.Race) {
			entries = c.entries
		}
		var wg sync.WaitGroup
		var mu sync.Mutex
		homes := map[record.Home]*sybil{}
		for i, e := range entries {
			wg.Go(func() {
				homeRequest, start := clienttest.HomeOutcome{Key: spare.Voucher.Key, Voucher: &spare.Voucher}, time.Now()
				if move != (i > 0 && i == len(entries)-1) {
					homeRequest.From = c.anySybil()
				}
				answer, err := clienttest.Leave(c.ctx, c.runner(e), homeRequest.From, &spare)
				homeRequest.Identity, homeRequest.Err = answer.Identity, err
				homeRequest.Took = time.Since(start)
				if homeRequest.Err != nil {
					scribe.Client{Log: c.History, Who: history.Member{Role: history.Sybil}}.HomeRequest(homeRequest)
					return
				}
				mu.Lock()
				defer mu.Unlock()
				if homes[homeRequest.Identity.Home] == nil {
					homes[homeRequest.Identity.Home] = c.enlist(homeRequest.Identity)
				}
				s := homes[homeRequest.Identity.Home]
				s.log.HomeRequest(homeRequest)
				s.takeFromCouncil(answer.Records, start)
			})
		}
		wg.Wait()
		for _, s := range homes {
			c.wg.Go(s.run)
		}
		if len(homes) > 0 {
			return
		}
	}
}
