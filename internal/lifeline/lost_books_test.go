package lifeline

import (
	"log/slog"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

func TestALostDiskRenewsNoAllowance(t *testing.T) {
	knownbug.Open(t, 4405, "a spent pass got")
	spend := func() int {
		a := newAccounts(Limits{Daily: 1e6, Allowance: 500}, func() date { return date{day: 9} })
		b := openBooks(filepath.Join(t.TempDir(), "accounts"), a, slog.New(slog.DiscardHandler))
		defer b.close()
		got, _ := drain(a, passNumber(1))
		return int(got)
	}
	if spend(); spend() > 0 {
		t.Error("a spent pass got its allowance again")
	}
}
