package relay

import (
	"context"
	"encoding/json"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/uplink"
)

// Releases gives a running relay's way to a release. That is its portal alone, since no other server may learn its address.
// The zero value is ready, and is safe for concurrent use.
type Releases struct {
	in atomic.Pointer[instance]

	mu   sync.Mutex
	kept *keptRelease // nil until it has been read
}

// A keptRelease is the council's latest word on releases. It is saved, since a relay has its rosters from
// the portal that offers the release, and that could leave out the newer ones after a restart.
type keptRelease struct {
	Network record.Hash
	Roster  uint32
	Named   release.Named
}

func (r *Releases) named(in *instance, network *record.Network) release.Named {
	r.mu.Lock()
	defer r.mu.Unlock()
	file, now := filepath.Join(in.Dir, "data", "named-release"), keptRelease{network.ID(), network.Roster().Version, network.Release()}
	if r.kept == nil {
		r.kept = new(keptRelease)
		text, err := host.ReadIfWritten(file)
		if err != nil || text != nil && json.Unmarshal(text, r.kept) != nil { // Some release was named, so none is taken until it hears which.
			*r.kept = keptRelease{Network: now.Network, Named: release.Named{Version: "unknown"}}
		}
	}
	if now.Named.Version != "" && (now.Network != r.kept.Network || now.Roster >= r.kept.Roster) && now != *r.kept {
		*r.kept = now
		err := host.WriteJSON(file, now, 0o600)
		if err != nil {
			in.Log.Warn("cannot save which release the council has approved", "err", err)
		}
	}
	if r.kept.Network != now.Network {
		return release.Named{}
	}
	return r.kept.Named
}

func (r *Releases) follow(in *instance) {
	if r != nil {
		r.in.Store(in)
	}
}

// Ways returns none while the relay has no portal.
func (r *Releases) Ways() []release.Way {
	in := r.in.Load()
	if in == nil || in.current.Load().Silence() >= uplink.Quiet {
		return nil
	}
	in.mu.Lock()
	network := in.network
	in.mu.Unlock()
	if network == nil {
		return nil
	}
	return []release.Way{{Name: "the portal", Named: r.named(in, network), Piece: release.MaxPiece, Get: func(ctx context.Context, a release.Ask) ([]byte, error) {
		var piece uplink.Raw
		err := in.current.Load().Call(ctx, uplink.Release, new(uplink.Raw(a.Encode())), &piece)
		return piece, err
	}}}
}
