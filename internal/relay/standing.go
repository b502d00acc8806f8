package relay

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// A standing is what keeps a relay listed while the council is down. It is saved, so that a relay which restarts is
// no worse off than one that was cut off. Neither part is a right to a seat: the replicas' notices outrank both.
type standing struct {
	relay record.Key
	// The council last confirmed it in these homes, at this time.
	homes     []record.HomeName
	confirmed time.Time
	backups   uplink.Backups // of its portal
}

func (s *standing) Code(c *wire.Codec) {
	c.Version()
	s.relay.Code(c)
	wire.ListOf(c, &s.homes, uplink.MaxSeats, func(home *record.HomeName) { c.Fixed(home[:]) })
	c.Time(&s.confirmed)
	s.backups.Code(c)
}

func (s *standing) confirm(final *uplink.Status) {
	s.homes, s.confirmed = nil, final.Time
	for _, seat := range final.Seats {
		if final.Timed && !slices.Contains(s.homes, seat.Grant.Home) {
			s.homes = append(s.homes, seat.Grant.Home)
		}
	}
}

func (in *instance) standingFile() string { return filepath.Join(in.Dir, "data", "standing") }

// loadStanding returns an empty one if the file is missing, unreadable or another identity's. That only claims less.
func (in *instance) loadStanding() *standing {
	var saved standing
	if in.Dir != "" {
		data, err := host.ReadIfWritten(in.standingFile())
		if in.saved.disk.Note(in.standingFile(), err); wire.Unmarshal(data, &saved) == nil && saved.relay == in.Signer.Key() {
			return &saved
		}
	}
	return &standing{relay: in.Signer.Key()}
}

// updateStanding does not wait for the disk. Only receiveStatus may call it.
func (in *instance) updateStanding(change func(*standing)) {
	s := *in.standing.Load()
	change(&s)
	in.standing.Store(&s)
	host.Wake(in.standingChanged)
}

// keepStanding saves each change, until ctx ends. If a write fails, the portal's next status brings another.
func (in *instance) keepStanding(ctx context.Context) {
	for path := in.standingFile(); in.Dir != ""; {
		select {
		case <-in.standingChanged:
			data := wire.Marshal(in.standing.Load())
			in.saved.disk.Note(path, in.saved.disk.Try(func() error { return host.WriteFile(path, data, 0o600) }))
		case <-ctx.Done():
			return
		}
	}
}
