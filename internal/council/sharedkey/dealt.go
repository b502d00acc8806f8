package sharedkey

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/record"
)

// Dealt returns a key for a test network, whose founder knows it: as if the founder had
// been its only holder, and had dealt it again.
func Dealt(to *record.Roster, sharing bls.Sharing, sealed []Item) Key {
	y := &ceremony{Holders: to.Members, Dealers: []uint16{0}, Old: sharing[:1], Phase: late, Result: sharing}
	y.Packets = []Packet{{Phase: deal, Sharing: sharing, Items: sealed}}
	for _, m := range to.Members {
		y.Packets = append(y.Packets, Packet{Phase: respond, from: m.ID})
	}
	return Key{held: y}
}
