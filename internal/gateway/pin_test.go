package gateway

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestAKeyThatNoClientWouldAcceptIsUnhealthy(t *testing.T) {
	pinned := []record.Gateway{{Pin: Pin(record.Seed{1})}}
	if checkPin(pinned, Pin(record.Seed{1})) != nil || checkPin([]record.Gateway{{}}, Pin(record.Seed{2})) != nil {
		t.Error("a key that may be in use was refused")
	}
	if checkPin(pinned, Pin(record.Seed{2})) == nil {
		t.Error("a damaged key passed")
	}
}
