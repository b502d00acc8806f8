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

// A standing says in which homes the council last confirmed a relay, and when. It is saved, since
// replicas may hold false notices from before that, which would unlist a relay that restarts without the council.
type standing struct {
	relay     record.Key
	homes     []record.HomeName
	confirmed time.Time
	inThisRun bool
}

func (s *standing) Code(c *wire.Codec) {
	c.Version()
	s.relay.Code(c)
	wire.ListOf(c, &s.homes, uplink.MaxSeats, func(home *record.HomeName) { c.Fixed(home[:]) })
	c.Time(&s.confirmed)
}

// noteStanding does not wait for the disk.
func (in *instance) noteStanding(final *uplink.Status) {
	s := &standing{relay: in.Signer.Key(), confirmed: final.Time, inThisRun: true}
	for _, seat := range final.Seats {
		if final.Timed && !slices.Contains(s.homes, seat.Grant.Home) {
			s.homes = append(s.homes, seat.Grant.Home)
		}
	}
	in.standing.Store(s)
	host.Wake(in.standingChanged)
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
