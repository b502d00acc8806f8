package e2e

import (
	"os"
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestRootLeavesAUsersWalletAlone(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1275, "belongs to user")
	r, dir := &resident{country: newCountry(t)}, t.TempDir()
	check(t, os.Chown(dir, 1000, 1000))
	check(t, contains(r.run("connect", "--dir", dir), "belongs to user 1000"))
}
