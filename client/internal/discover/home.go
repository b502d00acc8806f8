package discover

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// usualCouncilDelay is how long the council usually takes over a home request. The client
// waits as long as the gateway does, since repeating the request would slow the council further.
const usualCouncilDelay = 700 * time.Millisecond

// A HomeRequest asks the council for a home. With an Offer it redeems that voucher, and leaves
// the Identity's home if there is one. Without, it tells the council that the Identity is
// still in use. A voucher gives the same home however often it is offered.
type HomeRequest struct {
	Identity *wallet.Identity
	Offer    *wallet.Spare
	Avoid    []uint8      // the carriers that a new home should preferably not use, the worst first
	Full     []record.Key // the relays that are being left for lack of room, which is no evidence of a block
	Tried    []record.Key // for a move with no Complaint: see message.Leaving
	Insists  bool
	Urgent   bool // for a check-in: the client has no working relay
	// Complaint says that the Identity's relays do not work. The Offer is then spent only
	// if the home has no other relay to give. Its Time is by time.Now, and is converted
	// to the network's time when sent.
	Complaint *message.Complaint
}

// An Answer is the council's answer to a HomeRequest.
type Answer struct {
	Result   message.CheckResult // HasHome if there is an Identity
	Identity *wallet.Identity    // the one that the Offer bought; after a check-in, the caller's own
	Records  [][]byte            // the registrations that came with it, unverified
	Relays   []record.Relay      // those of them that are genuine and live
	Epoch    *keyspace.Epoch     // against which they were verified; nil if there are none
	Judged   time.Time           // when they were verified, by time.Now
}

// RequestHome sends a home request. Any relays that came back are returned even with an error.
// Unless it carries a complaint, it returns either an Identity or an error.
//
// An offer cannot be taken back. If ctx ends first the voucher may be spent all the
// same, and then gives its home whenever it is next offered.
func (c *Client) RequestHome(ctx context.Context, req HomeRequest) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wantsRelays := req.Offer != nil || req.Complaint != nil
	// Relays are verified against the epoch's header, so that is fetched at the same time.
	guessedEpoch, headerFetched := c.Epoch(), make(chan struct{})
	fetching := wantsRelays && c.gateways.start(func() {
		defer close(headerFetched)
		c.Header(ctx, guessedEpoch)
	})

	t := c.newHomeTally(req)
	err := c.askCouncil(ctx, t.roster, councilQuery{
		timing:  timing{usual: usualCouncilDelay, most: message.MaxDeadline, urgent: wantsRelays || req.Urgent},
		request: func() message.Request { return t.request(c.clock.Now()) },
		take:    t.take,
		missing: t.missing,
	})
	answer, home := Answer{Records: t.successors}, req.Identity
	answer.Result, _ = t.result()
	if t.certified != nil {
		t.certified.CheckedIn = c.Epoch()
		answer, home = Answer{Result: message.HasHome, Identity: t.certified, Records: t.records}, t.certified
	}
	if len(answer.Records) == 0 {
		return answer, err
	}
	if fetching && c.Epoch() == guessedEpoch { // The council's replies may have corrected the clock.
		<-headerFetched
	}
	if answer.Epoch, _ = c.Header(ctx, c.Epoch()); answer.Epoch != nil {
		region := answer.Epoch.RegionSecret(home.Home.Secret).Region()
		answer.Judged = time.Now()
		answer.Relays = unseal(home, lookup.Merge(c.network, answer.Epoch.Number(), region, answer.Records, c.clock.Span()))
	}
	return answer, err
}

// A homeTally collects members' answers to one home request.
type homeTally struct {
	req     HomeRequest
	network record.Hash
	roster  *record.Roster
	seed    record.Seed // of the identity that the home request is for
	box     record.Box

	results    map[uint16]message.CheckResult // by member; all but HasHome
	successors [][]byte                       // the records that came with those

	parts     map[version][]bls.Partial // partial signatures, which combine into the home's key
	records   [][]byte                  // that came with those
	certified *wallet.Identity          // once a threshold agree, and their parts make the key
}

// A version is what members must agree on for their parts to combine.
type version struct {
	home    record.Home
	sharing string // encoded
}

func (c *Client) newHomeTally(req HomeRequest) *homeTally {
	t := &homeTally{
		req: req, network: c.network.ID(), roster: c.network.Roster(),
		results: map[uint16]message.CheckResult{}, parts: map[version][]bls.Partial{},
	}
	if req.Offer != nil {
		t.seed = req.Offer.Seed
	} else {
		t.seed = req.Identity.Seed
	}
	t.box = t.seed.Box()
	return t
}

