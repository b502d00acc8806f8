package choice

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const ms = time.Millisecond

func portals(n int) (all []uplink.Portal) {
	for i := range n {
		all = append(all, uplink.Portal{Key: record.Key{byte(i)}, Enroller: fmt.Sprint(i)})
	}
	return all
}

func secret(i int) record.Seed { return record.Seed{byte(i), byte(i >> 8)} }

// It takes one address after another, lists itself first, and is always the nearest.
func TestNoClaimOfAPortalsShowsItMoreRelays(t *testing.T) {
	const relays, count = 500, 20
	seen := map[int]bool{}
	var honestly int
	for round := range 10 {
		all := portals(count)
		liar := fmt.Sprint("liar:", round)
		all[0].Enroller = liar
		for i := range relays {
			r := Rank(secret(i), all, []string{liar}, Trips{liar: 1})
			if slices.Contains(slices.Concat(r.Own, r.Better("1"), r.Instead("1", 0)), liar) {
				seen[i] = true
			}
		}
		if round == 0 {
			honestly = len(seen)
		}
	}
	if fair := relays * Few / count; len(seen) != honestly || honestly < fair*2/3 || honestly > fair*4/3 {
		t.Errorf("it saw %d relays at first and %d in all, and its share is %d", honestly, len(seen), fair)
	}
}

func TestRelaysSpreadFromOnePortalToAHundred(t *testing.T) {
	const relays = 5000
	all, trips, counts := portals(100), Trips{}, map[string]int{}
	for i, p := range all {
		trips[p.Enroller] = 30*ms + time.Duration(i%15)*ms
	}
	for i := range relays {
		r := Rank(secret(i), all, nil, trips)
		at := append(r.Better("0"), "0")[0]
		if counts[at]++; len(r.Better(at)) > 0 {
			t.Fatalf("relay %d would move again", i)
		}
	}
	for _, p := range all {
		if n := counts[p.Enroller]; n < relays/100/2 || n > relays/100*2 && p.Enroller != "0" || n > relays/100*(Few+1) {
			t.Errorf("portal %s has %d relays", p.Enroller, n)
		}
	}
}

func TestAddingAPortalShowsTheOthersNoMoreRelays(t *testing.T) {
	for i := range 200 {
		before := Rank(secret(i), portals(9), nil, nil).Own
		for _, enroller := range Rank(secret(i), portals(10), nil, nil).Own {
			if enroller != "9" && !slices.Contains(before, enroller) {
				t.Fatalf("relay %d now measures portal %s", i, enroller)
			}
		}
	}
}

func TestARelayMovesOnlyToAPortalThatItHasFoundMuchNearer(t *testing.T) {
	for name, c := range map[string]struct {
		trips Trips
		want  []string
	}{
		"both nearer":       {Trips{"0": 150 * ms, "1": 80 * ms, "2": 10 * ms}, []string{"2", "1"}},
		"a little nearer":   {Trips{"0": 40 * ms, "1": 25 * ms, "2": 90 * ms}, nil},
		"others silent":     {Trips{"0": 150 * ms}, nil},
		"its own is silent": {Trips{"1": 150 * ms}, nil},
	} {
		if got := Rank(secret(0), portals(3), nil, c.trips).Better("0"); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestARelayThatMustGoTriesEveryPortalInTheEnd(t *testing.T) {
	r, tried := Rank(secret(0), portals(10), []string{"linked"}, nil), map[string]bool{}
	for attempts := 1; attempts <= 8; attempts++ {
		for _, enroller := range r.Instead("0", attempts) {
			tried[enroller] = true
		}
	}
	if len(tried) != 10 || tried["0"] {
		t.Errorf("it tried %v", tried)
	}
}
