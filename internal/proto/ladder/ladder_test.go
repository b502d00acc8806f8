package ladder

import (
	"slices"
	"testing"
	"time"
)

// flee moves as a client does whose every new home fails at once, and returns the efforts spent.
func flee(c *Climb, epoch uint32, spares []int, moves int) (spent []int) {
	for range moves {
		effort := c.Bid(epoch)
		if i := c.Choose(epoch, spares); i >= 0 {
			effort = spares[i]
			spares = slices.Delete(spares, i, i+1)
		}
		c.Moved(epoch, effort)
		spent = append(spent, effort)
	}
	return spent
}

func TestAClientWhoseHomesKeepFailingClimbs(t *testing.T) {
	for _, test := range []struct {
		name         string
		spares, want []int
	}{
		{"a newcomer", nil, []int{1, 1, 16, 64, 256, 256}},
		{"with its spares", []int{1, 1}, []int{1, 1, 16, 64}},
		{"a dear spare waits its turn", []int{64, 1, 1, 1}, []int{1, 1, 64, 1, 256}},
	} {
		if got := flee(new(Climb), 100, test.spares, len(test.want)); !slices.Equal(got, test.want) {
			t.Errorf("%s spent %v, want %v", test.name, got, test.want)
		}
	}
}

func TestOnlyAThirdHomeInAWeekCallsForADearSpare(t *testing.T) {
	var c Climb
	full := []int{1, 1}
	for homes, want := range []int{0, 0, 0, 16, 16} {
		if got := c.NextSpare(100, full); got != want {
			t.Errorf("after %d homes the next spare has effort %d, want %d", homes, got, want)
		}
		c.Moved(100, 1)
	}
	if c.NextSpare(100, full[:1]) != 1 || c.NextSpare(100, []int{1, 1, 16}) != 0 {
		t.Error("cheap spares come first, and one dear spare is enough")
	}
	if later := uint32(100 + streakGap); c.NextSpare(later, full) != 0 || c.Bid(later) != 1 {
		t.Error("a home that lasts should end the climb")
	}
}

func TestAVoucherThatIsPutOffRaisesTheBidOnce(t *testing.T) {
	var c Climb
	for range 3 {
		if c.PutOff(100, 1); c.Bid(100) != 16 || c.NextSpare(100, []int{1, 1}) != 0 {
			t.Fatalf("the bid is %d", c.Bid(100))
		}
	}
}

func TestTheCapLastsADay(t *testing.T) {
	var w Work
	now := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)
	w.Add(now, time.Hour)
	if w.Left(now, DailyCap, false) != 0 || w.Left(now, DailyCap, true) != 3*time.Hour {
		t.Error("spares should stop at a quarter of the cap, and leave the rest")
	}
	w.Add(now, 5*time.Hour)
	next := Tomorrow(now)
	if w.Left(next.Add(-time.Second), DailyCap, true) != 0 || w.Left(next, DailyCap, true) != DailyCap {
		t.Errorf("the cap should hold until %v, and no longer", next)
	}
}

func TestOnlyThoseBlockedHoursApartMakeGoodASpareWithinMinutes(t *testing.T) {
	const hurried, usual = 6 * time.Minute, 210 * time.Minute
	for name, c := range map[string]struct {
		homes       []uint32 // their epochs
		effort, now int
		want        time.Duration
	}{
		"a newcomer":              {[]uint32{100}, 1, 100, usual},
		"two homes in an evening": {[]uint32{100, 101}, 1, 101, hurried},
		"a day later":             {[]uint32{100, 101}, 1, 105, usual},
		"two homes a day apart":   {[]uint32{100, 104}, 1, 104, usual},
		"someone who has climbed": {[]uint32{100, 101}, 16, 101, usual},
	} {
		var climb Climb
		for _, epoch := range c.homes {
			climb.Moved(epoch, c.effort)
		}
		if got := climb.Rest(uint32(c.now), 6*time.Hour, func(d time.Duration) time.Duration { return d }); got != c.want {
			t.Errorf("%s rests for up to %v, want %v", name, got, c.want)
		}
	}
}
