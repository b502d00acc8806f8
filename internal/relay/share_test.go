package relay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/limit/quota"
)

func meterWithRate(rate int64) *meter { return newMeter(Caps{Rate: rate}, new(store), time.Now, nil) }

// crowd returns addresses, of which the first few follow a pattern, and the rest each have a provider of their own.
func crowd(size, neighbours int, pattern string) (addrs []string) {
	for i := range size {
		if i < neighbours {
			addrs = append(addrs, fmt.Sprintf(pattern, i+1))
		} else {
			addrs = append(addrs, fmt.Sprintf("%d.%d.0.1:1", 20+i/256, i%256))
		}
	}
	return addrs
}

const oneProvider, oneAddress = "10.0.%d.1:1", "10.0.0.1:%d"

// download returns the bytes a second that each address gets, and their sum, once handshakes and bursts are over.
func download(t *testing.T, m *meter, addrs []string) (each []int64, all int64) {
	const warmUp, seconds = 10 * time.Second, 10
	began := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(warmUp+seconds*time.Second, cancel)
	each = make([]int64, len(addrs))
	var users sync.WaitGroup
	for i, addr := range addrs {
		users.Go(func() {
			for pay := m.account(ownerOf(addr)); ctx.Err() == nil && pay(ctx, 1000) == nil; {
				if time.Since(began) > warmUp {
					each[i] += 1000 / seconds
				}
			}
		})
	}
	users.Wait()
	for _, rate := range each {
		all += rate
	}
	return each, all
}

// TestUsersOfARelayAtItsCapDoNotPay, of the client, shows that this much keeps a user.
const enough = leastShare * 95 / 100

// The relay has as many users as its cap bears, and half have one provider.
func TestUsersOfOneProviderDoNotPayToLeaveARelayAtItsCap(t *testing.T) {
	for _, rate := range []int64{2 * quota.MaxPiece, 160e3, 500e3} {
		for _, pattern := range []string{oneProvider, oneAddress} {
			synctest.Test(t, func(t *testing.T) {
				m := meterWithRate(rate)
				users := int(m.caps.users())
				each, all := download(t, m, crowd(users, users/2, pattern))
				if slices.Min(each) < enough || all > rate*105/100 || all < rate*90/100 {
					t.Errorf("of %d bytes a second, %d are used, and one user gets %d", rate, all, slices.Min(each))
				}
			})
		}
	}
}

// However much of the month has gone, downloads have the whole rate, and handshakes do not wait.
func TestARelayIsAsFastUntilItsMonthIsSpent(t *testing.T) {
	caps := Caps{Rate: 200e3, MonthlyBytes: 20e9}
	for _, used := range []int64{0, 12e9, 19.9e9} {
		synctest.Test(t, func(t *testing.T) {
			m := newMeter(caps, new(store), time.Now, nil)
			m.monthBytes.Store(used)
			time.AfterFunc(15*time.Second, func() {
				for _, addr := range crowd(9, 9, oneProvider) {
					began := time.Now()
					if m.account(ownerOf(addr))(t.Context(), handshakeBytes); time.Since(began) > 200*time.Millisecond {
						t.Errorf("after %d bytes, a handshake took %v", used, time.Since(began))
					}
				}
			})
			if each, _ := download(t, m, crowd(6, 0, "")); slices.Min(each) < caps.Rate/6*9/10 {
				t.Errorf("after %d bytes, one user gets %d a second", used, slices.Min(each))
			}
		})
	}
}

// One address holds many connections, and floods the relay with handshakes.
func TestASybilLeavesOthersMoreThanTheLeastShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 200e3
		m := meterWithRate(rate)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 50 {
			go func() {
				for ctx.Err() == nil {
					m.account(ownerOf("10.0.0.1:1"))(ctx, 1000)
				}
			}()
		}
		each, all := download(t, m, crowd(101, 100, oneAddress))
		if other := each[100]; other < rate/10 || all > rate*80/100 {
			t.Errorf("the other user gets %d bytes a second, of %d", other, all)
		}
	})
}

