package relays

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
)

// Only a relay's portal can give its escrow again, and an escrow is for when that has died. So each member saves its own.

// restPerEscrow follows each save, for each in it, so that a large network's members write no more than a small one's.
const restPerEscrow = 10 * time.Millisecond

// An escrow is what a relay's portal has left for it, and the council's key to which that is sealed.
type escrow struct {
	control.Escrow
	key bls.Key
}

func (e *escrow) Code(c *wire.Codec) {
	e.Escrow.Code(c)
	e.key.Code(c)
}

type savedEscrows []escrow

func (all *savedEscrows) Code(c *wire.Codec) {
	c.Version()
	wire.List(c, (*[]escrow)(all), 1<<20)
}

// Escrow returns what a relay's portal has left for it, if anything, the key that opens that, and whether clients have asked about it lately.
func (k *Known) Escrow(relay record.Key) (_ *control.Escrow, key bls.Key, asked bool) {
	info := k.relays.get(relay)
	asked = time.Since(info.askedAt) <= timing.WatchLife
	if info.escrow == nil {
		return nil, key, asked
	}
	return &info.escrow.Escrow, info.escrow.key, asked
}

// KeepEscrow keeps what a portal leaves for one of its own relays, sealed to one of the council's keys.
func (k *Known) KeepEscrow(portal record.Key, e *control.Escrow, key bls.Key) {
	k.View(func(s *state.State) {
		if s.Seating().PortalOf(e.Relay) != portal {
			return
		}
		k.relays.update(e.Relay, func(r *relayInfo) {
			if r.escrow == nil || r.escrow.Secret != e.Secret {
				host.Wake(k.unsaved)
			}
			r.escrow, r.escrowUntil = &escrow{*e, key}, k.orphaned()
		})
	})
}

// orphaned returns when a portal that is heard no more will have lost its relays.
func (k *Known) orphaned() time.Time {
	set := state.Settings(k.Network.Params())
	return time.Now().Add(time.Duration(set.Orphan+1) * set.Epoch)
}

func (k *Known) escrowsFile() string { return filepath.Join(k.Dir, "data", "escrows") }

// KeepEscrows loads the last run's, and saves them as they change, until ctx ends. Without the file a home only waits longer.
func (k *Known) KeepEscrows(ctx context.Context) {
	var saved savedEscrows
	if data, err := os.ReadFile(k.escrowsFile()); err == nil && wire.Unmarshal(data, &saved) == nil {
		for _, e := range saved {
			k.relays.update(e.Relay, func(r *relayInfo) { r.escrow, r.escrowUntil = cmp.Or(r.escrow, &e), k.orphaned() })
		}
	}
	host.KeepSaved(ctx, k.unsaved, k.saveEscrows)
}

// saveEscrows leaves out those of relays that the state has forgotten. It returns how long to rest.
func (k *Known) saveEscrows() time.Duration {
	all := savedEscrows(k.relays.escrows())
	k.View(func(s *state.State) {
		all = slices.DeleteFunc(all, func(e escrow) bool { return s.Seating().PortalOf(e.Relay) == record.Key{} })
	})
	if host.WriteFile(k.escrowsFile(), wire.Marshal(&all), 0o600) != nil { // A disk that fails shows in the ledger's health.
		host.Wake(k.unsaved)
		return max(time.Duration(len(all))*restPerEscrow, timing.Settle)
	}
	return time.Duration(len(all)) * restPerEscrow
}
