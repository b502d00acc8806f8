package frontdoor

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestAKeyThatNoClientWouldAcceptIsUnhealthy(t *testing.T) {
	pinned := []record.Gateway{{Pin: Pin(record.Seed{1})}}
	if CheckPin(pinned, Pin(record.Seed{1})) != nil || CheckPin([]record.Gateway{{}}, Pin(record.Seed{2})) != nil {
		t.Error("a key that may be in use was refused")
	}
	if CheckPin(pinned, Pin(record.Seed{2})) == nil {
		t.Error("a damaged key passed")
	}
}
