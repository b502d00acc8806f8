package discover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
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
	Avoid    []uint8 // the carriers that a new home should preferably not use, the worst first
	// These are for a move: see message.Move.
	Relay   record.Key
	Reason  message.Reason
	Tickets ticket.Set // for the Identity and the Offer, if that is armed
	// Evidence is why a move is made. It is only for the record, and is not sent.
	Evidence string
}

// ErrStay says that a move was not made, since the home has another relay or is due one.
var ErrStay = errors.New("your home is getting a new relay")

// Shown are the registrations that came with an answer of the council's.
type Shown struct {
	Records [][]byte        // unverified
	Relays  []record.Relay  // those of them that are genuine and live, and open
	Sealed  []record.Key    // the relays of those that do not open with the right key
	Epoch   *keyspace.Epoch // against which they were verified; nil if there are none
	Judged  time.Time       // when they were verified, by time.Now
}

// An Answer is the council's answer to a HomeRequest.
type Answer struct {
	Identity *wallet.Identity // the one that the Offer bought; after a check-in, the caller's own
	Shown
}

// RequestHome sends a home request, and returns either an Identity or an error.
//
// An offer cannot be taken back. If it fails or ctx ends, the voucher may be spent all the
// same, and then gives its home whenever it is next offered, or its key checks in.
func (c *Client) RequestHome(ctx context.Context, req HomeRequest) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verify := c.verifier(ctx, req.Offer != nil)
	t := c.newHomeTally(req)
	usual := usualCouncilDelay
	if req.Offer != nil && req.Identity != nil {
		usual += time.Duration(c.moveDelay.Load())
	}
	err := c.askCouncil(ctx, t.roster, councilQuery{
		timing:  timing{usual: usual, most: message.MaxDeadline, urgent: req.Offer != nil},
		request: func() message.Request { return t.request(c.clock.Now()) },
		tickets: req.Tickets,
		short:   func() message.Request { return t.shortMove(c.clock.Now()) },
		take:    t.take,
		missing: t.missing,
	})
	if t.certified == nil {
		return Answer{}, cmp.Or(err, ErrStay)
	}
	t.certified.CheckedIn = c.Epoch()
	return Answer{t.certified, verify(t.certified, t.records)}, nil
}

// verifier returns a function that verifies a home's registrations. That takes the
// epoch's header, so if any are expected it begins to fetch that at once.
func (c *Client) verifier(ctx context.Context, expected bool) func(*wallet.Identity, [][]byte) Shown {
	awaitHeader := func() {}
	if expected {
		awaitHeader = c.guessHeader(ctx, c.Epoch(), timing{crowded: true})
	}
	return func(id *wallet.Identity, records [][]byte) Shown {
		s := Shown{Records: records}
		if len(records) == 0 {
			return s
		}
		awaitHeader()
		if s.Epoch, _ = c.Header(ctx, c.Epoch()); s.Epoch == nil {
			return s
		}
		if lacking := s.open(c, id); lacking != nil {
			id, _ = c.fetchKey(ctx, id, *lacking) // If that fails, it is as if no registration had come.
			s.open(c, id)
		}
		return s
	}
}

// open verifies and opens the Records. For its result, see unseal.
func (s *Shown) open(c *Client, id *wallet.Identity) (lacking *bls.Key) {
	s.Judged, s.Relays, s.Sealed = time.Now(), nil, nil
	for _, entry := range lookup.Merge(c.network, s.Epoch.Number(), s.Epoch.RegionSecret(id.Home.Secret).Region(), s.Records, c.clock.Span()) {
		switch opened, needs := c.unseal(id, []*record.Entry{entry}); {
		case opened != nil:
			s.Relays = append(s.Relays, opened...)
		case needs != nil:
			lacking = needs
		default:
			s.Sealed = append(s.Sealed, entry.Grant().Relay)
		}
	}
	return lacking
}

// A homeTally collects members' answers to one home request.
type homeTally struct {
	req     HomeRequest
	network record.Hash
	roster  *record.Roster
	seed    record.Seed // of the identity that the home request is for
	box     *record.Box // to which parts are sealed; nil while they come under tickets

	stay map[uint16]bool // the members that said so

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
		stay: map[uint16]bool{}, parts: map[version][]bls.Partial{},
	}
	if req.Offer != nil {
		t.seed = req.Offer.Seed
	} else {
		t.seed = req.Identity.Seed
	}
	return t
}

