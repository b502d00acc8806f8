// Package clients answers a member's clients: it signs vouchers and passes, gives tickets and homes, and says how a home stands.
//
// It trusts no client and no gateway. It gives a home only once the ledger has committed it, and witnesses have saved that.
package clients

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/bundler"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/relays"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/server/puzzlecheck"
)

// Portals is what a Desk needs of the member's side of the portals.
type Portals interface {
	// Watch asks a relay's portal for facts about it, and returns the newest so far, if any.
	Watch(portal, relay record.Key, need time.Time) *fact.Signed
	// STUNIsDown reports whether nobody can dial a relay behind NAT.
	STUNIsDown() bool
}

// A Desk answers clients for one member. It is safe for concurrent use.
type Desk struct {
	*member.Core
	relays  *relays.Known
	portals Portals

	issuer   *ticket.Issuer
	held     *lobby[question]
	door     door
	moved    *lobby[move]
	welcomes [1 << 12]atomic.Pointer[welcome] // by home

	vouchers     *puzzlecheck.Queue
	homeKeys     blssign.Cache             // this member's parts of homes' keys
	inProgress   quota.Counter[record.Key] // each identity's check-ins
	unsaved      unsavedHomes
	loadedAt     atomic.Pointer[time.Time]     // when a whole state last was
	declined     member.Recent[record.Key]     // vouchers whose request the ledger turned down
	cutOffLately member.Recent[record.Key]     // identities that were counted as cut off
	wantedLately member.Recent[seating.HomeID] // homes that went into wanted
	wanted       member.Outbox[seating.HomeID]
	urgent       chan struct{}
	waits        waits
	doubts       doubts
	counts       counters
}

// New returns a desk, and publishes its metrics.
func New(core *member.Core, relays *relays.Known, portals Portals) *Desk {
	workers := max(1, runtime.GOMAXPROCS(0)/2) // so that puzzles cannot hold up consensus
	d := &Desk{
		Core: core, relays: relays, portals: portals, vouchers: puzzlecheck.NewQueue(workers, 64*workers),
		wanted: make(member.Outbox[seating.HomeID], member.OutboxSize), urgent: make(chan struct{}, 1),
	}
	d.issuer, d.held, d.moved = ticket.NewIssuer(core.Network.ID(), core.Seed), newLobby[question](maxHeld), newLobby[move](maxMoved)
	d.door.places.Limit, relays.Told = bundler.Capacity, d.held.tell
	d.unsaved.heights = map[half]int64{}
	d.loadedAt.Store(new(time.Now()))
	d.publishMetrics()
	return d
}

// Run answers the requests that wait, until ctx ends.
func (d *Desk) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { d.keepQuestions(ctx) })
	wg.Go(func() { d.reviewQuestions(ctx) })
	d.keepMovers(ctx)
}

// Report adds the homes that clients have found to need a relay. One goroutine calls it.
func (d *Desk) Report(s *state.State, report *state.MemberReport) {
	seats := s.Seating()
	report.Wanted = slices.DeleteFunc(d.wanted.Take(state.MaxWanted), func(home seating.HomeID) bool {
		return !seats.NeedsRefill(home) && seats.ToDoubt(home) == 0
	})
	d.doubts.keepTo(seats)
}

// Urgent signals that a client is waiting for the member's next report.
func (d *Desk) Urgent() <-chan struct{} { return d.urgent }

type counters struct {
	vouchers, tickets, shortMoves, redemptions, stays *metrics.Count
	prospects                                         [message.Prospects]*metrics.Count
	moves                                             [message.Reasons]*metrics.Count
	cutOff                                            [len(reach.WayNames)]*metrics.Count
	voucherLatency, homeLatency                       *metrics.Histogram
}

func (d *Desk) publishMetrics() {
	r := d.Metrics
	d.waits.publish(r)
	d.counts = counters{
		vouchers:    r.Counter("council_vouchers_total", "Vouchers signed."),
		tickets:     r.Counter("council_tickets_total", "Tickets given."),
		shortMoves:  r.Counter("council_short_moves_total", "Moves that were paid for with an armed voucher."),
		redemptions: r.Counter("council_redemptions_total", "Vouchers redeemed."),
	}
	d.counts.voucherLatency = r.Histogram("council_request_seconds", "Time to answer a client.", "kind", "voucher")
	d.counts.homeLatency = r.Histogram("council_request_seconds", "Time to answer a client.", "kind", "home")
	for p := range message.Prospects {
		d.counts.prospects[p] = r.Counter("council_questions_total", "Questions answered, by the home's prospect.", "prospect", p.String())
	}
	for why := range message.Reasons {
		d.counts.moves[why] = r.Counter("council_moves_total", "Moves paid for, by the client's reason.", "reason", why.String())
	}
	for way, name := range reach.WayNames {
		d.counts.cutOff[way] = r.Counter("council_cut_off_total", "People who could not reach a relay that its portal could, each at most once in ten minutes.", "carrier", name)
	}
	d.counts.stays = r.Counter("council_stays_total", "Moves refused unspent, since a successor existed or was due.")
}
