package portal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
)

// A council of one grew to four, and took a grant back while its founder was down. The first version saved what was left of it.
func TestAnUpdateRevivesNoGrantThatWasTakenBack(t *testing.T) {
	council, grown := recordtest.New(recordtest.Roster(1, time.Now())), recordtest.Roster(4, time.Now())
	grown.Version, grown.Params = 1, council.Params()
	grown.Signatures = council.Votes(grown.Statement(council.ID()))
	if err := council.Extend(grown); err != nil {
		t.Fatal(err)
	}
	dir, revoked, standing := t.TempDir(), record.Key{1}, record.Key{2}
	for key, votes := range map[record.Key][]record.Vote{revoked: {{Member: 1}}, standing: {{Member: 2}, {Member: 3}, {Member: 4}}} {
		file := wire.Marshal(&cached{{Grant: record.Grant{Relay: key, Council: recordtest.Key()}, endorsements: votes}})
		if err := host.WriteFile(filepath.Join(dir, "data", "grants", key.String()), file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for start := range 2 {
		p := &portal{Config: Config{Network: council.Network, Dir: dir}, relays: map[record.Key]*relay{}, unsaved: map[record.Key]bool{}}
		p.loadCache()
		p.setMembers(t.Context(), council.Roster())
		usable := func(key record.Key) bool {
			return p.relays[key] != nil && slices.ContainsFunc(p.relays[key].grants, p.usable)
		}
		if usable(revoked) || !usable(standing) {
			t.Errorf("start %d: the revoked grant is usable: %v; the other: %v", start, usable(revoked), usable(standing))
		}
		for key := range p.unsaved {
			p.saveRelay(key)
		}
		if err := os.WriteFile(p.informedFile(), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
