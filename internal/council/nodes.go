package council

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	// joinLife is the number of epochs for which a node's puzzle is good.
	joinLife = 8
	// maxJoins bounds the Joins in progress, each of which calls a node back.
	maxJoins = 1024
	// admitTimeout is how long a member waits for the others to attest a node.
	admitTimeout = 1500 * time.Millisecond

	pingers        = 32
	pingTimeout    = 3 * time.Second
	pingsPerEpoch  = 6                     // to each node
	minPingSpacing = 10 * time.Millisecond // so a short epoch may have fewer
)

// join admits a node that has solved a puzzle and answers at its address. The member
// attests that in its next report, and waits for enough others to do the same.
func (m *member) join(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	// A solution can be replayed for epochs, so places are divided by the address that
	// a Join comes from. Unlike the address that it advertises, that cannot be made up.
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	place := m.joins.Take(quota.ByAddress(from.Addr()), giveWay)
	if place == nil {
		return m.busy()
	}
	defer place.Close()

	var signed control.Signed
	var q control.Join
	if err := req.Decode(&signed); err != nil {
		return m.failed(err)
	}
	if err := signed.Verify(m.Network.ID(), &q); err != nil || q.Node.Key != signed.From {
		return m.failed(record.ErrForged)
	}
	var admitted, probation bool
	m.machine.view(func(s *state.State) { admitted, probation = s.Node(q.Node) })
	if admitted {
		return message.Answer(&control.Joined{Probation: probation, Unreachable: !m.reaches(ctx, q.Node, signed.Time)})
	}
	if reply, settled := m.settledReply(q.Node); settled {
		return reply
	}
	epoch := m.epoch()
	if fresh := uint64(q.Epoch)+joinLife >= uint64(epoch) && q.Epoch <= epoch+1; !fresh || len(q.Solution) == 0 {
		return message.Decline(message.Unknown, "the node is not admitted: solve a puzzle for the present epoch")
	}
	p := m.Network.Params()
	if err := m.timely(signed.Time); err != nil {
		return m.failed(err)
	}
	price := puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: p.NodeEffort}
	if err := m.admissions.Verify(ctx, q.Epoch, q.Puzzle(m.Network.ID()), price, q.Solution); err != nil {
		return m.failed(err)
	}
	// One Join for a key at a time. Otherwise replays of one solution, for an address
	// that is slow to answer, could take up every place for admitting nodes.
	defer m.inProgress.Add(q.Node.Key, -1)
	if m.inProgress.Add(q.Node.Key, 1) > 1 {
		return message.Later(time.Second, "this member is already trying to reach the node")
	}
	if ping(ctx, m.callBacks, q.Node) != nil {
		return message.Later(5*time.Second, "the council cannot reach the node: check its advertised address, and that the port is open")
	}
	m.admit.add(q.Node)
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	for {
		block := m.machine.blocks.Next()
		if reply, settled := m.settledReply(q.Node); settled {
			return reply
		}
		if !host.Await(ctx, admitTimeout, block, nil) {
			return message.Later(time.Second, "too few council members have reached the node so far")
		}
	}
}

// reaches calls back a node that checks in, for the sake of its health alone: the list goes by pings that it cannot foresee.
// What may be a replay gets the result of the last of those.
func (m *member) reaches(ctx context.Context, peer record.Peer, asked time.Time) (reached bool) {
	defer m.inProgress.Add(peer.Key, -1)
	if m.inProgress.Add(peer.Key, 1) > 1 || m.timely(asked) != nil {
		id, _ := m.id()
		m.machine.view(func(s *state.State) { reached = s.Believes(id, peer.Key, true) })
		return reached
	}
	err := ping(ctx, m.callBacks, peer)
	_, busy := errors.AsType[*rpc.BusyError](err)
	return err == nil || busy
}

// settledReply returns the answer to a Join, if no puzzle could change it.
func (m *member) settledReply(peer record.Peer) (reply message.Reply, settled bool) {
	m.machine.view(func(s *state.State) {
		if admitted, probation := s.Node(peer); admitted {
			reply, settled = message.Answer(&control.Joined{Probation: probation}), true
		} else if err := s.MayAttest(peer); err != nil {
			reply, settled = message.Decline(message.Refused, err.Error()), true
		}
	})
	return reply, settled
}

// ping returns nil if the holder of the node's key answers at its address.
func ping(ctx context.Context, client *rpc.Client, peer record.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	reply, err := client.Ask(ctx, peer, &control.PingNode{Key: peer.Key})
	if err == nil && reply.Status == message.Refused {
		return record.ErrForged
	}
	return err
}

// watchNodes pings the nodes in a fresh random order each round, so that a node
// cannot be up just for its pings.
func (m *member) watchNodes(ctx context.Context) {
	var pings errgroup.Group
	pings.SetLimit(pingers)
	defer pings.Wait()
	for host.Sleep(ctx, time.Second) {
		var peers []record.Peer
		m.machine.view(func(s *state.State) {
			for peer := range s.Nodes() {
				peers = append(peers, peer)
			}
		})
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		for _, peer := range peers {
			if !host.Sleep(ctx, max(m.Network.Params().Epoch/pingsPerEpoch/time.Duration(len(peers)), minPingSpacing)) {
				return
			}
			pings.Go(func() error { m.checkNode(ctx, peer); return nil })
		}
	}
}

// checkNode pings a node, and reports any change. It tries twice, so that a restart does not
// cost the node its probation. A member that is itself cut off reports nothing.
func (m *member) checkNode(ctx context.Context, peer record.Peer) {
	err := ping(ctx, m.client, peer)
	if err != nil && host.Sleep(ctx, m.Network.Params().Slack()) {
		err = ping(ctx, m.client, peer)
	}
	if _, busy := errors.AsType[*rpc.BusyError](err); busy || ctx.Err() != nil {
		return
	}
	id, ready := m.id()
	m.machine.view(func(s *state.State) {
		switch up := err == nil; {
		case !ready || s.Believes(id, peer.Key, up):
		case up:
			m.up.add(peer.Key)
		default:
			m.down.add(peer.Key)
		}
	})
}
