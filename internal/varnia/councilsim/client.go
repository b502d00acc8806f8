package councilsim

import (
	"slices"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// A client has solved one puzzle, and never stops trying to spend it.
type client struct {
	voucher record.Voucher
	home    uint64 // the first that it was given
}

func (w *world) stepClients(faulty bool) {
	if faulty && w.chance(0.1) {
		w.newClient()
	}
	for _, c := range w.clients {
		if w.chance(0.1) {
			w.redeem(c)
		}
		w.checkHome(c)
	}
}

// newClient takes any epoch for its puzzle that a member would accept.
func (w *world) newClient() *client {
	p := w.network.Params()
	epoch := p.EpochAt(w.now) + w.rng.Uint32N(2)
	c := &client{voucher: w.network.Roster().Voucher(keyOf("client", len(w.clients)), epoch, p.ClientEffort)}
	w.clients = append(w.clients, c)
	return c
}

func (w *world) redeem(c *client) {
	w.submit(state.Entry{HomeRequest: &message.HomeRequest{Identity: c.voucher.Key, Revision: record.Revision, Epoch: w.network.Params().EpochAt(w.now), Voucher: &c.voucher}})
}

func (w *world) checkHome(c *client) {
	home, ok := w.council.head().HomeOf(c.voucher.Key)
	switch {
	case !ok || home.ID == c.home:
	case c.home != 0:
		w.violate("one voucher bought homes %x and %x", c.home, home.ID)
	default:
		w.Redemptions++
		c.home = home.ID
		if restores, known := w.homes[home.ID]; known && restores != w.Restores {
			w.violate("home %x was given out both before and after a restore", home.ID)
		}
		w.homes[home.ID] = w.Restores
	}
}

// checkRecovery requires that a newcomer gets a home, and that the founders still have theirs.
func (w *world) checkRecovery() {
	s := w.council.head()
	for i := range founders {
		if _, ok := s.HomeOf(keyOf("founder", i)); !ok {
			w.violate("an identity from before every backup was lost")
		}
	}
	unseated := func(r seating.RelayStatus) bool { return r.State <= seating.MaybeBlocked }
	if !slices.ContainsFunc(slices.Collect(s.Seating().Relays()), unseated) {
		return
	}
	c := w.newClient()
	for tries := 0; c.home == 0; tries++ {
		if tries == 24 {
			w.violate("a newcomer gets no home, long after the last fault")
			return
		}
		w.now = w.now.Add(step)
		w.redeem(c)
		w.stepCouncil(false)
		w.checkHome(c)
	}
}
