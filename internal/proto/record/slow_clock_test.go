package record_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestALoneServersLaterRestoreWinsThoughItsClockIsBehind(t *testing.T) {
	knownbug.Open(t, 1408, "stays in the lost era")
	now := time.Now()
	client := recordtest.New(recordtest.Roster(1, now.AddDate(0, -1, 0)))
	backup := *client.Roster()
	restore := func(clock time.Time) record.Roster {
		r := backup
		r.Version++
		r.Era, r.EraName = backup.NewEra(clock)
		r.Signatures = client.Votes(r.Statement(client.ID()))
		return r
	}
	if err := client.Extend(restore(now)); err != nil {
		t.Fatal(err)
	}
	later := restore(now.Add(-time.Hour))
	if err := client.Extend(later); !client.Roster().SameEra(&later) {
		t.Error("a client stays in the lost era:", err)
	}
}
