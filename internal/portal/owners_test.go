package portal

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestAPrivateRelayHasOneHome(t *testing.T) {
	var o owners
	a, b := record.Key{1}, record.Key{2}
	if !o.bind(a, a) || o.bind(a, b) {
		t.Error("a relay has no home, or two")
	}
	if !o.bind(a, a) || !o.bind(b, a) {
		t.Error("it has lost its home, or cannot move")
	}
}
