package check

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/wire"
)

// pay spends one puzzle on the newcomer's dues.
func (s *story) pay(identity history.Key) {
	v := record.Voucher{Key: seed("newcomer").Signer().Key(), Epoch: 1, Effort: record.DefaultParams(genesis).ClientEffort}
	v.Signatures = []record.Vote{{Member: 1, Signature: seed("council").Signer().Sign(v.Statement(s.network))}}
	s.Add(history.Redeemed{
		Start: at(20), End: at(20), Identity: identity, Voucher: s.Intern(wire.Marshal(&v)), Dues: true,
		Home: 0, Secret: s.Intern(new(seed(0))[:]),
	})
}

func TestDuesAreHeldAgainstBothSides(t *testing.T) {
	const epoch = 6 * 3600
	for name, c := range map[string]struct {
		pays            bool
		opens, lapsedIn int // epochs; 0 for never
		violated        string
	}{
		"it opens what it paid for":    {opens: 15},
		"it opens what it did not":     {opens: 16, violated: "P5"},
		"dues buy it more":             {pays: true, opens: 23},
		"but not for ever":             {pays: true, opens: 24, violated: "P5"},
		"it lapses when it is due":     {lapsedIn: 14},
		"it is forgotten sooner":       {lapsedIn: 12, violated: identities},
		"the council ignores its dues": {pays: true, lapsedIn: 14, violated: identities},
	} {
		s := newStory(t)
		identity := s.redeem(10, 0)
		if c.pays {
			s.pay(identity)
		}
		if c.opens > 0 {
			e := s.lookup(0, 100, 0)
			e.Identity, e.Epoch = identity, uint64(c.opens)
			s.Add(e)
		}
		if c.lapsedIn > 0 {
			s.Add(history.Redeemed{Start: at(c.lapsedIn * epoch), End: at(c.lapsedIn * epoch), Identity: identity, Unknown: true})
		}
		violated := violatedIn(s.judge(t))
		for _, promise := range []string{"P5", identities} {
			if slices.Contains(violated, promise) != (promise == c.violated) {
				t.Errorf("%s: want %q violated, got %v", name, c.violated, violated)
			}
		}
	}
}
