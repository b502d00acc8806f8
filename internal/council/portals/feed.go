// Package portals is a member's side of the portals: it gives them their relays' changes and grants, and takes their reports.
//
// It trusts each portal on its own relays, and on nothing else.
package portals

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/relays"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// unpolledAfter is the time without a poll after which a member counts as out of reach.
const unpolledAfter = 30 * time.Second

// A Feed deals with the portals for one member. It is safe for concurrent use.
type Feed struct {
	*member.Core
	relays *relays.Known
	saved  func(upTo int64)

	portals    sync.Map                     // a *portalInfo for each that has been in the roster
	polled     atomic.Pointer[time.Time]    // when any last did
	inProgress quota.Counter[record.Key]    // each one's polls
	tagged     member.Recent[bls.Signature] // blinded addresses that they have paid for
	escrowKeys blssign.Cache                // this member's parts of those
	revoked    *recovery.Revocations
	compared   sync.Map // by operator, the EraID in which its revocations were last compared with the other members'
	stun       stunWatch
	enrollers  enrollersMark
	census     census
}

// New returns a feed. After each poll, it tells saved up to which height the witnesses have.
func New(core *member.Core, relays *relays.Known, saved func(upTo int64)) *Feed {
	f := &Feed{Core: core, relays: relays, saved: saved, revoked: recovery.NewRevocations(core.Dir)}
	f.polled.Store(&core.Started)
	f.enrollers.renew()
	f.openSTUN()
	return f
}

// Check returns what the operator should know of the portals, if anything.
func (f *Feed) Check() error {
	if f.STUNIsDown() {
		return errNoSTUN
	}
	if time.Since(*f.polled.Load()) > unpolledAfter {
		return errors.New("no portal is polling this member: see that the portals are up, and can reach the address that the roster gives for its requests")
	}
	return nil
}

// Watch asks a relay's portal for facts about it, and returns the newest so far, if any. Need is as for [relays.Known.Ask].
// If that portal is silent, its siblings may be asked to search.
func (f *Feed) Watch(portal, relay record.Key, need time.Time) *fact.Signed {
	newest, due, urgent := f.relays.Ask(portal, relay, need)
	if due == nil {
		return newest
	}
	f.portal(portal).asked.Add(*due)
	if urgent {
		f.portal(portal).hurry()
	}
	f.View(func(s *state.State) {
		for _, searcher := range s.Searchers(relay) {
			f.portal(searcher).sought.Add(relay)
			f.portal(searcher).hurry()
		}
	})
	return newest
}

// portalInfo is what this member knows of a portal besides the state. It is kept only in memory.
type portalInfo struct {
	heard     atomic.Pointer[time.Time]    // when it last reported
	unsaving  atomic.Bool                  // as it said then
	strained  atomic.Bool                  // as it said then
	asked     member.Outbox[control.Asked] // relays that it will be asked to watch, in the answer to its Poll
	sought    member.Outbox[record.Key]    // and to search for
	urgent    atomic.Bool                  // one of those should not wait
	news      host.Notifier                // of that
	certified atomic.Pointer[time.Time]    // when an answer last had a checkpoint
	held      atomic.Pointer[heldAnswer]
	left      atomic.Int64 // the height at which a relay in service last left it for a sibling
	enroller  atomic.Pointer[control.Enroller]
	tagMu     sync.Mutex // so that copies of one request are charged once
	tagBudget *rate.Limiter

	privateBudget *rate.Limiter
}

func (f *Feed) portal(key record.Key) *portalInfo {
	p, ok := f.portals.Load(key)
	if !ok {
		p, _ = f.portals.LoadOrStore(key, &portalInfo{
			asked: make(member.Outbox[control.Asked], maxAsked), sought: make(member.Outbox[record.Key], maxSought),
			tagBudget:     rate.NewLimiter(rate.Every(tagEvery), tagBurst),
			privateBudget: rate.NewLimiter(privatePerSecond, privateBurst),
		})
	}
	return p.(*portalInfo)
}

func (p *portalInfo) hurry() {
	p.urgent.Store(true)
	p.news.Notify()
}

// silent reports whether the portal has stopped reporting to this member.
func (p *portalInfo) silent() bool {
	heard := p.heard.Load()
	return heard == nil || time.Since(*heard) >= ReportGap
}

// errOtherRecipient gets a retry hint and not a refusal, since it may be this member that is an era behind.
var errOtherRecipient = errors.New("the request is not signed for this member in its era")

// fromPortal checks that a request was signed lately by a listed portal, for this member.
// If it returns member.ErrClock, all else has been checked.
func (f *Feed) fromPortal(req *message.RawRequest, into message.Request) (record.Portal, error) {
	signed := new(control.Signed)
	if err := req.Decode(signed); err != nil {
		return record.Portal{}, err
	}
	portal, ok := f.Agreed().Roster().Portal(signed.From)
	if !ok { // The state may be too old to list it, and the member must hear it before it can catch up.
		portal, ok = f.Network.Roster().Portal(signed.From)
	}
	if !ok {
		return portal, state.ErrUnlisted
	}
	if signed.Verify(f.Network.Recipient(f.Signer.Key()), into) != nil {
		return portal, errOtherRecipient
	}
	if err := f.Timely(signed.Time); err != nil {
		return portal, err
	}
	return portal, nil
}
