// Package discover makes a client's requests: of gateways, and through them of
// replicas and the council. It checks every answer, and keeps nothing on disk.
//
// It trusts the network's first roster. Gateways are trusted only to be slow
// or useless at worst, and so is any minority of a row or of the council.
package discover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// A Cause is why an errand must be tried again.
type Cause string

const (
	Offline   Cause = "no gateway can be reached"
	Busy      Cause = "the network is busy"
	NoQuorum  Cause = "too few of the servers that hold your relay's address answered"
	NoRelay   Cause = "no relay is registered for you at the moment"
	NoTime    Cause = "none of the servers that can be trusted with the time answered"
	NoCouncil Cause = "the servers that hand out relays are busy or down"
)

// A RetryError says that an errand may work later.
type RetryError struct {
	After time.Duration
	Cause Cause
}

func (e *RetryError) Error() string {
	return fmt.Sprintf("%s: retry after %v", e.Cause, e.After.Round(time.Millisecond))
}

// A Runner runs errands in one network. It is safe for concurrent use.
type Runner struct {
	gateways *Gateways
	network  *record.Network
	clock    *host.Clock

	mu     sync.Mutex
	places map[uint32]place // at most wallet.MaxPlaces
	found  []*record.Entry  // by the last lookup
	newest uint32           // the newest roster that an honest member is known to have
}

type place struct {
	epoch *keyspace.Epoch
	row   *keyspace.Row // nil until it is needed
}

// New returns a Runner that starts from saved places, as far as they verify.
// It tells the clock whatever the council says of the time.
func New(g *Gateways, n *record.Network, clock *host.Clock, saved []wallet.Place) *Runner {
	r := &Runner{gateways: g, network: n, clock: clock, places: make(map[uint32]place)}
	for _, p := range saved {
		if clock.Span().Past(n.Params().End(p.Header.Epoch)) {
			continue
		}
		if epoch, err := p.Header.Verify(n); err == nil {
			var row *keyspace.Row
			if p.Row != nil {
				row, _ = epoch.Row(*p.Row)
			}
			r.keep(place{epoch, row})
		}
	}
	return r
}

// Network returns the network, which the Runner extends as it hears of new rosters.
func (r *Runner) Network() *record.Network { return r.network }

// Epoch returns the present epoch by the client's clock.
func (r *Runner) Epoch() uint32 { return r.network.Params().EpochAt(r.clock.Now()) }

// Places returns what is worth saving for the next run.
func (r *Runner) Places() (saved []wallet.Place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(r.places)) {
		p := r.places[number]
		saved = append(saved, wallet.Place{Header: p.epoch.Header()})
		if p.row != nil {
			saved[len(saved)-1].Row = new(p.row.Proof())
		}
	}
	return saved
}

func (r *Runner) keep(p place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := p.epoch.Number()
	if _, ok := r.places[number]; ok && p.row == nil {
		return
	}
	delete(r.places, number)
	if len(r.places) == wallet.MaxPlaces {
		delete(r.places, slices.Min(slices.Collect(maps.Keys(r.places))))
	}
	r.places[number] = p
}

func (r *Runner) place(number uint32) place {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.places[number]
}

var errLacking = errors.New("the gateway lacks what was asked for")

// bulletin fetches new rosters and some headers, from a gateway that has enough of them.
func (r *Runner) bulletin(ctx context.Context, epoch uint32, epochs uint8, enough func() bool) error {
	before := r.network.Roster()
	defer func() {
		if after := r.network.Roster(); after != before {
			r.gateways.Use(after.Gateways, nil)
		}
	}()
	ask := &message.AskBulletin{Roster: before.Version + 1, Epoch: epoch, Epochs: epochs}
	return r.gateways.post(ctx, ask, timing{}, func(x exchange) error {
		var b message.Bulletin
		if err := x.reply.Decode(&b); err != nil {
			return err
		}
		if err := r.network.Extend(b.Rosters...); err != nil {
			return err
		}
		for _, h := range b.Headers[:min(len(b.Headers), int(epochs))] {
			if verified, err := h.Verify(r.network); err == nil && h.Epoch-epoch < uint32(epochs) {
				r.keep(place{epoch: verified})
			}
		}
		if !enough() {
			return errLacking
		}
		return nil
	})
}

