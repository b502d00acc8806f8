package lifeline

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/listener"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// portals are the uplinks that portals have opened to the lifeline, which takes a relay's part on each.
type portals struct {
	network *record.Network
	log     *slog.Logger
	uplinks sync.Map // of *uplink.Uplink, by the portal's key
	noRoom  sync.Map // of time.Time, by the key of a portal that is attached: when it last said so
}

// serve keeps the latest uplink of each portal that the roster lists, until ctx ends.
func (ps *portals) serve(ctx context.Context, ln net.Listener) {
	// With twice as many places as portals, a flood never costs an uplink its place: see package listener.
	host.Serve(ctx, listener.New(ln, 2*record.MaxPortals), func(_ context.Context, raw net.Conn) {
		raw.SetDeadline(time.Now().Add(uplink.Timeout))
		conn := raw.(*listener.Conn)
		hello, err := uplinkserver.ReadHello(conn.Conn)
		if _, listed := ps.network.Roster().Portal(hello.Relay); err != nil || !listed {
			return
		}
		conn.MarkProven()
		u, err := uplink.OfLifeline.Opener(conn.Conn, hello.Shape)
		if err != nil {
			return
		}
		defer u.Close()
		if old, had := ps.uplinks.Swap(hello.Relay, u); had {
			old.(*uplink.Uplink).Close()
		}
		defer ps.uplinks.CompareAndDelete(hello.Relay, u)
		if err := ps.hear(hello.Relay, u); ctx.Err() == nil {
			ps.log.Info("a portal's uplink has ended", "portal", hello.Relay, "err", err)
		}
	})
}

// hear takes what a portal says, until its uplink ends.
func (ps *portals) hear(portal record.Key, u *uplink.Uplink) error {
	defer ps.noRoom.Delete(portal)
	for {
		stream, err := u.Accept()
		if err != nil {
			return err
		}
		if purpose, err := uplink.ReadPurpose(stream); err == nil && purpose == uplink.NoRoom {
			ps.noRoom.Store(portal, time.Now())
		}
		stream.Close()
	}
}

func (ps *portals) hasRoom(portal record.Key) bool {
	said, ok := ps.noRoom.Load(portal)
	return !ok || time.Since(said.(time.Time)) >= uplink.NoRoomLife
}

func (ps *portals) uplink(portal record.Key) *uplink.Uplink {
	held, _ := ps.uplinks.Load(portal)
	u, _ := held.(*uplink.Uplink)
	return u
}

// reach returns an uplink, by choose, whose portal is known to be alive. One that has lost
// power shows nothing until it is spoken to, and a call that went there would wait in vain.
func (ps *portals) reach(ctx context.Context, want record.Portal) *uplink.Uplink {
	for range 2 {
		u := ps.choose(want)
		if u == nil || time.Since(u.Heard()) < uplink.Quiet {
			return u
		}
		asked := time.Now()
		if host.Await(ctx, uplink.Quiet, u.Ping(), u.Done()); !u.Heard().Before(asked) {
			return u
		}
	}
	return nil
}

// choose returns the uplink of the portal that is wanted, or if that is quiet or has no room of a sibling, or nil.
// If many have no room, it is best to stay: the rest could not bear everyone, and a session that moves costs both portals a handshake.
func (ps *portals) choose(want record.Portal) *uplink.Uplink {
	var heard, roomy []*uplink.Uplink
	var wanted *uplink.Uplink
	for _, listed := range ps.network.Roster().Portals {
		u := ps.uplink(listed.Key)
		if listed.Operator != want.Operator || u.Silence() >= uplink.Quiet {
			continue
		}
		if heard = append(heard, u); listed.Key == want.Key {
			wanted = u
		}
		if ps.hasRoom(listed.Key) {
			roomy = append(roomy, u)
		}
	}
	choices := heard
	if control.MayAvoid(len(heard)-len(roomy), len(heard)) {
		choices = roomy
	}
	if len(choices) == 0 || slices.Contains(choices, wanted) {
		return wanted
	}
	return choices[rand.N(len(choices))]
}

func (ps *portals) attached() (n int) {
	for range ps.uplinks.Range {
		n++
	}
	return n
}

func (ps *portals) check() error {
	if ps.attached() == 0 {
		return errors.New("no portal has reached this lifeline: see that they are up, and that its port for them is open")
	}
	return nil
}
