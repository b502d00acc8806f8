package wallet

import (
	"slices"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Identity is a redeemed voucher. It is replaced, and never changed.
type Identity struct {
	Seed record.Seed
	Home record.Home
	Key  record.HomeKey // the first that it was given
	// Later are the last that it has been given since, the latest first. The council has two keys at a time, and they may come in either order.
	Later     [3]record.HomeKey
	CheckedIn uint32               // the epoch in which the council last heard from it
	Receipt   *message.HomeReceipt // the latest, if the council has one member
}

// Keys returns all that it has to its home, the latest first.
func (id *Identity) Keys() []record.HomeKey { return append(id.later(), id.Key) }

func (id *Identity) later() []record.HomeKey {
	return slices.DeleteFunc(slices.Clone(id.Later[:]), func(k record.HomeKey) bool { return k == record.HomeKey{} })
}

// WithKey returns the identity with one more key to its home.
func (id Identity) WithKey(key record.HomeKey) *Identity {
	if !slices.Contains(id.Keys(), key) {
		copy(id.Later[:], append([]record.HomeKey{key}, id.later()...))
	}
	return &id
}

// Updated returns the identity as the council has just told of it, with the keys that it had to that home.
func (id *Identity) Updated(told *Identity) *Identity {
	if told.Home != id.Home {
		return told
	}
	next := id.WithKey(told.Key)
	next.CheckedIn, next.Receipt = told.CheckedIn, told.Receipt
	return next
}

func (id *Identity) Code(c *wire.Codec) {
	id.Seed.Code(c)
	id.Home.Code(c)
	id.Key.Code(c)
	c.U32(&id.CheckedIn)
}

// codeLater codes what Code leaves out, unless id is nil.
func (id *Identity) codeLater(c *wire.Codec) {
	if id == nil {
		return
	}
	later := id.later()
	wire.List(c, &later, len(id.Later))
	if c.Reading() {
		copy(id.Later[:], later)
	}
}
