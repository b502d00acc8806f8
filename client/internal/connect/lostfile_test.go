package connect

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestALostNetworkFileTakesNoClientBack(t *testing.T) {
	first := recordtest.Roster(1, time.Now())
	history := func(change func(*record.Roster)) *record.Network {
		c := recordtest.New(first)
		next := *c.Roster()
		next.Version++
		change(&next)
		next.Signatures = c.Votes(next.Statement(c.ID()))
		if err := c.Extend(next); err != nil {
			t.Fatal(err)
		}
		return c.Network
	}
	lost := history(func(r *record.Roster) { r.Params.ClientEffort++ })
	restored := history(func(r *record.Roster) { r.Era, r.Origin = 1, record.Hash{1} })
	for _, pair := range [][2]*record.Network{{lost, restored}, {restored, lost}} {
		if n, err := chooseNetwork(Config{Network: pair[0]}, pair[1].Rosters(0)); err != nil || n.Roster().Era != 1 {
			t.Errorf("with a file of era %d, the client is not in era 1: %v", pair[0].Roster().Era, err)
		}
	}
}

// The client has more of the lost rosters than the file has in their place.
func TestAClientWorksWithARestoredNetworkFile(t *testing.T) {
	first := recordtest.Roster(1, time.Now())
	lost, restored := recordtest.New(first), recordtest.New(first)
	pass := func(c recordtest.Council, change func(*record.Roster)) {
		next := *c.Roster()
		next.Version++
		change(&next)
		next.Signatures = c.Votes(next.Statement(c.ID()))
		if err := c.Extend(next); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		pass(lost, func(r *record.Roster) { r.Params.ClientEffort++ })
	}
	pass(restored, func(r *record.Roster) { r.Era, r.Origin = 1, record.Hash{1} })
	if n, err := chooseNetwork(Config{Network: restored.Network}, lost.Rosters(0)); err != nil || n.Roster().Era != 1 {
		t.Errorf("the client is not in era 1: %v", err)
	}
}
