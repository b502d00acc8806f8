package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// Bug 4552.
func TestAMemberThatIsShownALaterEraStopsWhateverItsDiskDoes(t *testing.T) {
	n := recordtest.New(recordtest.Roster(1, time.Now().Add(-time.Hour))).Network
	self := n.Roster().Members[0]
	later := *n.Roster()
	later.Version++
	later.Era, later.EraName = later.NewEra(time.Now())
	later.Signatures = []record.Vote{{Member: self.ID, Signature: recordtest.MemberSeed(self.ID).Signer().Sign(later.Statement(n.ID()))}}

	dir := filepath.Join(t.TempDir(), "member")
	rivals := NewRivals(dir, self.Key, n)
	if err := errors.Join(rivals.Check(), os.WriteFile(dir, nil, 0o600)); err != nil { // Nothing can be written there.
		t.Fatal(err)
	}
	if rivals.Show(&later) == nil || rivals.Check() != ErrRival {
		t.Error("it goes on because it cannot write")
	}
	if err := errors.Join(os.Remove(dir), rivals.Show(&later)); err != nil || NewRivals(dir, self.Key, n).Check() != ErrRival {
		t.Error("it has not written that down once it could: ", err)
	}
	if err := os.Truncate(filepath.Join(dir, rivalFile), 10); err != nil || NewRivals(dir, self.Key, n).Check() == nil {
		t.Error("it goes on because it cannot read")
	}
}

// Bug 4556.
func TestOnlyALinkThatIsAbsentMeansNoLogCopy(t *testing.T) {
	dir := t.TempDir()
	loop := filepath.Join(dir, "loop")
	if os.Symlink(loop, loop) != nil {
		t.Skip("no symbolic links")
	}
	if HasLogCopy(dir) || !HasLogCopy(loop) {
		t.Errorf("with no link: %v; with one that cannot be looked for: %v", HasLogCopy(dir), HasLogCopy(loop))
	}
}
