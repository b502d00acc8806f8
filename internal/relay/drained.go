package relay

// A portal may take a relay and only then find that it cannot serve it: it has no room for the relay's people, or
// hears no UDP. If the relay came because its last portal drains, it is better off there, and the drain must wait.

import (
	"context"
	"maps"
	"time"

	"example.com/hopscotch/internal/uplink"
)

// unfitFor is how long a relay avoids a portal that it had to come back from. Each try interrupts its people.
const unfitFor = 10 * time.Minute

// drained is what an attacher remembers of drains.
type drained struct {
	from  string               // the enroller of its last portal, if a drain made it leave that
	tried time.Time            // to go back
	unfit map[string]time.Time // when it came back from each enroller's portal
}

func (d *drained) isUnfit(enroller string) bool { return time.Since(d.unfit[enroller]) < unfitFor }

// undoDrain goes back, once the present portal has sent the relay away and it has found no other.
func (a *attacher) undoDrain(ctx context.Context) {
	d, present := &a.drained, a.present()
	if d.from == "" || time.Since(a.attachedAt) > uplink.MayReturn || time.Since(d.tried) < siblingEvery {
		return
	}
	d.tried = time.Now()
	if !a.moveToFirst(ctx, []string{d.from}, uplink.Attach{IfSpare: true, Returning: true}) {
		return
	}
	if d.unfit == nil {
		d.unfit = map[string]time.Time{}
	}
	maps.DeleteFunc(d.unfit, func(enroller string, _ time.Time) bool { return !d.isUnfit(enroller) })
	d.unfit[present] = time.Now()
}
