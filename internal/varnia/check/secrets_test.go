package check

import (
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
)

func TestShortMatchesAreJudgedAgainstChance(t *testing.T) {
	// The story has 55 members, so 2 TB in it are like 3 GB searched for 40,000 relays.
	const small, trial, country = 1 << 20, 200 << 20, 2 << 40
	for name, c := range map[string]struct {
		searched         int64
		short, addresses int
		violated, void   bool
	}{
		"one long match in any amount":          {country, 0, 1, true, false},
		"six bytes, once in little":             {small, 6, 1, true, false},
		"six bytes, once in a trial":            {trial, 6, 1, false, true},
		"six bytes, twice in a trial":           {trial, 6, 2, true, false},
		"six bytes, twice in the country":       {country, 6, 2, false, false},
		"six bytes, six times there":            {country, 6, 6, false, true},
		"six bytes, twelve times there":         {country, 6, 12, true, false},
		"four bytes, once":                      {small, 4, 1, false, false},
		"four bytes of one relay after another": {small, 4, 12, true, false},
	} {
		s := newStory(t)
		s.Searched[0].Bytes = c.searched
		for i := range c.addresses {
			addr := address(relay(i))
			if c.short == 4 {
				addr = netip.AddrPortFrom(addr.Addr(), 0)
			}
			s.Add(history.Learned{By: gateway, Addr: addr, Short: c.short})
			s.Add(history.Learned{By: gateway, Addr: addr, Short: c.short}) // The same bytes may be stored twice.
		}
		r := s.judge(t)
		if violated, void := r.Promises["P6"].Violations > 0, len(r.Void) > 0; violated != c.violated || void != c.void {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

func TestAnIngressIsNotLostAmongTheRelays(t *testing.T) {
	s := newStory(t)
	s.Searched[0].Bytes = 1 << 39 // in which some relay's six bytes are to be expected
	s.Add(history.Learned{By: gateway, Addr: ingress, Short: 6})
	if s.judge(t).Err() == nil {
		t.Error("a gateway saw the only ingress, and the run passed")
	}
}
