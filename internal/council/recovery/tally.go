package recovery

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// The portals and the gateways are the council's witnesses. Nothing that must last leaves a member until enough
// of them have its checkpoint, and the blocks up to that, on their disks. After most members have restarted, each hears so many that
// one from every such set is among them, and so finds out if the council's disks have gone back.

// A Quorum is how many witnesses must save a checkpoint, and how many a restart must hear.
type Quorum struct{ Save, Restart int }

// QuorumOf returns that for so many witnesses. From three on, neither needs them all. From four on, a restart
// hears an honest one that has the checkpoint, even if as many lie as it does without.
func QuorumOf(witnesses int) Quorum {
	spare := 1 + witnesses/16
	save := max(1, min(2*spare+1, witnesses/2+1, witnesses-1))
	return Quorum{Save: save, Restart: witnesses - min(spare, save-1)}
}

// A witness is a portal or a gateway.
type witness struct {
	portal  record.Portal
	gateway record.Gateway
}

// gatewayWitness counts a gateway once, though a roster may list it with several fronts or URLs.
func gatewayWitness(r *record.Roster, g record.Gateway) witness {
	if i := slices.IndexFunc(r.Gateways, g.SameServer); i >= 0 {
		g = r.Gateways[i]
	}
	g.Front, g.IP = "", netip.Addr{}
	return witness{gateway: g}
}

// String gives a portal's fingerprint, by which a network file lists it, and its key, which its own log shows.
func (w witness) String() string {
	if w.gateway.URL != "" {
		return w.gateway.URL
	}
	return fmt.Sprintf("%s (key %v)", founding.Descriptor{Portal: &w.portal}.Fingerprint(), w.portal.Key)
}

func gatewaysOf(r *record.Roster) (all []witness) {
	for _, g := range r.Gateways {
		if w := gatewayWitness(r, g); !slices.Contains(all, w) {
			all = append(all, w)
		}
	}
	return all
}

func witnessesOf(r *record.Roster) (all []witness) {
	for _, p := range r.Portals {
		all = append(all, witness{portal: p})
	}
	return append(all, gatewaysOf(r)...)
}

// A word is what a witness's checkpoint is worth to a member that has started.
type word int

const (
	unheard   word = iota
	ahead          // it has a newer roster, so the member may be unable to verify the checkpoint
	forgetful      // it has none, or has it from a copy of its disk
	sound
)

// A tally is what the witnesses have shown one member in one era. It has no clock or lock.
type tally struct {
	roster    *record.Roster
	witnesses []witness
	words     map[witness]word
	recalls   map[witness]word              // of portals, as to drafts
	heights   map[witness]int64             // of the member's own block whose checkpoint each last showed
	vaults    map[witness]control.VaultName // by which gateways last answered
	wants     map[witness]*control.Place    // of a snapshot
	tabs      map[witness]tab
	applied   int64 // by the member
	saved     int64 // the highest that a quorum have had
	wanted    int64 // the highest that anything waits for
	copied    int64 // the highest in the member's own copy of the log: see logCopy
	uncopied  int64 // the highest that was saved while there was no such copy
	keepers   keepers
	// ceiling is the most that may count as saved, once this member has signed a restore that has no more.
	ceiling int64
}

// follow takes the newest roster. A new era starts afresh.
func (t *tally) follow(r *record.Roster) {
	if t.roster == r {
		return
	}
	if t.roster == nil || !t.roster.SameEra(r) {
		*t = tally{words: map[witness]word{}, recalls: map[witness]word{}, heights: map[witness]int64{}, vaults: map[witness]control.VaultName{}, wants: map[witness]*control.Place{}, tabs: map[witness]tab{}, keepers: keepers{}}
	}
	t.roster, t.witnesses, t.ceiling = r, witnessesOf(r), math.MaxInt64
}

// show notes that a witness has a height on its disk.
func (t *tally) show(w witness, height int64) {
	t.heights[w] = height
	if height <= t.saved {
		return
	}
	var higher []int64
	for _, w := range t.witnesses {
		if h := t.heights[w]; h > t.saved {
			higher = append(higher, h)
		}
	}
	// No height is saved that fewer than a quorum have. Counting their disks is dear, so only the others are tried.
	slices.Sort(higher)
	for _, h := range slices.Backward(slices.Compact(higher[:max(len(higher)-QuorumOf(len(t.witnesses)).Save+1, 0)])) {
		if t.savesWithout(t.behind(h)) {
			t.saved = h
			return
		}
	}
}

// savesWithout reports whether the other witnesses are enough for a save.
func (t *tally) savesWithout(lacking []witness) bool {
	return t.disks(t.witnesses, lacking) >= QuorumOf(len(t.witnesses)).Save
}

// disks counts those of some witnesses that are not lacking. Entries with no key or pin may lead to one gateway, whose vault counts once.
func (t *tally) disks(some, lacking []witness) int {
	count, seen := len(some)-len(lacking), map[control.VaultName]bool{}
	for _, w := range some {
		if name := t.vaults[w]; name != (control.VaultName{}) && !slices.Contains(lacking, w) {
			if seen[name] {
				count--
			}
			seen[name] = true
		}
	}
	return count
}

// behind returns the witnesses that have not shown a height.
func (t *tally) behind(height int64) []witness {
	return slices.DeleteFunc(slices.Clone(t.witnesses), func(w witness) bool { return t.heights[w] >= height })
}

// savedWith reports whether a height is saved once one more witness has it.
func (t *tally) savedWith(w witness, height int64) bool {
	if height <= t.saved {
		return true
	}
	others := slices.DeleteFunc(t.behind(height), func(o witness) bool { return o == w })
	return t.savesWithout(others)
}

// hearing returns the witnesses of a roster that a restart has yet to hear, and whether it can do without them.
// One that has forgotten stands in for no other.
func (t *tally) hearing(r *record.Roster, founding bool) (missing []witness, enough bool) {
	return hear(r, t.words, founding)
}

// recalling is hearing for a restore, whose operator has asked the gateways.
func (t *tally) recalling() (missing []witness, enough bool) {
	for _, g := range gatewaysOf(t.roster) {
		t.recalls[g] = sound
	}
	return hear(t.roster, t.recalls, false)
}

func hear(r *record.Roster, words map[witness]word, founding bool) (missing []witness, enough bool) {
	all, counted := witnessesOf(r), 0
	for _, w := range all {
		switch word := words[w]; {
		case word < forgetful:
			missing = append(missing, w)
		case word == sound || founding:
			counted++
		}
	}
	return missing, len(missing) == 0 || counted >= QuorumOf(len(all)).Restart
}
