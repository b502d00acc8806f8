package portal

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

func FuzzSaved(f *testing.F) {
	wiretest.Fuzz(f, &cached{{endorsements: make([]record.Vote, 2)}})
}
