package relay

import (
	"context"
	"sync/atomic"

	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/uplink"
)

// Releases gives a running relay's way to a release. That is its portal alone, since no other server may learn its address.
// The zero value is ready, and is safe for concurrent use.
type Releases struct{ in atomic.Pointer[instance] }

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
	return []release.Way{{Name: "the portal", Piece: release.MaxPiece, Get: func(ctx context.Context, a release.Ask) ([]byte, error) {
		var piece uplink.Raw
		err := in.current.Load().Call(ctx, uplink.Release, new(uplink.Raw(a.Encode())), &piece)
		return piece, err
	}}}
}
