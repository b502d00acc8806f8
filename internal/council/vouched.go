package council

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// On one server the gateway goes back with the council, so a restore cannot tell whether a lost history
// has used its era's number already. A council of one therefore notes each voucher that it signs after a
// restore, and redeems no other. The notes are empty files, in a folder for the era and one for each epoch.
// Nor does it take a puzzle from before the epoch in which it began the era, which only a lost history can have set.

func vouchedDir(dir string, era uint32) string {
	return filepath.Join(dir, "data", "vouched", fmt.Sprint(era))
}

func begunFile(dir string, era uint32) string { return filepath.Join(vouchedDir(dir, era), "begun") }

// beginVouched has a council of one keep notes in the era that first begins. That is durable if it returns nil.
func beginVouched(dir string, first *record.Roster) error {
	if len(first.Members) > 1 {
		return nil
	}
	return host.WriteFile(begunFile(dir, first.Era), nil, 0o600)
}

// noteFile returns where a voucher of the present era is noted, or "" if the notes may lack good ones:
// because an earlier program declared the era, or other members have signed in it.
func (m *member) noteFile(v *record.Voucher) (string, error) {
	shared := func(r record.Roster) bool { return r.Era == v.Era && len(r.Members) > 1 }
	if n := m.machine.network.Load(); v.Era == 0 || len(n.Roster().Members) > 1 || slices.ContainsFunc(n.Rosters(0), shared) {
		return "", nil
	}
	dir := vouchedDir(m.Dir, v.Era)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", m.notesFailed(err)
	}
	return filepath.Join(dir, fmt.Sprint(v.Epoch), record.Sum("vouched", v.Statement(m.Network.ID())).String()), nil
}

// firstEpoch returns the epoch in which this member began to serve in its era, which is then durable.
// It is zero unless beginVouched has left an empty file for it.
func (m *member) firstEpoch() (uint32, error) {
	m.beginning.Lock()
	defer m.beginning.Unlock()
	file, now := begunFile(m.Dir, m.era()), m.epoch()
	data, err := os.ReadFile(file)
	if err == nil && len(data) == 0 {
		data = fmt.Append(nil, now)
		err = host.WriteFile(file, data, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, m.notesFailed(err)
	}
	epoch, _ := strconv.ParseUint(string(data), 10, 32)
	return min(uint32(epoch), now), nil // Damage must not stop every newcomer.
}

// noteVouched must return nil before v is signed. Any note is then durable.
func (m *member) noteVouched(v *record.Voucher) error {
	file, err := m.noteFile(v)
	if file == "" {
		return err
	}
	if _, err := os.Stat(filepath.Dir(file)); err != nil {
		m.forgetVouched(v.Era)
	}
	if err := host.WriteFile(file, nil, 0o600); err != nil {
		return m.notesFailed(err)
	}
	return nil
}

// forgetVouched removes the notes of the era before, and those of vouchers that the ledger takes to be spent.
func (m *member) forgetVouched(era uint32) {
	os.RemoveAll(vouchedDir(m.Dir, era-1))
	dir := vouchedDir(m.Dir, era)
	folders, _ := os.ReadDir(dir)
	for _, f := range folders {
		epoch, err := strconv.ParseUint(f.Name(), 10, 32)
		var outlived bool
		m.machine.view(func(s *state.State) { outlived = s.MayBeSpent(&record.Voucher{Epoch: uint32(epoch), Era: era}) })
		if err == nil && outlived {
			os.RemoveAll(filepath.Join(dir, f.Name()))
		}
	}
}

// checkVouched returns record.ErrExpired for a voucher that a lost history signed, and another error if it cannot tell.
func (m *member) checkVouched(v *record.Voucher) error {
	file, err := m.noteFile(v)
	if file == "" {
		return err
	}
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		return record.ErrExpired
	} else if err != nil {
		return m.notesFailed(err)
	}
	return nil
}

// notesFailed logs a fault of the disk, and returns an error that a client may see.
func (m *member) notesFailed(err error) error {
	m.Log.Warn("cannot use the notes of vouchers; check the disk", "err", err)
	return errors.New("the council's disk has failed")
}
