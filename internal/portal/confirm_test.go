package portal

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// All relays but one claim as fast as they can, and always just before that one. It claims at each check of its seat.
func TestHostileRelaysCannotUseUpAPortalsClaims(t *testing.T) {
	for _, hostile := range []int{150, 2000} {
		synctest.Test(t, func(t *testing.T) {
			p := &portal{
				Config: Config{Network: recordtest.New(recordtest.Roster(4, time.Now())).Network}, relays: map[record.Key]*relay{},
				uplinks: quota.NewPool(8192), claims: rate.NewLimiter(commonClaims, commonClaimsBurst),
			}
			var relays []*relay
			for i := range hostile + 1 {
				relays = append(relays, p.entry(record.Key{byte(i), byte(i >> 8)}))
				p.uplinks.Take(quota.Owner{fmt.Sprint(i)}, func() {})
			}
			member := rate.NewLimiter(control.ClaimsPerSecond, control.ClaimsBurst)
			for second := range 300 {
				for _, r := range relays[1:] {
					for p.mayClaim(r) {
						member.Allow()
					}
				}
				// Their first burst may be too much for a member, for a moment.
				if checks := second%20 == 19; checks && !(p.mayClaim(relays[0]) && member.Allow()) {
					t.Fatalf("beside %d hostile relays, its claim was not judged after %d s", hostile, second)
				}
				time.Sleep(time.Second)
			}
		})
	}
}
