package portal_test

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
)

// newPrivateRelay returns one that is not started, and has the first portal allow it.
func (w *world) newPrivateRelay() *testRelay {
	p := w.portals[0]
	p.crash()
	p.MaxPrivate = 1
	p.start()
	time.Sleep(3 * time.Second)
	r := w.newRelay(1)
	r.Dir, r.Private = w.TempDir(), func() (record.Seed, error) { return recordtest.Seed("private"), nil }
	return r
}

// saved reports whether the relay has had a registration or a withdrawal saved for an epoch.
func (r *testRelay) saved(epoch uint32, withdrawal bool) func() bool {
	return func() bool {
		_, writes := r.now()
		return slices.ContainsFunc(writes, func(write relay.Write) bool {
			reg, _ := record.ParseRegistration(write.Registration)
			return write.Saved && write.Withdrawal == withdrawal && reg.Grant.Epoch == epoch
		})
	}
}

func TestAPrivateRelayIsFoundWithoutTheCouncil(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newPrivateRelay()
		r.start()
		w.await("a registration", 5*time.Second, r.saved(0, false))
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		w.await("the next epoch's", epoch, r.saved(1, false))
		r.crash()
		r.start()
		w.await("that of the last epoch granted", 4*epoch, r.saved(w.roster.Params.Ahead, false))
	})
}

func TestARelayThatCannotReadItsKeyServesNoOldLink(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newPrivateRelay()
		var unreadable, stopped atomic.Bool
		read := r.Private
		r.Private = func() (record.Seed, error) {
			if unreadable.Load() {
				return record.Seed{}, fs.ErrPermission
			}
			return read()
		}
		r.run = func(ctx context.Context) error {
			stopped.Store(errors.Is(relay.Run(ctx, r.Config), fs.ErrPermission))
			return nil
		}
		r.start()
		w.await("a registration", 5*time.Second, r.saved(0, false))
		unreadable.Store(true)
		w.await("a withdrawal", 3*time.Second, r.saved(0, true))
		w.await("the stop", 5*time.Second, stopped.Load)
	})
}

func TestAPrivateLinkHasTheFrontsThatTheCouncilHasCountersigned(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r, n, gateway := w.newPrivateRelay(), w.portals[0].Network, recordtest.Seed("gateway").Signer()
		next := *n.Roster()
		next.Version, next.Gateways = 1, []record.Gateway{{URL: "https://first.example/", Key: gateway.Key()}}
		next.Signatures = recordtest.New(w.roster).Votes(next.Statement(n.ID()))
		if err := n.Extend(next); err != nil {
			w.Fatal(err)
		}
		r.start()
		for _, url := range []string{"https://second.example/", "https://third.example/"} {
			fronts := []record.Gateway{{URL: url}}
			if signed, err := n.SignFronts(gateway, fronts, time.Now()); err != nil || !n.AddFronts(signed) {
				w.Fatal("the front was refused: ", err)
			}
			council := recordtest.New(w.roster)
			council.Network = n
			council.Countersign()
			w.await("a link with "+url, time.Minute, func() bool {
				link, _ := relay.PrivateLink(r.Dir, recordtest.Seed("private"))
				return slices.Equal(link.Gateways, fronts)
			})
		}
	})
}
