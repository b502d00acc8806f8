package relay

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/release"
)

func TestAPortalCannotUnnameAReleaseByLeavingOutRosters(t *testing.T) {
	first, in := recordtest.Roster(1, time.Now()), &instance{relay: &relay{Config: Config{Dir: t.TempDir()}}}
	early, late, other := recordtest.New(first), recordtest.New(first), recordtest.New(recordtest.Roster(4, time.Now()))
	first.Version++
	first.NameRelease("v2.0.0", release.Name{1})
	first.Signatures = late.Votes(first.Statement(late.ID()))
	if err := late.Extend(first); err != nil {
		t.Fatal(err)
	}
	afterRestart := func(when string, c recordtest.Council, want string) {
		t.Helper()
		if got := new(Releases).named(in, c.Network); got.Version != want {
			t.Errorf("%s it takes %q", when, got.Version)
		}
	}
	afterRestart("at first", early, "")
	afterRestart("once one is named", late, "v2.0.0")
	afterRestart("with only the earlier roster", early, "v2.0.0")
	afterRestart("in another network", other, "")
	os.WriteFile(filepath.Join(in.Dir, "data", "named-release"), []byte("{"), 0o600)
	afterRestart("with a damaged file", early, "unknown")
	afterRestart("when it hears again", late, "v2.0.0")
}
