package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// A restore takes two steps. An operator makes the new era's origin from a backup,
// with Recall. Once a threshold have signed a roster that names that origin, each
// member loads it and calls BeginEra.

// Recall adds to a state from a backup what the council has published since, and others
// still use: later rosters, signed directories, and the drafts of any that it may have signed. It reports whether the state lacked any.
func (s *State) Recall(published *record.Network, tables []*placement.Table, drafts ...placement.Draft) (lacked bool, err error) {
	if v := s.network.Roster().Version; v > published.Roster().Version { // The restore would be signed as a rival.
		return false, fmt.Errorf("it has roster %d, which the network file lacks: fetch the newest network file", v)
	}
	if !s.CanPassKeysTo(published.Roster()) {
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
		if _, issued := s.Beacon(epoch); !issued && epoch >= s.Epoch() {
			s.directories[epoch] = issuedDirectory(table)
			lacked = true
		}
	}
	for _, draft := range drafts {
		table, err := draft.Verify(published)
		if err != nil {
			return false, err
		}
		epoch := draft.Header.Epoch
		if d := s.directories[epoch]; epoch >= s.Epoch() && (d == nil || !d.Issued && !d.Header.Same(draft.Header)) {
			s.directories[epoch] = &directory{Directory: table.Directory(), Drawn: true, table: table}
			lacked = true
		}
	}
	return lacked, nil
}

// UpgradeForLoss gives an origin the rules under which an era can safely begin without all of the last. Earlier ones can give a
// seat to two relays. Nobody need be waited for: a member that does not know these cannot load the origin, and so takes no part.
func (s *State) UpgradeForLoss() {
	if !s.Follows(seating.Revision5Rules) {
		s.seating.Upgrade(seating.Revision5Rules)
		s.progress.Pledged = nil
	}
}

// Tables returns the directories that are issued and not long past, in no order.
func (s *State) Tables() (tables []*placement.Table) {
	for epoch := range s.directories {
		if table := s.Table(epoch); table != nil {
			tables = append(tables, table)
		}
	}
	return tables
}

// FirstUndrawn returns the first epoch, from the present one on, whose directory the state lacks.
// The lost history may have issued that one, and any later one, to someone who hid it from the restore.
func (s *State) FirstUndrawn(present uint32) uint32 {
	epoch := s.reached(present)
	for s.directories[epoch] != nil && s.directories[epoch].Drawn {
		epoch++
	}
	return epoch
}

// reached returns the epoch to which the lost history may have come.
// The council's time may have been ahead of present, and each directory shows how far it had come at least.
func (s *State) reached(present uint32) uint32 {
	epoch := max(present, s.Epoch())
	for drawn, d := range s.directories {
		if d.Drawn {
			epoch = max(epoch, drawn-min(drawn, s.network.Params().Ahead))
		}
	}
	return epoch
}

// BeginEra turns an origin into the first state of the era that a roster declares.
// Unless that is Whole, nobody knows what the lost history did, so the state supposes the
// worst: every older voucher was spent, and every free seat of every home was given away.
func (s *State) BeginEra(first *record.Roster) error {
	if err := s.adopt(first); err != nil {
		return err
	}
	for _, d := range s.directories {
		if d.table != nil && d.Header.Void(s.network) { // It lies beyond a gap, and adopt has taken its signatures.
			d.Header.Extension = first.EraMark()
			d.Drawn = d.layOut() == nil
		}
	}
	if first.Whole == nil {
		eras := slices.CompactFunc(s.network.Rosters(0), func(a, b record.Roster) bool { return a.Era == b.Era })
		declared := first.Params.EpochAt(time.Unix(int64(first.Era), 0))
		s.seating.Restored(uint32(len(eras)-1), uint64(s.reached(declared)))
		s.forgetClocks()
		s.endOutlivedKeys()
	}
	s.abandonCeremonies()
	return nil
}

// unreported stands for a member's clock until it has reported in this era.
var unreported = time.UnixMilli(0)

// forgetClocks keeps the time at the backup's until resume.
func (s *State) forgetClocks() {
	if !s.Follows(seating.Revision5Rules) { // An earlier program has declared the era.
		return
	}
	s.resuming = true
	for _, m := range s.members {
		m.Clock = unreported
	}
}

// resume takes the members' clocks in order, and brings the time to the present in one step. A liar could otherwise lead it there
// epoch by epoch, and each would renew seats that the lost history has given again. Of a threshold, the middle one is as good as honest.
func (s *State) resume(clocks []time.Time) {
	roster := s.network.Roster()
	if i := len(clocks) - int(roster.Threshold); i < 0 || !clocks[i].After(unreported) {
		return
	}
	s.resuming = false
	if present := clocks[len(clocks)-roster.HonestAmong()]; present.After(s.now) {
		s.now = present
	}
}

// A Seat names one relay's seat in one home.
type Seat struct {
	Home  seating.HomeID
	Relay record.Key
}

func (s *Seat) Code(c *wire.Codec) {
	c.U64((*uint64)(&s.Home))
	s.Relay.Code(c)
}

// Unused reports whether no member has seen a registration for a seat yet. A restore takes
// such seats away: the lost history may have replaced the relay before its home learnt it.
func (s *State) Unused(seat Seat) bool {
	unused := func(st seating.Seat) bool { return st.Home == seat.Home && st.Unused }
	return slices.ContainsFunc(s.seating.Seats(seat.Relay, s.seating.Epoch()), unused)
}

// UnusedSeat returns the seat that a grant is for, if that is Unused.
func (s *State) UnusedSeat(g record.Grant) (Seat, bool) {
	for _, seat := range s.seating.Seats(g.Relay, uint64(g.Epoch)) {
		if seat.Unused && Home(s.secret, uint64(seat.Home)).Name() == g.Home {
			return Seat{seat.Home, g.Relay}, true
		}
	}
	return Seat{}, false
}