// request signs the home request. With an offer the voucher's key signs, and so does the identity that
// is being left. An invitation's voucher signs in the place of that identity, or beside it if there is one.
func (t *homeTally) request(now time.Time) *message.HomeRequest {
	t.box = new(t.seed.Box())
	m := message.HomeRequest{Epoch: t.roster.Params.EpochAt(now), ReplyKey: t.box.Key(), Avoid: t.req.Avoid}
	var from *record.Signer
	if offer := t.req.Offer; offer != nil {
		switch m.Voucher = &offer.Voucher; {
		case t.moves():
			from, m.Move = new(t.req.Identity.Seed.Signer()), &message.Move{Time: now, Relay: t.req.Relay, Reason: t.req.Reason}
			if offer.Given != nil {
				m.SetGift(t.network, offer.Given.Signer(), t.seed.Signer().Key())
			}
		case offer.Given != nil:
			from = new(offer.Given.Signer())
		}
	}
	m.Sign(t.network, t.seed.Signer(), from)
	return &m
}

func (t *homeTally) shortMove(now time.Time) message.Request {
	move := message.Move{Time: now, Relay: t.req.Relay, Reason: t.req.Reason}
	return message.NewShortMove(t.network, t.req.Identity.Seed.Signer(), t.req.Offer.Voucher.Key, move, t.req.Avoid)
}

func (t *homeTally) openPart(d *message.Decision) (bls.Signature, error) {
	switch {
	case t.box != nil:
		return d.OpenPart(t.network, *t.box)
	case len(d.Part) != len(bls.Signature{}):
		return bls.Signature{}, wire.ErrMalformed
	}
	return bls.Signature(d.Part), nil
}

func (t *homeTally) moves() bool { return t.req.Offer != nil && t.req.Identity != nil }

// take is councilQuery.take. A member that gave no home is asked again, since it
// may have answered just before the voucher was spent.
func (t *homeTally) take(m record.Member, reply message.Reply) bool {
	var decision message.Decision
	if reply.Decode(&decision) != nil {
		return false
	}
	if decision.Result == message.Stay && t.moves() {
		t.stay[m.ID] = true
	}
	return decision.Result == message.HasHome && t.takeHome(m, &decision)
}

func (t *homeTally) takeHome(m record.Member, got *message.Decision) bool {
	t.records = append(t.records, got.Records...)
	if t.certified != nil {
		return true
	}
	part, err := t.openPart(got)
	if err != nil || len(got.Sharing) == 0 {
		return false
	}
	delete(t.stay, m.ID)
	v := version{got.Home, string(wire.Marshal(&got.Sharing))}
	t.parts[v] = append(t.parts[v], bls.Partial{Member: m.ID, Value: part})
	if len(t.parts[v]) < int(t.roster.Threshold) {
		return true
	}
	// Verifying the combined key is cheaper than verifying each part, which is done only if that fails.
	statement := got.Home.Name().Statement(t.network)
	key, err := bls.Combine(t.parts[v], len(got.Sharing))
	if err == nil && got.Sharing.Key().Verify(statement, key) {
		t.certified = &wallet.Identity{Seed: t.seed, Home: got.Home, Key: key, Receipt: got.Receipt}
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
	if t.certified != nil || len(t.stay) >= t.roster.HonestAmong() && !worthSecondRound {
		return 0
	}
	// A threshold by this roster makes no key if the council has grown since, so this is never 0.
	return max(1, int(t.roster.Threshold)-parts)
}

// Claim has the council keep an invitation's voucher for a spare's seed. The error is ErrWorthless if that is too late.
func (c *Client) Claim(ctx context.Context, s wallet.Spare) error {
	roster, kept := c.network.Roster(), 0
	return c.askCouncil(ctx, roster, councilQuery{
		timing: timing{usual: usualCouncilDelay, most: message.MaxDeadline},
		request: func() message.Request {
			m := &message.HomeRequest{Epoch: c.Epoch(), ReplyKey: s.Seed.Box().Key(), Voucher: &s.Voucher, Claim: true}
			m.Sign(c.network.ID(), s.Seed.Signer(), new(s.Given.Signer()))
			return m
		},
		take: func(_ record.Member, reply message.Reply) bool {
			var d message.Decision
			ok := reply.Decode(&d) == nil && (d.Result == message.Claimed || d.Result == message.HasHome)
			if ok {
				kept++
			}
			return ok
		},
		missing: func(int, bool) int { return max(0, int(roster.Threshold)-kept) },
	})
}

// Readmit shows a council of one the receipt of an identity that it has lost. The error is ErrUnknown if that is of no use at present.
func (c *Client) Readmit(ctx context.Context, id *wallet.Identity) error {
	m, missing := &message.Readmission{Receipt: *id.Receipt}, 1
	m.Signature = id.Seed.Signer().Sign(m.Statement(c.network.ID()))
	return c.askCouncil(ctx, c.network.Roster(), councilQuery{
		timing:  timing{usual: usualCouncilDelay, most: message.MaxDeadline},
		request: func() message.Request { return m },
		take: func(_ record.Member, reply message.Reply) bool {
			if reply.Status == message.OK {
				missing = 0
			}
			return missing == 0
		},
		missing: func(int, bool) int { return missing },
	})
}