// Header returns an epoch's header.
func (r *Runner) Header(ctx context.Context, number uint32) (*keyspace.Epoch, error) {
	var epoch *keyspace.Epoch
	have := func() bool {
		epoch = r.place(number).epoch
		return epoch != nil
	}
	if have() {
		return epoch, nil
	}
	if err := r.bulletin(ctx, number, 1, have); err != nil {
		r.Refresh(ctx)
		return nil, err
	}
	return epoch, nil
}

// Prepare gets ready for a complaint. It calls connected as soon as one could be sent,
// or no gateway can be reached, and then fetches the header that its answer will need.
func (r *Runner) Prepare(ctx context.Context, connected func()) {
	err := r.gateways.Connect(ctx)
	connected()
	if err == nil && r.clock.IsSet() {
		r.Header(ctx, r.Epoch())
	}
}

// Challenge returns the header whose beacon a new puzzle should be bound to.
func (r *Runner) Challenge(ctx context.Context) (*keyspace.Epoch, error) {
	r.Refresh(ctx) // a puzzle is for one era
	epoch := r.Epoch()
	if !r.clock.IsSet() {
		if err := r.bulletin(ctx, epoch, 1, func() bool { return true }); err != nil {
			return nil, err
		}
		// A wrong guess wastes one puzzle, and the refusal says the time. So a newcomer
		// troubles the council only if its phone and a gateway disagree.
		said, _ := r.gateways.rumours()
		guess := epoch
		epoch = r.network.Params().EpochAt(said)
		if epoch != guess && r.AskTime(ctx) {
			epoch = r.Epoch()
		}
	}
	return r.Header(ctx, epoch)
}

// Row returns the row that covers a home's region in an epoch.
func (r *Runner) Row(ctx context.Context, number uint32, secret record.Seed) (*keyspace.Row, error) {
	epoch, err := r.Header(ctx, number)
	if err != nil {
		return nil, err
	}
	region := epoch.Pass(secret).Region()
	row := r.place(number).row
	if row != nil && row.Covers(region) {
		return row, nil
	}
	err = r.gateways.post(ctx, &message.AskRow{Epoch: number, Index: epoch.RowOf(region)}, timing{}, func(x exchange) error {
		var proof keyspace.Proof
		err := x.reply.Decode(&proof)
		if err == nil {
			row, err = epoch.Row(proof)
		}
		if err == nil && !row.Covers(region) {
			return errLacking
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	r.keep(place{epoch, row})
	return row, nil
}

// A round is a batch of parcels, and what opens their replies.
type round struct {
	batch    message.Batch
	receipts []*message.Receipt
	size     int  // of the posts and their answers
	carried  bool // some gateway took the batch
}

// add seals a request. A server with an unusable key is sent nothing, and so never answers.
func (b *round) add(network record.Hash, to record.Peer, request message.Request) {
	parcel, receipt, _ := message.Seal(network, to.Box, request)
	b.batch.Parcels = append(b.batch.Parcels, message.Addressed{To: to.Key, Parcel: parcel})
	b.receipts = append(b.receipts, receipt)
}

// An answer is what came back for one parcel of a round.
type answer struct {
	parcel         int
	reply          message.Reply
	genuine        bool      // if not, reply is only the gateway's word that the server is busy
	sent, received time.Time // by host.Steady
}

// maxHearsay is the longest wait that a gateway can ask for in other servers' names.
const maxHearsay = 4 * time.Second

// send posts a round, and hands over each answer. It tries one gateway after another
// until a genuine answer has come, and enough says so.
func (r *Runner) send(ctx context.Context, b *round, t timing, take func(answer), enough func() bool) error {
	return r.gateways.post(ctx, &b.batch, t, func(x exchange) error {
		b.size += x.size
		var d message.Delivered
		if err := x.reply.Decode(&d); err != nil {
			return err
		}
		b.carried = true
		result := errLacking
		for i, outcome := range d.Outcomes[:min(len(d.Outcomes), len(b.receipts))] {
			if outcome.Fate == message.Busy {
				take(answer{parcel: i, reply: message.Later(min(outcome.RetryAfter, maxHearsay), "")})
			} else if outcome.Fate == message.Answered && b.receipts[i] != nil {
				if reply, err := b.receipts[i].Open(d.Reply(i)); err == nil {
					take(answer{i, reply, true, x.sent, x.received})
					result = nil
				}
			}
		}
		if !enough() {
			return errLacking
		}
		return result
	})
}
