package tunnelserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

// Bug 1441. All these sessions are at one address, as a provider's NAT would have them.
func TestSessionsThatKnockInVainGainNothingByNumberAndStarveNobody(t *testing.T) {
	for _, others := range []int{1, 20} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 20
			from, origin := newSupplies(), Origin{Relay: quota.Owner{"relay"}, Client: quota.Owner{"a", "b", "c"}}
			session := func(name string) *Knocks {
				return &Knocks{make(chan struct{}, maxStreams), name, func() Origin { return origin }, from}
			}
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			var tasks sync.WaitGroup
			var sent atomic.Int64
			for i := range others {
				k := session(fmt.Sprint(i))
				for range 20 {
					tasks.Go(func() {
						for ctx.Err() == nil && k.Take(ctx) == nil {
							sent.Add(1)
						}
					})
				}
			}
			time.Sleep(time.Second)
			browser := session("browser")
			load := func() time.Duration { // A page has 30 hosts, of which three are dead.
				var hosts sync.WaitGroup
				began := time.Now()
				for host := range 30 {
					hosts.Go(func() {
						if browser.Take(ctx) == nil && host >= 3 {
							time.Sleep(50 * time.Millisecond)
							browser.Answered()
						}
					})
				}
				hosts.Wait()
				return time.Since(began)
			}
			first, next := load(), load()
			tasks.Wait()
			t.Logf("beside %d sessions, which sent %d, pages took %v and %v", others, sent.Load(), first, next)
			turns := 30 * time.Duration(others+1) * time.Second / knocksPerSecond // if none were used again
			if max(first, next) > turns || sent.Load() > knocksAtOnce+seconds*knocksPerSecond {
				t.Fail()
			}
		})
	}
}

// Bug 5565. Each page has 30 hosts, and all answer.
func TestAWaveOfNewSessionsWaitsForNoKnock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newSupplies()
		var hosts sync.WaitGroup
		var longest atomic.Int64
		for i := range 300 {
			origin := Origin{Relay: quota.Owner{"relay"}, Client: quota.Owner{fmt.Sprint(i)}}
			k, began := &Knocks{make(chan struct{}, maxStreams), "", func() Origin { return origin }, from}, time.Now()
			for range 30 {
				hosts.Go(func() {
					k.Take(t.Context())
					if wait := time.Since(began); wait > 0 {
						longest.Store(int64(wait))
					}
					time.Sleep(100 * time.Millisecond)
					k.Answered()
				})
			}
			time.Sleep(time.Second / 300)
		}
		if hosts.Wait(); longest.Load() > 0 {
			t.Errorf("the last waited %v", time.Duration(longest.Load()))
		}
	})
}
