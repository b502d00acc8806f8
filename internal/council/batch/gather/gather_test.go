package gather

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/council/batch"
	"example.com/hopscotch/internal/proto/record"
)

var (
	member = record.Seed{1}.Signer()
	roster = &record.Roster{Members: []record.Member{{Peer: record.Peer{Key: member.Key()}}, {Peer: record.Peer{Key: record.Key{2}}}}}
)

// request has a move's signatures: five of members', and two others. The one at forged, if any, is false.
func request(i, forged int, calls *atomic.Int64) batch.Check {
	statement := fmt.Append(nil, i)
	signers := []record.Signer{member, member, member, member, member, record.NewSeed().Signer(), record.NewSeed().Signer()}
	var signatures []record.Signature
	for j, s := range signers {
		if signatures = append(signatures, s.Sign(statement)); j == forged {
			signatures[j] = s.Sign(nil)
		}
	}
	return func(verify record.Verifier) error {
		calls.Add(1)
		for j, s := range signers {
			if !verify(s.Key(), statement, signatures[j]) {
				return record.ErrForged
			}
		}
		return nil
	}
}

func TestAForgeryIsRefusedAndTakesNobodyWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, crowd := range []int{1, 2, 3, Size, Size + 1, 3 * Size} {
			for forged := range 7 {
				var g Gatherer
				var wg sync.WaitGroup
				for i := range crowd {
					at, want := -1, error(nil)
					if i%50 == forged%crowd {
						at, want = forged, record.ErrForged
					}
					wg.Go(func() {
						if got := g.Verify(roster, request(i, at, new(atomic.Int64))); got != want {
							t.Errorf("request %d of %d: got %v, want %v", i, crowd, got, want)
						}
					})
				}
				wg.Wait()
			}
		}
	})
}

func TestAMembersKeyThatIsNoPointPassesNothing(t *testing.T) {
	if batch.One(roster, func(verify record.Verifier) error {
		if !verify(record.Key{2}, nil, member.Sign(nil)) {
			return record.ErrForged
		}
		return nil
	}) == nil {
		t.Error("it passed")
	}
}

func TestOnlyACrowdWaitsAndNotAfterAForgery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gatherer
		var calls atomic.Int64
		took := func(forged int) time.Duration {
			began := time.Now()
			g.Verify(roster, request(0, forged, &calls))
			return time.Since(began)
		}
		if first, second := took(-1), took(-1); first != 0 || second != linger || calls.Load() != 2 {
			t.Errorf("a lone request waited %v, and the next %v; they were checked %d times", first, second, calls.Load())
		}
		if _, _, _, after := took(-1), took(0), took(-1), took(-1); after != 0 {
			t.Errorf("after a forgery, a request waited %v", after)
		}
	})
}

func BenchmarkMove(b *testing.B) {
	for _, n := range []int{1, 8, 20, Size} {
		var checks []batch.Check
		for i := range n {
			checks = append(checks, request(i, -1, new(atomic.Int64)))
		}
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				batch.All(roster, checks...)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/move")
		})
	}
}
