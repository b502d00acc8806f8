package user

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/message"
)

func TestEveryRevocationReachesTheCouncil(t *testing.T) {
	dir := t.TempDir()
	if _, err := preparePrivate(dir); err != nil {
		t.Fatal(err)
	}
	first, _ := keyInUse(dir)
	for range message.MaxRevoked + 1 {
		if _, err := revokeLinks(dir); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Contains(readRevoked(dir), message.RevocationOf(first)) {
		t.Error("a snapshot would revive the first link")
	}
}
