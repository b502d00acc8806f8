package lifeline

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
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
		for stream, err := u.Accept(); err == nil; stream, err = u.Accept() {
			stream.Close() // A portal has nothing to ask.
		}
		if ctx.Err() == nil {
			ps.log.Info("a portal's uplink has ended", "portal", hello.Relay)
		}
	})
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

// choose returns the uplink of the portal that is wanted, or if that is quiet of any sibling that is not, or nil.
func (ps *portals) choose(want record.Portal) *uplink.Uplink {
	var siblings []*uplink.Uplink
	for _, listed := range ps.network.Roster().Portals {
		switch u := ps.uplink(listed.Key); {
		case listed.Operator != want.Operator || u.Silence() >= uplink.Quiet:
		case listed.Key == want.Key:
			return u
		default:
			siblings = append(siblings, u)
		}
	}
	if len(siblings) == 0 {
		return nil
	}
	return siblings[rand.N(len(siblings))]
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
