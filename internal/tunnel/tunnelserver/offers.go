package tunnelserver

import (
	"crypto/rand"
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// maxOffers bounds the offers that are remembered.
	maxOffers = 4 * maxHandshakes
	// offerLife is longer than a client waits for an answer, and its streams then wait for another connection.
	offerLife = 4 * time.Minute
)

// offers remembers, for each handshake that no Hello has followed, which relay it came through. Its client may
// think that it has opened a session, and come for it through another portal. It is then charged to that relay.
type offers struct {
	room *quota.Pool
	open sync.Map // each *offer, by its ticket
}

type offer struct {
	from   Origin
	forget func()
}

// add records an offer, if there is room.
func (o *offers) add(from Origin) (ticket tunnel.Ticket) {
	rand.Read(ticket[:])
	place := o.room.Take(from.owner(), func() { o.take(ticket) })
	if place == nil {
		return ticket
	}
	place.Move(from.idleOwner()) // so that the oldest makes room
	expiry := time.AfterFunc(offerLife, func() { o.take(ticket) })
	o.open.Store(ticket, &offer{from, func() { expiry.Stop(); place.Close() }})
	return ticket
}

// take forgets an offer, and returns where it was made.
func (o *offers) take(ticket tunnel.Ticket) (Origin, bool) {
	found, ok := o.open.LoadAndDelete(ticket)
	if !ok {
		return Origin{}, false
	}
	found.(*offer).forget()
	return found.(*offer).from, true
}

func ticketOf(id resumable.SessionID) tunnel.Ticket {
	return tunnel.Ticket(id[len(tunnel.Generation{}):])
}
