package siblings

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

func TestAnOldConsentHoldsUpNoVerdict(t *testing.T) {
	knownbug.Open(t, 1435, "a consent from last year")
	synctest.Test(t, func(t *testing.T) {
		signer := record.Seed{1}.Signer()
		kept := script{0, uplink.Seen{Consent: new(signer.Sign(message.Consent(record.Hash{}, record.Key{})))}}
		time.Sleep(365 * 24 * time.Hour)
		stolen := kept.start(t, record.Key{}, new(atomic.Int32))
		if Look(t.Context(), []Sibling{stolen}, record.Hash{}, &uplink.Look{Relay: signer.Key(), Wait: time.Second}) == liveness.Elsewhere {
			t.Error("a consent from last year shows where the relay is now")
		}
	})
}
