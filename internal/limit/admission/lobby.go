package admission

import (
	"context"

	"example.com/hopscotch/internal/limit/quota"
)

// A Lobby is a Gate at which only so many jobs may wait, shared fairly among their owners. The rest are refused at once.
// It suits owners that stop sending for a while when they are refused: each that is told late sends more meanwhile.
type Lobby struct {
	gate   Gate
	places *quota.Pool
}

// NewLobby returns a Lobby with some places for each processor. See [Gate] for burst.
// A job that has a place keeps it for as long as its caller waits. So a server whose threads only wake late refuses nobody.
func NewLobby(places, burst int) *Lobby {
	l, room := &Lobby{gate: Gate{Burst: burst}, places: quota.NewPool(int64(places * processors))}, Room{places * processors, maxRun}
	l.gate.queue.known.room, l.gate.queue.unknown.room = room, room
	return l
}

// Admit waits for a turn, and reports whether it came.
func (l *Lobby) Admit(ctx context.Context, owner quota.Owner, known bool) bool {
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	place := l.places.Take(owner, evict)
	if place == nil {
		return false
	}
	defer place.Close()
	return l.gate.AdmitOwner(ctx, owner, known)
}
