package discover

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
)

// These take the word of a threshold of the council, since the caller will give something up.
var (
	ErrRefused = errors.New("the council refused the request")
	ErrUnknown = errors.New("the council does not know this identity")
)

// A poll is one question put to every member of the council.
type poll struct {
	timing  timing
	want    int                    // answers worth waiting for
	request func() message.Request // called for each round, since the last may have set the clock
	take    func(record.Member, message.Reply) error
	// home, if set, is where take puts homes. It may find later that some were false.
	home *homeTally
	// done is told whether the answers so far have settled the time.
	done func(timed bool) bool
	// dated says that the request's epoch is fixed, so that WrongEpoch is a refusal.
	dated bool
}

// How long the council takes over a claim or a complaint.
const (
	councilUsual = 700 * time.Millisecond
	councilMost  = 6 * time.Second
)

// firstLinger is how long a gateway waits for answers to spare, in case some are false.
const firstLinger = 10 * time.Millisecond

// pollRounds lets a second gateway, and a clock that the first round set, have their turn.
const pollRounds = 2

// maxCouncilHint is the longest that a client goes without asking the council again.
const maxCouncilHint = time.Minute

// poll asks every member, and once more those whose answers were of no use, until p is done.
func (r *Runner) poll(ctx context.Context, roster *record.Roster, p poll) error {
	waiting := slices.Clone(roster.Members)
	replies := make(map[uint16]message.Reply)
	witnesses := make(map[uint16]timebound.Witness)
	hints := make(map[uint16]time.Duration)

	for i := 0; i < pollRounds && len(waiting) > 0 && len(hints) < roster.HonestAmong(); i++ {
		linger := firstLinger
		if i > 0 {
			r.gateways.swap()
			linger = lastLinger
		}
		asked := slices.Clone(waiting)
		believed, began := r.clock.Now(), host.Steady()
		taken := len(roster.Members) - len(asked) // in earlier rounds
		if p.home != nil {
			taken -= p.home.astray()
		}
		want := min(max(1, p.want-taken), len(asked))
		b := &round{batch: message.Batch{Want: uint8(want), Linger: linger, Deadline: p.timing.most}}
		var enclosed *message.Enclosed
		enclosed, b.batch.Enclosure = message.Enclose(p.request())
		for _, m := range asked {
			b.add(r.network.ID(), m.Peer, enclosed)
		}
		clear(hints)
		heard := make(map[uint16]bool) // in this round, through any gateway
		err := r.send(ctx, b, p.timing, func(a answer) {
			m := asked[a.parcel]
			if a.genuine {
				heard[m.ID] = true
			}
			if a.reply.Status == message.Retry {
				hints[m.ID] = a.reply.RetryAfter
			}
			if p.dated && a.reply.Status == message.WrongEpoch {
				a.reply.Status = message.Refused
			}
			if a.genuine && slices.ContainsFunc(waiting, func(w record.Member) bool { return w.ID == m.ID }) {
				replies[m.ID] = a.reply
				witnesses[m.ID] = timebound.Witness{Said: timebound.Exactly(a.reply.Time), Sent: a.sent, Received: a.received}
				if p.take(m, a.reply) == nil {
					waiting = slices.DeleteFunc(waiting, func(w record.Member) bool { return w.ID == m.ID })
				}
			}
		}, func() bool { return len(heard) >= want || p.done(false) })
		r.note(replies, roster.HonestAmong())
		if r.Behind() {
			r.Refresh(ctx) // before the caller chooses a voucher: a new era makes them all void
		}
		slack := roster.Params.Slack()
		timed := r.clock.Hear(slices.Collect(maps.Values(witnesses)), roster.HonestAmong(), slack)
		if p.done(timed) {
			return nil
		}
		if !b.carried || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		// A refusal of a request that was dated by a wrong clock is not the last word.
		correction := r.clock.Now().Sub(believed.Add(host.Steady().Sub(began)))
		clockWasRight := timed && correction.Abs() < slack
		if clockWasRight || i == pollRounds-1 {
			if err := rejection(replies, int(roster.Threshold)); err != nil {
				return err
			}
		}
	}
	r.Refresh(ctx)
	hint := lookup.Hint(slices.Collect(maps.Values(hints)), roster.HonestAmong())
	return &RetryError{After: min(hint, maxCouncilHint), Cause: NoCouncil}
}

func rejection(replies map[uint16]message.Reply, threshold int) error {
	count := make(map[message.Status]int)
	for _, reply := range replies {
		count[reply.Status]++
	}
	switch {
	case count[message.Unknown] >= threshold:
		return ErrUnknown
	case count[message.Refused]+count[message.Unknown] >= threshold:
		return ErrRefused
	}
	return nil
}

