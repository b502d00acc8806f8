package council

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/message/control"
)

func TestOnlyListedPortalsLearnOfDesks(t *testing.T) {
	w := newWorld(t, 4, testParams())
	w.found(8, 8, nil)
	m, addr := w.members[0], netip.MustParseAddrPort("192.0.2.1:443")
	desk := control.SignDesk(w.network.ID(), seedOf("portal", 0).Signer(), addr, time.Now())
	sign := func(who string, at time.Time) *message.Signed {
		return message.Sign(w.network.Recipient(m.Key), seedOf(who, 0).Signer(), at, desk)
	}
	var desks control.Desks
	if w.get(m, sign("portal", time.Now()), &desks); len(desks) != 1 || desks[0].Addr != addr || !desks[0].Verify(w.network.ID()) {
		t.Errorf("the portal was told %v", desks)
	}
	forged := sign("stranger", time.Now())
	forged.From = keyOf("portal", 0)
	for name, desk := range map[string]*message.Signed{
		"a stranger's": sign("stranger", time.Now()), "a forged": forged, "an old": sign("portal", time.Now().Add(-24*time.Hour)),
	} {
		if reply, err := w.askOnce(m, desk); err != nil || reply.Decode(&desks) == nil {
			t.Errorf("%s desk was answered, or the call failed: %v", name, err)
		}
	}
}
