package record_test

import (
	"reflect"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/proto/wire"
)

// The coding of rosters is revision 4's own, so this also shows that it reads them whole.
func TestANamedReleaseDisturbsNothingElseInARoster(t *testing.T) {
	want := release.Named{Version: "v1.2.0", Index: release.Name{1}}
	for form := range 16 {
		r := recordtest.Roster(1, time.UnixMilli(0))
		if form&1 != 0 {
			r.STUN = []string{"a.example:1", "b.example:1"}
		}
		if form&2 != 0 {
			r.Era = 1
		}
		if form&6 == 6 {
			r.Whole = &record.Whole{Height: 7}
		}
		if form&8 != 0 {
			r.Extension += "a later field"
		}
		rest := r.Extension
		r.NameRelease("v1.1.0", release.Name{2})
		r.NameRelease(want.Version, want.Index)
		var read record.Roster
		err := wire.Unmarshal(wire.Marshal(&r), &read)
		plain, named := read.WithoutRelease()
		if err != nil || named != want || plain.Extension != rest || read.Hash() != r.Hash() || len(read.STUN) != len(r.STUN) || !reflect.DeepEqual(read.Whole, r.Whole) {
			t.Errorf("form %d is read as %+v: %v", form, read, err)
		}
	}
}
