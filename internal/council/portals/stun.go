package portals

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
)

// Nobody can dial a relay behind NAT without STUN, and a client cannot tell servers that are down from a line that
// has lost UDP. Its portal's word alone could trap it, so members are witnesses too. See docs/nat.md.

const (
	stunEvery = 20 * time.Second
	// stunMisses is how many of those checks in a row must fail, since each sends its requests only once.
	stunMisses = 3
)

var errNoSTUN = errors.New("too many STUN servers have stopped answering, so people cannot dial relays behind NAT, and wait on the lifeline: " +
	"see that this machine can send UDP, or amend the list of STUN servers")

var stunMark = record.Key(record.Sum("a member that has heard STUN"))

type stunWatch struct {
	punch.Witness
	forgets bool        // its operator says that the machine has lost UDP for good
	heard   atomic.Bool // ever
	lost    atomic.Bool // this member has heard them before, and now does not
	down    atomic.Bool // it has lost them, or never heard them and is told that others have lost them
}

func (f *Feed) openSTUN() {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(f.Dir, "data", name))
		return err == nil
	}
	f.stun.Check, f.stun.forgets = f.checkSTUN, has("no-udp")
	f.stun.heard.Store(has("heard-stun") && !f.stun.forgets) // Revision 4 kept it there.
}

func (f *Feed) checkSTUN(ctx context.Context) bool {
	// A portal that hangs up must not spoil the result for others.
	return punch.STUNWorks(context.WithoutCancel(ctx), f.Host.Sockets().DialUDP, f.Network.Roster().STUN)
}

// CheckSTUNList warns of a roster that lists too few.
func (f *Feed) CheckSTUNList() error { return punch.CheckList(f.Network.Roster().STUN) }

// STUNIsDown reports whether the STUN servers have answered before, and now do not.
func (f *Feed) STUNIsDown() bool { return f.stun.down.Load() }

// WatchSTUN keeps that up to date. A member that has never heard STUN may just be unable to, so it goes by the others.
func (f *Feed) WatchSTUN(ctx context.Context) {
	for misses := 0; ctx.Err() == nil; host.Sleep(ctx, stunEvery) {
		misses++
		if f.stun.Hears(ctx) {
			f.stun.heard.Store(true)
			misses = 0
		}
		silent, heard := len(f.Network.Roster().STUN) >= 2 && misses >= stunMisses, f.stun.heard.Load()
		f.stun.lost.Store(silent && heard)
		f.stun.down.Store(silent && (heard || f.othersHaveLostSTUN(ctx)))
	}
}

// withSTUNMark adds the mark to what this member will report as silent, if it has ever heard STUN. The ledger remembers
// that for it, since members that lost their disks during an outage would otherwise deny it together.
func (f *Feed) withSTUNMark(silent, reported state.Portals) state.Portals {
	if slices.Contains(reported, stunMark) && !f.stun.forgets {
		f.stun.heard.Store(true)
	}
	if !f.stun.heard.Load() || len(silent) >= record.MaxPortals {
		return silent
	}
	return append(silent, stunMark)
}

// othersHaveLostSTUN reports whether enough members say so to include an honest one.
func (f *Feed) othersHaveLostSTUN(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, member.AnswerTimeout)
	defer cancel()
	lacking := f.Network.Roster().HonestAmong()
	for a := range f.Members.AskAll(ctx, f.Members.Council(), control.Sign(f.Network.ID(), f.Signer, f.Clock.Now(), new(control.AskSTUN))) {
		var said control.HearsSTUN
		if a.Err == nil && a.Reply.Decode(&said) == nil && !said.Hears {
			lacking--
		}
	}
	return lacking <= 0
}

// HearsSTUN answers a portal or a member that cannot hear them itself. A member is told "no" only by one that has lost them.
func (f *Feed) HearsSTUN(ctx context.Context, req *message.RawRequest) message.Reply {
	if asker, err := f.Signed(req, new(control.AskSTUN)); err == nil {
		if _, listed := f.Network.Roster().MemberByKey(asker); listed {
			return message.Answer(&control.HearsSTUN{Hears: !f.stun.lost.Load()})
		}
	}
	if _, err := f.fromPortal(req, new(control.AskSTUN)); err != nil {
		return f.Failed(err)
	}
	return message.Answer(&control.HearsSTUN{Hears: f.stun.Hears(ctx)})
}
