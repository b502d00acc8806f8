package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// keysFile has the council's PublicKeys, and then networkMark and the network's ID. Earlier programs wrote only the keys.
// Each pair but the founders' begins with pairMark.
const (
	networkMark = "network "
	pairMark    = "roster "
)

// PublicKeys returns every pair of keys that the council has made as text, or nil until it has one.
func PublicKeys(s *state.State) (text []byte) {
	for _, p := range s.PublicKeys() {
		if p.Tenure != (state.Tenure{}) {
			text = fmt.Appendf(text, pairMark+"%d, from epoch %d\n", p.Roster, p.From)
		}
		text = fmt.Appendf(text, "%x\n%x\n", p.Keys[0], p.Keys[1])
	}
	return text
}

// pairs splits PublicKeys. The first is the founders'.
func pairs(keys []byte) []string { return strings.Split(string(keys), pairMark) }

// rosterOf returns the version under which one of the pairs was drawn.
func rosterOf(pair string) (version uint32) {
	_, _ = fmt.Sscanf(pair, "%d,", &version) // The founders' has none.
	return version
}

// notedKeys returns the keys that the member in dir has noted for a network, or nil, and whether the file names that network.
func notedKeys(dir string, network record.Hash) (keys []byte, named bool, _ error) {
	file, err := os.ReadFile(filepath.Join(dir, keysFile))
	keys, name, named := bytes.Cut(file, []byte(networkMark))
	if errors.Is(err, os.ErrNotExist) || named && string(bytes.TrimSpace(name)) != network.String() {
		return nil, false, nil
	}
	return keys, named, err
}

// NoteKeys writes down those of the council's PublicKeys that are new. Declare checks an origin against them,
// so that whoever made the origin cannot put in keys of their own.
func NoteKeys(dir string, network record.Hash, keys []byte) {
	noted, named, err := notedKeys(dir, network)
	if err != nil || keys == nil {
		return
	}
	if named {
		unnoted := slices.DeleteFunc(pairs(keys)[1:], func(pair string) bool { return slices.Contains(pairs(noted), pair) })
		if len(unnoted) == 0 {
			return
		}
		keys = []byte(strings.Join(append(pairs(noted), unnoted...), pairMark))
	}
	_ = host.WriteFile(filepath.Join(dir, keysFile), slices.Concat(keys, []byte(networkMark+network.String()+"\n")), 0o600) // The caller keeps trying.
}

// noteLaterKeys is for an origin that has proved itself. The member's file may have come back with an old disk, so
// it is given the pairs that follow a change of members which is later than all of its own.
func noteLaterKeys(dir string, n *record.Network, originFile []byte) {
	origin, _ := splitOrigin(originFile)
	noted, _, _ := notedKeys(dir, n.ID()) // Declare reports any error.
	change := n.NewMembersAfter(rosterOf(slices.MaxFunc(pairs(noted), func(a, b string) int { return cmp.Compare(rosterOf(a), rosterOf(b)) })))
	if noted == nil || change == nil {
		return
	}
	if s, err := state.Load(n, origin); err == nil {
		later := slices.DeleteFunc(pairs(PublicKeys(s)), func(pair string) bool { return rosterOf(pair) < change.Version })
		NoteKeys(dir, n.ID(), []byte(strings.Join(append(pairs(noted), later...), pairMark)))
	}
}

// checkKeys refuses a state with other keys than the member in dir has noted.
func checkKeys(dir string, s *state.State) error {
	noted, _, err := notedKeys(dir, s.Network().ID())
	unnoted := func(pair string) bool { return !slices.Contains(pairs(noted), pair) }
	if err == nil && noted != nil && slices.ContainsFunc(pairs(PublicKeys(s)), unnoted) {
		return fmt.Errorf("the backup does not have the council's keys, which are in %s: trust neither it nor whoever made it", keysFile)
	}
	return err
}
