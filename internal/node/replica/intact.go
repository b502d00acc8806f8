package replica

import (
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/wire"
)

// Intact says for which stores a disk lacks nothing that the node has acknowledged. It is saved with them, and is
// true only of the last snapshot that was written: a copy that is put back must not be believed.
type Intact struct {
	from   uint32    // for all of this epoch and later ones
	stores []storeID // and for these, which have caught up since the disk was lost
}

// never is Intact.from for a disk that may have lost anything.
const never = math.MaxUint32

type storeID struct{ epoch, shard uint32 }

func (s *store) id() storeID { return storeID{s.epoch(), s.shard.Index()} }

func (v *Intact) Code(c *wire.Codec) {
	c.U32(&v.from)
	wire.ListOf(c, &v.stores, 1<<20, func(id *storeID) {
		c.U32(&id.epoch)
		c.U32(&id.shard)
	})
}

func (v *Intact) covers(s *store) bool {
	return s.epoch() >= v.from || slices.Contains(v.stores, s.id())
}

func (v Intact) clone() Intact { return Intact{v.from, slices.Clone(v.stores)} }

func (v *Intact) dropEpoch(epoch uint32) {
	v.from = max(v.from, epoch+1)
	v.stores = slices.DeleteFunc(v.stores, func(id storeID) bool { return id.epoch == epoch })
}

// KeptDisk says that all of the last snapshot has been restored, from the very file that was written.
func (r *Replica) KeptDisk(v Intact) { r.intact = v.clone() }

// Unused spares the Hold to a founder whose key was made elsewhere, and has never been used.
// A disk that merely has no shard does not show that: it may be a snapshot from before the node had any.
func (r *Replica) Unused() { r.unused = true }

// Mend notes what a lost disk has since made good, and reports whether there is more to save.
// That is for good, so now.Time must have been confirmed.
func (r *Replica) Mend(now Now) (changed bool) {
	p := r.network.Params()
	if unopened := p.EpochAt(now.Time.Add(p.Lease+2*p.Slack())) + 1; unopened < r.intact.from && unopened >= r.forgotten {
		r.intact.from, changed = unopened, true
		r.disk.nextMark()
	}
	return r.mendStores(func(s *store) bool { return r.sure(s, now) }) || changed
}

// MendUntimed is the part of Mend that needs no time: a store that has read five intact disks lacks nothing.
func (r *Replica) MendUntimed(now Now) (changed bool) {
	return r.mendStores(func(s *store) bool { return s.catchUp.ample && s.swept.IsZero() && r.caughtUp(s, now) })
}

func (r *Replica) mendStores(whole func(*store) bool) (changed bool) {
	for _, s := range r.stores {
		if !r.intact.covers(s) && whole(s) {
			r.intact.stores, changed = append(r.intact.stores, s.id()), true
		}
	}
	if changed {
		r.disk.nextMark()
	}
	return changed
}
