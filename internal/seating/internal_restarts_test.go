package seating_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/seating"
)

// A network for friends gains one user a day, and nobody is blocked. Each night one of its relays is restarted.
// That closes its open home, for good, and a relay holds eight homes at most.
func TestASmallNetworkHasAHomeForNewcomersAfterRestarts(t *testing.T) {
	for _, restart := range []bool{false, true} { // The first is the control.
		for _, relays := range []int{1, 2, 4} {
			t.Run(fmt.Sprintf("%d relays, restarted: %v", relays, restart), func(t *testing.T) {
				portal, now := seating.Key{1}, int64(0)
				s := seating.New(seating.Defaults(0, 6*time.Hour, 13), now)
				pass := func(d time.Duration) {
					now += d.Milliseconds()
					s.Advance(now, [32]byte{byte(now >> 16), byte(now >> 24), byte(now >> 32)})
					s.Heard(portal)
				}
				enrol := func(i int) {
					key := seating.Key{2, byte(i)}
					if err := s.Enrol(seating.Relay{Key: key, Tags: seating.Tags{Address: key, Prefix: key, WidePrefix: key}, Portal: portal, Operator: portal}); err != nil {
						t.Fatal(err)
					}
				}
				for i := range relays {
					enrol(i)
				}
				for day := range 200 {
					for range 4 {
						pass(6 * time.Hour)
					}
					for user := range day {
						s.CheckIn(seating.Key{3, byte(user)})
					}
					if home, _ := s.Redeem(seating.Redemption{Identity: seating.Key{3, byte(day)}, Effort: 1}); home == 0 {
						t.Fatalf("with %d users, and every relay up, there is no home for a newcomer", day)
					}
					if restart {
						if err := s.Withdraw(seating.Key{2, byte(day % relays)}, portal); err != nil {
							t.Fatal(err)
						}
						pass(10 * time.Second)
						enrol(day % relays)
					}
				}
			})
		}
	}
}
