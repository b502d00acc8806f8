package seating

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A censor that passes each voucher through invitations, to as many keys as it likes and
// in any order, ends up in exactly the homes that it would have got without them.
func TestInvitationsBuyNoMoreHomes(t *testing.T) {
	plain, inviting := found(t, 400, 5000), found(t, 400, 5000)
	random, placed := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 3000 {
		if i%50 == 0 {
			plain.pass(time.Hour)
			inviting.pass(time.Hour)
		}
		voucher, effort := key('v', i), []int{1, 1, 16, 256}[random.IntN(4)]
		want, _ := plain.Redeem(Redemption{Identity: voucher, Effort: effort})
		tries := []Redemption{{Identity: voucher, Effort: effort}}
		for friend := range 3 {
			tries = append(tries, Redemption{Identity: key('f', 3*i+friend), Given: &voucher, Effort: effort})
		}
		random.Shuffle(len(tries), func(a, b int) { tries[a], tries[b] = tries[b], tries[a] })
		for n, try := range tries {
			if got, _ := inviting.Redeem(try); got != want && n == 0 || got != 0 && n > 0 {
				t.Fatalf("use %d of voucher %d gave home %d, where without invitations it gives %d", n, i, got, want)
			}
		}
		if again, _ := inviting.Redeem(tries[0]); again != want {
			t.Fatalf("the first to use voucher %d was then given home %d, not %d", i, again, want)
		}
		if want != 0 {
			placed++
		}
	}
	a, b := plain.Counts(), inviting.Counts()
	if b.Identities = a.Identities; a != b || placed < 1000 {
		t.Errorf("%d were placed. Without invitations %+v, and with them %+v", placed, a, b)
	}
}

func TestAGivenVoucherStaysSpentUntilItHasExpired(t *testing.T) {
	n := found(t, 100, 1000)
	voucher := key('v', 0)
	if h, _ := n.Redeem(Redemption{Identity: key('f', 0), Given: &voucher}); h == 0 || n.homeOf(voucher) != 0 {
		t.Fatal("the friend alone should have a home")
	}
	n.pass(time.Duration(n.set.Spent) * testEpoch)
	restored, err := Restore(n.set, n.Snapshot())
	if n.must(err); !restored.Spent(voucher) {
		t.Error("it was forgotten too soon")
	}
	if n.pass((sweepEvery + 1) * testEpoch); n.State.identities.Edit(shorten(voucher)) != nil {
		t.Error("it is remembered for too long")
	}
}
