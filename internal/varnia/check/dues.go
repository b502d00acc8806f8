package check

import (
	"time"

	"example.com/hopscotch/internal/varnia/history"
)

// The published tariff, in epochs.
const (
	entryEpochs, epochsPerPuzzle, mostEpochsAhead = 13, 6, 84
	keyPeriod                                     = 4
)

// A subscription bounds the last epoch that an identity has paid for.
type subscription struct{ least, most uint64 }

// founder is that of an identity from before the run, which has paid in full.
var founder = subscription{mostEpochsAhead, mostEpochsAhead}

// subscriptions works out from the vouchers what each identity that spent one has paid for.
func (j *judge) subscriptions() map[history.Key]subscription {
	all, counted := map[history.Key]subscription{}, map[history.Ref]bool{}
	for _, e := range j.Redeemed {
		if e.Voucher == "" || e.Unknown && !e.Dues || counted[e.Voucher] {
			continue
		}
		v, err := j.net.verifyVoucher(j.Bytes(e.Voucher))
		if err != nil {
			continue
		}
		counted[e.Voucher] = true
		s, known := all[e.Identity]
		switch {
		case known:
		case e.Dues:
			s = founder
		default: // the council's epoch may differ from the true one for a moment
			s = subscription{uint64(j.net.epochAt(e.Start)) + entryEpochs - 1, uint64(j.net.epochAt(e.End)) + entryEpochs + 1}
		}
		bought := v.effort / max(1, j.net.effort) * epochsPerPuzzle
		s.most += bought
		if e.Dues && !e.Unknown {
			s.least = max(s.least, min(s.least+bought, v.epoch+mostEpochsAhead))
		}
		all[e.Identity] = s
	}
	return all
}

func subscriptionOf(all map[history.Key]subscription, identity history.Key) subscription {
	if s, ok := all[identity]; ok {
		return s
	}
	return founder
}

// mayHaveLapsed reports whether a subscription can have run out by some time.
func (j *judge) mayHaveLapsed(s subscription, t time.Time) bool {
	return uint64(j.net.epochAt(t)) > s.least
}

// checkDues tests the last part of P5: nobody opens a registration of a period
// that they have not paid into.
func (j *judge) checkDues(paid map[history.Key]subscription) {
	for i := range j.Lookups {
		e := &j.Lookups[i]
		if len(e.Found) > 0 && e.Epoch/keyPeriod > subscriptionOf(paid, e.Identity).most/keyPeriod {
			j.violated("P5", "an identity learnt a relay after its dues had run out", e)
		}
	}
}
