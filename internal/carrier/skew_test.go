package carrier_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// Bug 1431. Each run's clock begins at the same wrong time.
func TestASkewedFlightIsAdmittedOnceAndByOneRunAlone(t *testing.T) {
	now := time.Now()
	run := func(skew time.Duration, notBefore time.Time) *carrier.ReplayFilter {
		return carrier.ListenConfig{Now: func() time.Time { return now }, NotBefore: func() time.Time { return notBefore }, Skew: skew}.NewReplayFilter()
	}
	skew, id := carrier.NewSkew(), carrier.NewFlightID()
	dated := carrier.Dialer{Now: func() time.Time { return now }, Skew: skew}.Timestamp(time.Time{})
	if dated.Unix() >= 0 || !time.Unix(0, dated.UnixNano()).Equal(dated) {
		t.Fatal("a flight cannot carry", dated)
	}
	first := run(skew, time.Time{})
	if first.Admit(carrier.NewFlightID(), now) {
		t.Error("it trusts its clock")
	}
	if !first.Admit(id, dated) || first.Admit(id, dated) {
		t.Error("it is not admitted just once")
	}
	if run(skew+3*time.Hour, time.Time{}).Admit(id, dated) || run(0, now.Add(-time.Hour)).Admit(id, dated) {
		t.Error("a later run admits it")
	}
}
