package tariff

import "testing"

func TestPay(t *testing.T) {
	a := Open(100)
	for _, step := range []struct {
		what   string
		epoch  uint32
		effort int
		paid   uint32
	}{
		{"a voucher from before the account", 99, 4, 113},
		{"a fresh one", 100, 2, 125},
		{"the same again", 100, 2, 125},
		{"a later one", 101, 1, 131},
		{"more than can be paid ahead", 102, 1 << 30, 102 + MaxAhead},
	} {
		if a.Pay(step.epoch, step.effort); a.Paid != step.paid {
			t.Fatalf("after %s it has paid until %d, want %d", step.what, a.Paid, step.paid)
		}
	}
}

// A client that is opened once in so many days, and keeps to its allowance, never
// lapses. From its second month it could also outlast a week's shutdown, and it has
// a spare that would outlast a month away.
func TestAnAllowanceKeepsAHome(t *testing.T) {
	const voucherLife = 180
	for _, gap := range []uint32{1, 2} {
		p, work, begun := Plan{Account: Open(0)}, 0, uint32(0)
		p.Pay(0, 1)
		for epoch := uint32(0); epoch < 365*Day; epoch += gap * Day {
			if p.Paid < epoch {
				t.Fatalf("opened every %d days, it lapsed on day %d", gap, epoch/Day)
			}
			for range Allowance {
				effort, rung := p.Puzzle(epoch)
				if effort == 0 {
					break
				}
				if work++; work == 1 {
					begun = epoch
				}
				if work < effort {
					continue
				}
				if work = 0; rung == Dues {
					p.Pay(begun, effort)
				} else {
					p.Spares[rung] = begun + voucherLife
				}
			}
			spareLasts := max(p.Spares[0], p.Spares[1]) > epoch+30*Day
			if gap == 1 && epoch > 30*Day && (p.Paid < epoch+8*Day || !spareLasts) {
				t.Fatalf("on day %d it has only %+v", epoch/Day, p)
			}
		}
	}
}

func TestClimb(t *testing.T) {
	var c Climb
	for i, want := range []int{Blocked, Blocked, FirstDear, FirstDear + 1, Top, Top} {
		bid := c.Bid(100)
		if bid != want {
			t.Fatalf("after %d strikes it bids for rung %d, want %d", i, bid, want)
		}
		unblocked := c
		if unblocked.Tried(100, Newcomers); unblocked.Bid(100) != bid {
			t.Fatal("a move that was not for a block counted as a strike")
		}
		c.Tried(100, bid)
	}
	if c.Calm(100+Young-1) || !c.Calm(100+Young) {
		t.Error("the climb was not forgotten just when a home had lasted")
	}
}

func TestSpare(t *testing.T) {
	for _, c := range []struct {
		strikes uint8
		spares  [Rungs]uint32
		want    int
	}{
		{0, [Rungs]uint32{90, 80, 70}, 1},       // the older cheap one
		{0, [Rungs]uint32{90, 5, 70}, 0},        // unless it has expired
		{0, [Rungs]uint32{0, 0, 70, 70}, 2},     // a dear one is better than a wait
		{2, [Rungs]uint32{90, 80, 70, 70}, 2},   // the cheapest that meets the bid
		{4, [Rungs]uint32{90, 80, 70, 0, 0}, 2}, // or else the dearest
	} {
		p := Plan{Climb: Climb{Strikes: c.strikes}, Spares: c.spares}
		if got, ok := p.Spare(10); !ok || got != c.want {
			t.Errorf("%+v: got %d, %v", c, got, ok)
		}
	}
	if _, ok := new(Plan).Spare(10); ok {
		t.Error("an empty wallet has a spare")
	}
}
