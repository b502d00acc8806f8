package portal_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/uplink"
)

func TestRelaysAreToldOnlyOfEnrollersThatHaveTheOperatorsKey(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second, r := w.portals[0], w.portals[1], w.newRelay(1)
		expect := func(when string, want ...string) {
			w.Helper()
			time.Sleep(20 * time.Second)
			conn, err := uplink.Dial(context.Background(), r.Host, w.ingress(0), r.Signer, time.Now())
			if err != nil {
				w.Fatal(err)
			}
			defer conn.Close()
			var d uplink.Decision
			err = uplink.Exchange(context.Background(), conn, &uplink.Attach{Token: enrolment.NewOperator(operator).Tokens.Seal(r.key, r.Contact)}, &d)
			if !slices.Equal(d.Enrollers, want) {
				w.Errorf("%s, a relay is told of %v: %v", when, d.Enrollers, err)
			}
		}
		first.crash()
		second.crash()
		first.Siblings = nil
		first.start()
		expect("after a restart, with the sibling down", enrollerOf(1))

		second.AdvertiseEnroller = netip.MustParseAddrPort(echoAddr)
		second.start()
		expect("once the sibling has named a stranger's address", enrollerOf(1))

		second.crash()
		second.Enroller, second.AdvertiseEnroller = netip.AddrPortFrom(second.ip, 444).String(), netip.AddrPort{}
		second.start()
		time.Sleep(30 * time.Second)
		expect("once it has moved", second.Enroller)
	})
}
