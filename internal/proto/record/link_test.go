package record_test

import (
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
