package discover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// These are returned only if a threshold of members agree, since the caller may then discard a puzzle, a voucher or an identity.
var (
	ErrRefused = errors.New("the council refused the request")
	// ErrWorthless is the ErrRefused that is about the voucher itself.
	ErrWorthless = fmt.Errorf("%w: the voucher is spent, expired, void or forged", ErrRefused)
	ErrUnknown   = errors.New("the council does not know this identity")
)

// maxCouncilHint is the longest that a client goes without asking the council again.
const maxCouncilHint = time.Minute

// A councilQuery is one request for every member of the council.
type councilQuery struct {
	atFirst int // how many replies the first round waits for, if that is more than are needed
	timing  timing
	// request is called again after a refusal, since that may have corrected the clock.
	request func() message.Request
	// If tickets suffice, short is called in its place, and what it returns goes under them.
	tickets ticket.Set
	short   func() message.Request
	// spared, if not nil, names the members that need not be asked.
	spared func(record.Member) bool
	// take counts a member's reply, and reports whether that member need not be asked again.
	take func(record.Member, message.Reply) bool
	// missing returns how many more answers are needed after so many rounds, which is
	// zero once the query is settled. Timed is true once the answers have set the clock.
	missing func(rounds int, timed bool) int
	// fixedEpoch says that the request cannot be remade for another epoch, so WrongEpoch counts as a refusal.
	fixedEpoch bool
	// heldUntil, if not zero, is when members that hold the request answer it at last.
	heldUntil time.Time
}

// remake returns the request in the form that is in use.
func (q *councilQuery) remake() message.Request {
	if q.tickets != nil {
		return q.short()
	}
	return q.request()
}

// reachable returns those of some members that can be asked in that form.
func (q *councilQuery) reachable(members []record.Member) []record.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m record.Member) bool { return q.tickets != nil && q.tickets.From(m.Key) == nil })
}

// sureToAnswer returns how many answers a round may wait for. If some members cannot be asked, the silent ones may all be among the others.
func (q *councilQuery) sureToAnswer(roster *record.Roster, pending []record.Member) int {
	asked := len(q.reachable(pending))
	if asked == len(pending) {
		return asked
	}
	return asked - (roster.HonestAmong() - 1)
}

// needsTheRest reports whether a round should give up the tickets, so as to reach the members that gave none.
// That is only once those could settle the query, or overload would feed itself. A move has then been decided, so it costs the ledger nothing.
func (q *councilQuery) needsTheRest(roster *record.Roster, pending []record.Member, round int) bool {
	rest := len(pending) - len(q.reachable(pending))
	if rest == 0 || round == 0 {
		return false
	}
	missing := q.missing(round, false)
	return rest == len(pending) || q.sureToAnswer(roster, pending) < missing && missing <= rest
}

// syncClock sets the clock from members' times if an honest one must be among those that agree, and reports whether it did.
func (c *Client) syncClock(roster *record.Roster, times []timebound.Sample) bool {
	agreed := c.clock.Sync(times, roster.HonestAmong(), roster.Params.Slack())
	if agreed {
		c.gateways.notePassed(c.clock.Span().Earliest)
	}
	return agreed
}

// askCouncil sends a query to every member, and again to those still needed, until it is
// settled. Every reply also carries the member's time and its roster's version.
func (c *Client) askCouncil(ctx context.Context, roster *record.Roster, q councilQuery) error {
	if !q.tickets.Suffices(roster) {
		q.tickets = nil
	}
	var (
		honest, threshold = roster.HonestAmong(), int(roster.Threshold)

		pending = slices.Clone(roster.Members)
		replies = make(map[uint16]message.Reply) // the latest from each member
		times   = make(map[uint16]timebound.Sample)
		request message.Request
		timed   bool
	)
	if q.spared != nil {
		pending = slices.DeleteFunc(pending, q.spared)
	}
	for number := 0; number < maxRounds && len(pending) > 0; number++ {
		if q.needsTheRest(roster, pending, number) {
			q.tickets, request = nil, nil
		}
		if request == nil || !q.heldUntil.IsZero() {
			request, q.timing.held = q.remake(), max(0, time.Until(q.heldUntil))
		}
		asked := q.reachable(pending)
		r := &round{number: number, request: request, tickets: q.tickets, want: min(max(1, q.missing(number, false)), len(asked)), timing: q.timing, servers: peers(asked)}
		if number == 0 {
			r.want = max(r.want, min(q.atFirst, len(asked)))
		}
		if sure := q.sureToAnswer(roster, pending); sure < r.want {
			r.want, r.linger = max(1, sure), ticketLinger
		}
		r.mayBeSilent = number > 0 // They were before.
		err := c.sendRound(ctx, r, func(i int, reply message.Reply, time timebound.Sample) {
			m := asked[i]
			if q.fixedEpoch && reply.Status == message.WrongEpoch {
				reply.Status = message.Refused
			}
			replies[m.ID] = reply
			if q.timing.held == 0 || reply.Status != message.OK { // One that was held would only make the clock vague.
				times[m.ID] = time
			}
			if q.take(m, reply) {
				pending = slices.DeleteFunc(pending, func(p record.Member) bool { return p.ID == m.ID })
			}
		})
		if err != nil {
			c.updateRosters(ctx) // the members may have changed
			return err
		}

		statuses := make(map[message.Status]int)
		var hints, homeless []time.Duration
		var versions []uint32
		worthless := 0
		for _, reply := range replies {
			statuses[reply.Status]++
			versions = append(versions, reply.Roster)
			if reply.Status == message.Retry {
				hints = append(hints, reply.RetryAfter)
			}
			if reply.IsWorthless() {
				worthless++
			}
			if reply.IsNoHome() {
				homeless = append(homeless, reply.RetryAfter)
			}
		}
		if c.noteRosterVersions(versions, honest); c.rosterIsStale() {
			c.updateRosters(ctx) // before the caller chooses a voucher: a new era makes them all void
		}
		// A request may be refused only because the clock was wrong, so it is retried once that is set.
		refusalIsFinal := timed || number == maxRounds-1
		timed = c.syncClock(roster, slices.Collect(maps.Values(times)))
		switch refusals := statuses[message.Refused] + statuses[message.Unknown]; {
		case q.missing(number+1, timed) == 0:
			return nil
		case q.tickets != nil && refusals >= honest: // That is no verdict on the voucher, which may only be unarmed.
			q.tickets, request = nil, nil
			clear(replies)
		case refusalIsFinal && statuses[message.Unknown] >= threshold:
			return ErrUnknown
		case refusalIsFinal && refusals >= threshold && worthless >= honest:
			return ErrWorthless
		case refusalIsFinal && refusals >= threshold:
			return ErrRefused
		case len(homeless) >= honest:
			return &RetryError{min(lookup.Hint(homeless, honest), maxCouncilHint), NoHome}
		case len(hints) >= honest:
			return &RetryError{min(lookup.Hint(hints, honest), maxCouncilHint), NoCouncil}
		case refusals+statuses[message.WrongEpoch] > 0:
			request = nil
		}
	}
	c.updateRosters(ctx)
	c.gateways.rotate()
	return &RetryError{lookup.DefaultHint, NoCouncil}
}