// The relay has just started. All its users dial at once, three times each. They give
// it 2.5 s to reach the portal, or to say that there is no room.
func TestACrowdOfHandshakesDoesNotSeemABlock(t *testing.T) {
	const answer, refusal, hello, welcome = 1000, 500, 1700, 3000
	for _, rate := range []int64{2 * quota.MaxPiece, 100e3, 160e3, 1e6} {
		synctest.Test(t, func(t *testing.T) {
			m, began := meterWithRate(rate), time.Now()
			var dials sync.WaitGroup
			users := int(m.caps.users())
			for _, addr := range crowd(users, users/2, oneProvider) {
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				settled := sync.OnceFunc(func() {
					if hangUp(); time.Since(began) > 2500*time.Millisecond {
						t.Errorf("at %d bytes a second, %s waited %v", rate, addr, time.Since(began))
					}
				})
				for range 3 {
					dials.Go(func() {
						down, up := m.account(ownerOf(addr)), m.account(ownerOf(addr))
						if down(ctx, answer) == nil && m.admit(addr) {
							up(ctx, hello)
							down(ctx, welcome)
						} else {
							down(ctx, refusal)
						}
						settled()
					})
				}
			}
			dials.Wait()
		})
	}
}

// A relay that is sending at its cap gets a flood of handshakes. What was saved for those must not come on top.
func TestAFloodOfHandshakesKeepsToTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, tick = 1e6, 100 * time.Millisecond
		m := meterWithRate(rate)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for pay := m.account(ownerOf("192.0.2.1:1")); pay(ctx, 1000) == nil; {
			}
		}()
		time.Sleep(5 * time.Second)
		before := m.total.Value()
		for range 50 {
			go func() {
				for ctx.Err() == nil {
					m.account(ownerOf("10.0.0.1:1"))(ctx, 1000)
				}
			}()
		}
		for since := tick; since <= time.Second; since += tick {
			time.Sleep(tick)
			if sent := m.total.Value() - before; float64(sent) > rate*since.Seconds()+rate/8+turnBytes {
				t.Fatalf("it sent %d bytes in %v", sent, since)
			}
		}
	})
}

// Least shares and handshakes are part of an address's share. One that gets more by them has no turn at the rest,
// and its neighbour still has the provider's.
func TestLeastSharesCountTowardsAShare(t *testing.T) {
	const rate = 200_000
	for _, other := range []string{"20.0.0.1:1", "10.0.9.1:1"} {
		synctest.Test(t, func(t *testing.T) {
			each, all := download(t, meterWithRate(rate), append(crowd(100, 100, oneAddress), other))
			if each[100] < rate/2*95/100 || all < rate*95/100 {
				t.Errorf("%s gets %d bytes a second, of %d", other, each[100], all)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		if _, all := download(t, meterWithRate(rate), crowd(100, 100, oneAddress)); all < rate*95/100 {
			t.Errorf("with nobody else there, the address gets only %d bytes a second", all)
		}
	})
}

// This is as far as bug 293 can slow others. The relay cannot tell an address with many connections from a crowd of neighbours.
func TestManyConnectionsGainOnlyTheirLeastShares(t *testing.T) {
	const rate, others = 200_000, 10
	for _, many := range []int{14, 100} {
		synctest.Test(t, func(t *testing.T) {
			each, _ := download(t, meterWithRate(rate), crowd(many+others, many, oneAddress))
			left := int64(rate - min(many*leastShare, rate/2))
			if least := slices.Min(each[many:]); least < left/others*9/10 {
				t.Errorf("beside %d connections, another user gets %d bytes a second", many, least)
			}
		})
	}
}

// By address, eleven would have equal shares. The relay cannot tell one with 14 connections from a crowd of neighbours.
func TestManyConnectionsGetOneShare(t *testing.T) {
	knownbug.Open(t, 293, "another user gets")
	synctest.Test(t, func(t *testing.T) {
		const rate = 200_000
		m := meterWithRate(rate)
		users := int(m.caps.users())
		if each, all := download(t, m, crowd(users, users-10, oneAddress)); each[users-1] < rate*9/10/11 {
			t.Errorf("another user gets %d bytes a second, of %d", each[users-1], all)
		}
	})
}
