package sharedkey

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Dealing is what a holder needs of a ceremony to check its share. A member that has not yet
// been seated has no state, and is sent one. It may be forged, so whatever is said
// of it must name all of its bytes, and count only if those are the state's.
type Dealing struct{ y ceremony }

// Dealing returns the ceremony under way if it awaits responses or has finished, and
// otherwise nil. It stays the same while responses come in.
func (k *Key) Dealing() *Dealing {
	y := k.next
	if y == nil || y.Phase != respond && y.Result == nil {
		return nil
	}
	return &Dealing{ceremony{
		Session: y.Session, Holders: y.Holders, Dealers: y.Dealers, Old: y.Old, Phase: y.Phase, Deadline: time.UnixMilli(0), Result: y.Result,
		Packets: slices.DeleteFunc(slices.Clone(y.Packets), func(p Packet) bool { return p.Phase == y.Phase }),
	}}
}

// Code refuses what the library could not be run on.
func (d *Dealing) Code(c *wire.Codec) {
	if d.y.Code(c); !c.Reading() {
		return
	}
	badKey := func(m record.Member) bool { _, err := m.ShareKey.PointOf(group); return err != nil }
	if _, err := d.y.Old.Points(group); err != nil || len(d.y.Old) == 0 || slices.ContainsFunc(d.y.Holders, badKey) {
		c.Fail("not the dealing of an old key")
	}
}

// Response returns a holder's complaints, or nil if the ceremony does not await any.
func (d *Dealing) Response(id uint16, seed record.Seed) *Packet {
	if d.y.Phase != respond {
		return nil
	}
	return d.y.speak(id, seed, nil)
}

// Serves reports whether the ceremony has finished, and left a good share for the member with that seed.
func (d *Dealing) Serves(seed record.Seed) bool { return d.y.Result != nil && d.y.share(seed) != nil }
