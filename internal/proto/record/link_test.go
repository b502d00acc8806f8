package record_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAWrongLetterNeverGivesAnotherLink(t *testing.T) {
	link := recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000))).Link()
	text := link.String()
	if got, err := record.ParseLink(text + "\n"); err != nil || !reflect.DeepEqual(got, link) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range text {
		for _, slip := range []string{"", "A", "z", "0", "-", text[i:i+1] + "x"} {
			damaged := text[:i] + slip + text[i+1:]
			if got, err := record.ParseLink(damaged); err == nil && !reflect.DeepEqual(got, link) {
				t.Fatalf("%s was taken for %+v", damaged, got)
			}
		}
	}
}

func TestInvitationsAndPrivateLinksHaveChecksumsToo(t *testing.T) {
	link := recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000))).NewestLink()
	invitation := &record.Invitation{Link: link, Seed: record.NewSeed(), Voucher: record.Voucher{Effort: 1, Signatures: []record.Vote{{Member: 1}}}}
	private := &record.PrivateLink{Link: link, Secret: record.NewSeed(), Key: record.HomeKey{1}}
	for kind, want := range map[fmt.Stringer]record.UserLink{invitation: {Link: link, Invitation: invitation}, private: {Link: link, Private: private}} {
		text := kind.String()
		if got, err := record.ParseUserLink(" " + text + "\n"); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
		for i := range text {
			for _, damaged := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "A" + text[i+1:]} {
				if got, err := record.ParseUserLink(damaged); err == nil && !reflect.DeepEqual(got, want) {
					t.Fatalf("%s was taken for %+v", damaged, got)
				}
			}
		}
	}
}