// noteRosterVersions records the highest version that at least one honest member has.
// Replies are authenticated, so a gateway cannot hide a roster that removes it.
func (c *Client) noteRosterVersions(versions []uint32, honest int) {
	if len(versions) >= honest {
		slices.Sort(versions)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.newestRoster = max(c.newestRoster, versions[len(versions)-honest])
		if len(c.network.Roster().Members) == 1 { // A restore may have lowered its version.
			c.newestRoster = versions[len(versions)-honest]
		}
	}
}

// askTime asks the council the time, and reports whether that set the clock.
func (c *Client) askTime(ctx context.Context) bool { return c.askTimeWithin(ctx, time.Second) }

// askTimeWithin is askTime, for which each gateway waits so long for the members.
func (c *Client) askTimeWithin(ctx context.Context, most time.Duration) bool {
	roster := c.network.Roster()
	err := c.askCouncil(ctx, roster, councilQuery{
		timing:  timing{usual: 200 * time.Millisecond, most: most},
		request: func() message.Request { return &message.Ping{} },
		take:    func(record.Member, message.Reply) bool { return true },
		missing: func(_ int, timed bool) int {
			if timed {
				return 0
			}
			return int(roster.Threshold) // so that hostile members cannot crowd out honest ones by replying first
		},
	})
	return err == nil
}

// Challenge returns the header whose beacon a new puzzle should be bound to.
func (c *Client) Challenge(ctx context.Context) (*keyspace.Epoch, error) {
	if !c.clock.IsSet() || c.network.TooOld() { // The replies also name the newest roster, which may admit this program again.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		await := func() {}
		if !c.gateways.report.Load().time.IsZero() {
			await = c.guessHeader(ctx, c.reportedEpoch(), timing{})
		}
		c.askTime(ctx) // If this fails, a wrong clock wastes one puzzle, whose refusal then sets it.
		await()
	}
	c.rejoin(ctx)
	c.updateRosters(ctx) // A puzzle is valid only in the era of its roster.
	return c.Header(ctx, c.Epoch())
}

// Vouch has the council check a solution, and adds its signatures to v. It keeps
// those that it gets even if there are too few, so that a retry needs only the rest.
func (c *Client) Vouch(ctx context.Context, v *record.Voucher, solution []byte) error {
	roster, statement := c.network.Roster(), v.Statement(c.network.ID())
	request := &message.Vouch{Voucher: record.Voucher{Key: v.Key, Epoch: v.Epoch, Effort: v.Effort, Era: v.Era, EraName: v.EraName}, Solution: solution}
	v.Signatures = slices.DeleteFunc(slices.Clone(v.Signatures), func(vote record.Vote) bool {
		_, current := roster.Member(vote.Member)
		return !current
	})
	return c.askCouncil(ctx, roster, councilQuery{
		timing:     timing{usual: 2 * time.Second, most: message.MaxDeadline},
		fixedEpoch: true,
		request:    func() message.Request { return request },
		take: func(m record.Member, reply message.Reply) bool {
			vote := record.Vote{Member: m.ID}
			if reply.Decode(&vote.Signature) != nil || !m.Key.Verify(statement, vote.Signature) {
				return false
			}
			if !slices.ContainsFunc(v.Signatures, func(o record.Vote) bool { return o.Member == m.ID }) {
				v.Signatures = append(v.Signatures, vote)
			}
			return true
		},
		missing: func(rounds int, _ bool) int {
			if rounds == 0 { // Wait for a whole threshold, since the first to answer may have signed already.
				return int(roster.Threshold)
			}
			return max(0, int(roster.Threshold)-len(v.Signatures))
		},
	})
}
