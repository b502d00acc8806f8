package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/uplink"
)

func TestBugAnEnrollerIgnoresAnAmendedPrice(t *testing.T) {
	inWorld(t, func(w *world) {
		next := w.roster
		next.Version++
		next.Params.ClientEffort *= 2
		next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
		if err := w.council.Extend(next); err != nil {
			w.Fatal(err)
		}
		time.Sleep(epoch)
		var d uplink.Decision
		r := w.newRelay(1)
		w.call(r, w.enroller(0), r.Application(operator.Signer().Key(), nil), &d, nil)
		if d.Outcome != uplink.Solve || d.Price.Effort != next.Params.ClientEffort {
			w.Errorf("outcome %d, with an effort of %d, where a voucher's is %d", d.Outcome, d.Price.Effort, next.Params.ClientEffort)
		}
		w.enrol(r)
	})
}
