package relay

import (
	"hash/maphash"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/testbed/tier"
)

// A user takes all that it can, all month. What it takes in a second stands for the minutes or hours that follow.
func TestOneUserCannotUseUpTheMonthlyCap(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
		m := newMeter(DefaultCaps, new(store), func() time.Time { return now }, nil)
		const heavy = "192.0.2.1:1"
		rate := func(addrs ...string) int64 {
			each, _ := download(t, m, addrs)
			return slices.Max(each)
		}
		for now.Month() == time.January {
			taken := rate(heavy)
			seconds := min(5e9/taken, 24*3600)
			useUp(m, heavy, taken*seconds)
			if m.spent() || m.monthBytes.Load() > DefaultCaps.MonthlyBytes*3/10 || taken < overRate*95/100 {
				t.Fatalf("at %v it has %d bytes a second, and has used %d GB", now, taken, m.monthBytes.Load()/1e9)
			}
			if now.Day() == 31 {
				if other := rate(heavy, "192.0.2.2:1", "192.0.2.3:1"); other < DefaultCaps.Rate*4/10 { // One may share its slot.
					t.Errorf("its neighbours have %d bytes a second", other)
				}
			}
			now = now.Add(time.Duration(seconds) * time.Second)
		}
		t.Logf("it used %d GB", m.monthBytes.Load()/1e9)
		if m.thisMonth(); rate(heavy) < DefaultCaps.Rate*9/10 {
			t.Error("it is still slow in the next month")
		}
	})
}

func useUp(m *meter, addr string, bytes int64) {
	m.monthBytes.Add(bytes)
	m.rations.used[maphash.String(m.rations.seed, ownerOf(addr)[quota.Levels-1])%rationSlots].Add(bytes)
}

func TestACrowdBehindOneAddressGetsNoTrickle(t *testing.T) {
	for pattern, least := range map[string]int64{"192.0.2.1:%d": enough, "127.0.0.1:%d": 100e3, "172.17.0.1:%d": 100e3} {
		synctest.Test(t, func(t *testing.T) {
			m, users := newMeter(DefaultCaps, new(store), time.Now, nil), crowd(30, 30, pattern)
			useUp(m, users[0], 100e9)
			if each, _ := download(t, m, users); slices.Min(each) < least {
				t.Errorf("a user at %s has %d bytes a second", users[0], slices.Min(each))
			}
		})
	}
}
