package state

import (
	"errors"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
)

// A restore takes two steps. An operator makes the new era's origin from a backup,
// with Recall. Once a threshold have signed a roster that names that origin, each
// member loads it and calls BeginEra.

// Recall gives a state from a backup what the council has published since, and
// everyone else goes on using: later rosters, and certified directories. It reports
// whether the state lacked any.
func (s *State) Recall(published *record.Network, tables []*keyspace.Table) (lacked bool, err error) {
	if !s.CanReshare(published.Roster()) {
		return false, errors.New("too few of its members are still on the council to pass on the council's key: use a newer copy")
	}
	for _, next := range published.Rosters(s.network.Roster().Version + 1) {
		if err := s.adopt(&next); err != nil {
			return false, err
		}
		lacked = true
	}
	for _, table := range tables {
		epoch := table.Header().Epoch
		if _, issued := s.Beacon(epoch); !issued && epoch >= s.epoch() {
			s.directories[epoch] = issuedDirectory(table)
			lacked = true
		}
	}
	return lacked, nil
}

// BeginEra turns an origin into the first state of the era that a roster declares.
// Nobody knows what the lost history did, so the state supposes the worst: every
// older voucher was spent, and every free seat of every home was given away.
func (s *State) BeginEra(first *record.Roster) error {
	if err := s.adopt(first); err != nil {
		return err
	}
	s.seating.Restored(first.Era)
	s.Key().Abandon()
	s.TagKey().Abandon()
	return nil
}

// Unused returns the home that a grant is for, unless its relay is known to have
// registered there. A restore takes away the seats that are unused.
func (s *State) Unused(g record.Grant) (seating.HomeID, bool) {
	for _, seat := range s.seating.Seats(g.Relay, uint64(g.Epoch)) {
		if !seat.Unused {
			continue
		}
		if region, _ := s.Region(Home(s.secret, uint64(seat.Home)), g.Epoch); region == g.Region {
			return seat.Home, true
		}
	}
	return 0, false
}