// request signs the home request. With an offer the voucher's key signs, and so does the
// identity that is being left. An invitation's voucher signs in the place of that identity,
// unless there is one and the council's rules let both sign.
func (t *homeTally) request(now time.Time) message.Request {
	m := message.HomeRequest{Epoch: t.roster.Params.EpochAt(now), ReplyKey: t.box.Key(), Avoid: t.req.Avoid}
	m.SetFull(t.req.Full)
	var from *record.Signer
	if t.req.Offer != nil {
		m.Voucher = &t.req.Offer.Voucher
		if given := t.req.Offer.Given; given != nil && t.req.Identity != nil {
			from = new(t.req.Identity.Seed.Signer())
			m.SetFull(t.req.Full[:min(len(t.req.Full), message.MaxFullWithGift)])
			m.SetLeaving(t.leaving(now))
			m.SetGift(t.network, given.Signer(), t.seed.Signer().Key())
		} else if given != nil {
			from = new(given.Signer())
			if t.req.Identity != nil { // Members are not told which home it leaves, so only the time is of use.
				m.SetLeaving(message.Leaving{Time: now})
			}
		} else if t.req.Identity != nil {
			from = new(t.req.Identity.Seed.Signer())
			if t.req.Complaint == nil {
				m.SetLeaving(t.leaving(now))
			}
		}
	}
	if t.req.Complaint != nil {
		m.Complaint = new(*t.req.Complaint)
		m.Complaint.Time = now.Add(-time.Since(m.Complaint.Time))
	}
	m.Sign(t.network, t.seed.Signer(), from)
	return &m
}

func (t *homeTally) leaving(now time.Time) message.Leaving {
	l := message.Leaving{Time: now, Insists: t.req.Insists}
	for _, relay := range t.req.Tried {
		l.Tried = append(l.Tried, message.Short(relay))
	}
	return l
}

// mayGetHome reports whether a home is a possible answer.
func (t *homeTally) mayGetHome() bool { return t.req.Complaint == nil || t.req.Offer != nil }

// take is councilQuery.take. A member that gave no home is asked again, since it
// may have answered just before the voucher was spent.
func (t *homeTally) take(m record.Member, reply message.Reply) bool {
	var decision message.Decision
	switch {
	case reply.Decode(&decision) != nil:
		return false
	case decision.Result == message.HasHome:
		return t.mayGetHome() && t.takeHome(m, &decision)
	case t.req.Complaint == nil: // Only a complaint can have any other result.
		return false
	}
	t.results[m.ID] = decision.Result
	if decision.Result == message.Refilled {
		t.successors = append(t.successors, decision.Records...)
	}
	return !t.mayGetHome()
}

func (t *homeTally) takeHome(m record.Member, got *message.Decision) bool {
	t.records = append(t.records, got.Records...)
	if t.certified != nil {
		return true
	}
	part, err := got.OpenPart(t.network, t.box)
	if err != nil || len(got.Sharing) == 0 {
		return false
	}
	delete(t.results, m.ID)
	v := version{got.Home, string(wire.Marshal(&got.Sharing))}
	t.parts[v] = append(t.parts[v], bls.Partial{Member: m.ID, Value: part})
	if len(t.parts[v]) < int(t.roster.Threshold) {
		return true
	}
	// Verifying the combined key is cheaper than verifying each part, which is done only if that fails.
	statement := got.Home.Name().Statement(t.network)
	key, err := bls.Combine(t.parts[v], len(got.Sharing))
	if err == nil && got.Sharing.Key().Verify(statement, key) {
		t.certified = &wallet.Identity{Seed: t.seed, Home: got.Home, Key: key}
	} else {
		t.parts[v] = slices.DeleteFunc(t.parts[v], func(p bls.Partial) bool { return !got.Sharing.Verify(statement, p) })
	}
	return true
}

// missing is councilQuery.missing.
func (t *homeTally) missing(rounds int, _ bool) int {
	parts := 0 // of the version that has the most
	for _, p := range t.parts {
		parts = max(parts, len(p))
	}
	// If some gave a home and others did not, the voucher has just been spent, or one is lying.
	worthSecondRound := parts > 0 && rounds == 1
	switch _, agreed := t.result(); {
	case t.certified != nil, agreed && !worthSecondRound:
		return 0
	case t.mayGetHome():
		// A threshold by this roster makes no key if the council has grown since, so this is never 0.
		return max(1, int(t.roster.Threshold)-parts)
	}
	return t.roster.HonestAmong()
}

// result returns the check result to act on, and whether enough members agree on it
// to include an honest one. So hostile members can neither make a client give up its
// relay, nor keep it from doing so.
func (t *homeTally) result() (_ message.CheckResult, agreed bool) {
	found, honest := map[message.CheckResult]int{}, t.roster.HonestAmong()
	for _, result := range t.results {
		found[result]++
	}
	switch {
	case found[message.Refilled] >= honest:
		return message.Refilled, true
	case found[message.Blocked] >= honest:
		return message.Blocked, true
	case found[message.Stalled] >= honest:
		return message.Stalled, true
	case found[message.Alive]+found[message.Blocked] >= honest:
		return message.Alive, true
	case found[message.Vacant] >= honest:
		return message.Vacant, true
	}
	// Each of these says that no relay is known to work, and Unheard is the weakest of them.
	return message.Unheard, found[message.Vacant]+found[message.Unheard]+found[message.Stalled] >= honest
}
