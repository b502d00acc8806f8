package council

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestOnlyListedPortalsLearnOfEnrollers(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(8, 8, nil)
		m, addr := w.members[0], netip.MustParseAddrPort("192.0.2.1:443")
		enroller := control.SignEnroller(w.network.ID(), seedOf("portal", 0).Signer(), addr, time.Now())
		sign := func(who string, at time.Time) *control.Signed {
			return control.Sign(w.network.Recipient(m.Key), seedOf(who, 0).Signer(), at, enroller)
		}
		var enrollers control.Enrollers
		if w.get(m, sign("portal", time.Now()), &enrollers); len(enrollers) != 1 || enrollers[0].Addr != addr || !enrollers[0].Verify(w.network.ID()) {
			t.Errorf("the portal was told %v", enrollers)
		}
		forged := sign("stranger", time.Now())
		forged.From = keyOf("portal", 0)
		for name, enroller := range map[string]*control.Signed{
			"a stranger's": sign("stranger", time.Now()), "a forged": forged, "an old": sign("portal", time.Now().Add(-24*time.Hour)),
		} {
			if reply, err := w.askOnce(m, enroller); err != nil || reply.Decode(&enrollers) == nil {
				t.Errorf("%s enroller was answered, or the call failed: %v", name, err)
			}
		}
	})
}
