package council

import (
	"strings"
	"testing"

	"example.com/hopscotch/internal/server/founding"
)

// "hopscotchd show" prints a portal's fingerprint, and "amend --remove" takes it. Neither knows its key.
func TestBugHealthNamesAnUnheardPortalByItsKeyAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, testParams())
	roster := w.network.Roster()
	m := &member{Config: Config{Network: w.network, Dir: t.TempDir()}}
	m.portal(roster.Portals[0].Key).shown.Store(&showing{era: roster.Era})
	err := m.hearsWitnesses(false, false)
	if err == nil {
		t.Fatal("it waits for no portal")
	}
	for i := range roster.Portals {
		fingerprint := founding.Descriptor{Portal: &roster.Portals[i]}.Fingerprint()
		if unheard := i > 0; strings.Contains(err.Error(), fingerprint) != unheard {
			t.Errorf("portal %d is %s, and the member says: %v", i, fingerprint, err)
		}
	}
}