// note takes the newest roster that enough members have to include an honest one. A
// gateway cannot alter their word, and so cannot hide that it has been removed.
func (r *Runner) note(replies map[uint16]message.Reply, honest int) {
	if len(replies) < honest {
		return
	}
	var versions []uint32
	for _, reply := range replies {
		versions = append(versions, reply.Roster)
	}
	slices.Sort(versions)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newest = max(r.newest, versions[len(versions)-honest])
}

// AskTime asks the council the time, and reports whether the clock was told.
func (r *Runner) AskTime(ctx context.Context) bool {
	roster := r.network.Roster()
	err := r.poll(ctx, roster, poll{
		timing:  timing{usual: 200 * time.Millisecond, most: time.Second},
		want:    int(roster.Threshold), // so that liars who answer first cannot keep the honest from agreeing
		request: func() message.Request { return &message.Ping{} },
		take:    func(record.Member, message.Reply) error { return nil },
		done:    func(timed bool) bool { return timed },
	})
	return err == nil
}

// Vouch has the council check a solution, and adds its signatures to v. Those
// that it gets are kept even if there are too few.
func (r *Runner) Vouch(ctx context.Context, v *record.Voucher, solution []byte) error {
	roster, statement := r.network.Roster(), v.Statement(r.network.ID())
	request := &message.Vouch{Voucher: record.Voucher{Key: v.Key, Epoch: v.Epoch, Effort: v.Effort, Era: v.Era}, Solution: solution}
	v.Signatures = slices.DeleteFunc(slices.Clone(v.Signatures), func(vote record.Vote) bool {
		_, sitting := roster.Member(vote.Member)
		return !sitting
	})
	return r.poll(ctx, roster, poll{
		timing:  timing{usual: 2 * time.Second, most: 8 * time.Second},
		want:    int(roster.Threshold),
		dated:   true,
		request: func() message.Request { return request },
		take: func(m record.Member, reply message.Reply) error {
			vote := record.Vote{Member: m.ID}
			if err := reply.Decode(&vote.Signature); err != nil {
				return err
			}
			if !m.Key.Verify(statement, vote.Signature) {
				return record.ErrForged
			}
			if !slices.ContainsFunc(v.Signatures, func(o record.Vote) bool { return o.Member == m.ID }) {
				v.Signatures = append(v.Signatures, vote)
			}
			return nil
		},
		done: func(bool) bool { return len(v.Signatures) >= int(roster.Threshold) },
	})
}

// Redeem turns a voucher into an identity, and returns any registrations that
// came with it, unverified. From is the identity that a re-hop leaves, or nil.
// Avoid numbers the carriers that the home had better not have, the worst first.
// Redeeming again gives the same home.
func (r *Runner) Redeem(ctx context.Context, spare wallet.Spare, from *wallet.Identity, avoid ...uint8) (*wallet.Identity, [][]byte, error) {
	var leaving *record.Signer
	if from != nil {
		leaving = new(from.Seed.Signer())
	}
	return r.claim(ctx, spare.Seed, &spare.Voucher, leaving, avoid)
}

// CheckIn tells the council that an identity is still in use, and returns it afresh.
func (r *Runner) CheckIn(ctx context.Context, id *wallet.Identity) (*wallet.Identity, error) {
	fresh, _, err := r.claim(ctx, id.Seed, nil, nil, nil)
	return fresh, err
}

func (r *Runner) claim(ctx context.Context, seed record.Seed, voucher *record.Voucher, from *record.Signer, avoid []uint8) (*wallet.Identity, [][]byte, error) {
	roster := r.network.Roster()
	tally := r.newHomeTally(seed)
	err := r.poll(ctx, roster, poll{
		timing: timing{usual: councilUsual, most: councilMost, urgent: voucher != nil},
		want:   int(roster.Threshold),
		home:   tally,
		request: func() message.Request {
			claim := &message.Claim{Epoch: r.Epoch(), ReplyKey: tally.box.Key(), Voucher: voucher, Avoid: avoid}
			claim.Sign(r.network.ID(), tally.signer, from)
			return claim
		},
		take: func(m record.Member, reply message.Reply) error {
			var got message.Decision
			if err := reply.Decode(&got); err != nil {
				return err
			}
			return tally.add(m, &got)
		},
		done: func(bool) bool { return tally.certified != nil },
	})
	return tally.certified, tally.records, err
}
