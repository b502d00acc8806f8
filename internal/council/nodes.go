package council

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	// joinLife is the number of epochs for which a node's puzzle is good.
	joinLife = 8
	// admitTimeout is how long a member waits for others to speak for a node.
	admitTimeout = 1500 * time.Millisecond

	pingers        = 32
	pingTimeout    = 3 * time.Second
	pingsPerEpoch  = 6                     // to each node
	minPingSpacing = 10 * time.Millisecond // so a short epoch may have fewer
	maxAttested    = 4096                  // nodes waiting for this member's report
)

// sightings are what this member has seen of nodes and seats, and has yet to get into the state.
type sightings struct {
	news    host.Notifier
	joining sync.Map // keys of the nodes whose Join is past its puzzle

	mu      sync.Mutex
	admit   map[record.Peer]time.Time
	reached map[record.Key]bool
	used    map[state.Seat]bool // bounded by the seats that are unused
}

func (v *sightings) attest(peer record.Peer) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.admit) < maxAttested {
		v.admit[peer] = time.Now()
		v.news.Notify()
	}
}

func (v *sightings) see(key record.Key, up bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.reached[key] = up
}

func (v *sightings) use(seat state.Seat) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.used[seat] = true
}

// report adds to a report what the state does not yet know, and forgets the rest.
func (v *sightings) report(s *state.State, t *state.MemberReport) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for peer, at := range v.admit {
		if s.Attested(t.Member, peer) || time.Since(at) > 2*answerTimeout {
			delete(v.admit, peer)
		} else if len(t.Admit) < state.MaxAdmit {
			t.Admit = append(t.Admit, peer)
		}
	}
	for seat := range v.used {
		if !s.Unused(seat) {
			delete(v.used, seat)
		} else if len(t.Used) < state.MaxSightings {
			t.Used = append(t.Used, seat)
		}
	}
	for key, up := range v.reached {
		switch {
		case s.Believes(t.Member, key, up):
			delete(v.reached, key)
		case up && len(t.Up) < state.MaxSightings:
			t.Up = append(t.Up, key)
		case !up && len(t.Down) < state.MaxSightings:
			t.Down = append(t.Down, key)
		}
	}
}

func (m *member) join(ctx context.Context, _ uint16, req *message.RawRequest) message.Reply {
	var signed message.Signed
	var q message.Join
	if err := req.Decode(&signed); err != nil {
		return m.failed(err)
	}
	if err := signed.Verify(m.Network.ID(), &q); err != nil || q.Node.Key != signed.From {
		return m.failed(record.ErrForged)
	}
	if reply, settled := m.settledReply(q.Node); settled {
		return reply
	}
	if epoch := m.epoch(); len(q.Solution) == 0 || uint64(q.Epoch)+joinLife < uint64(epoch) || q.Epoch > epoch+1 {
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
	if _, taken := m.sightings.joining.LoadOrStore(q.Node.Key, true); taken {
		return message.Later(time.Second, "this member is already trying to reach the node")
	}
	defer m.sightings.joining.Delete(q.Node.Key)
	if ping(ctx, m.callBacks, q.Node) != nil {
		return message.Later(5*time.Second, "the council cannot reach the node: check its advertised address, and that the port is open")
	}
	m.sightings.attest(q.Node)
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

// settledReply returns the answer to a Join, if no puzzle could change it.
func (m *member) settledReply(peer record.Peer) (reply message.Reply, settled bool) {
	m.machine.view(func(s *state.State) {
		if admitted, probation := s.Node(peer); admitted {
			reply, settled = message.Answer(&message.Joined{Probation: probation}), true
		} else if err := s.Admissible(peer); err != nil {
			reply, settled = message.Decline(message.Refused, err.Error()), true
		}
	})
	return reply, settled
}

// ping returns nil if the holder of the node's key answers at its address.
func ping(ctx context.Context, client *rpc.Client, peer record.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	reply, err := client.Ask(ctx, peer, &message.PingNode{Key: peer.Key})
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
			pings.Go(func() error { m.sight(ctx, peer); return nil })
		}
	}
}

// sight gives a node a second chance, so that a restart costs it no probation.
// A member that is itself cut off has no opinion.
func (m *member) sight(ctx context.Context, peer record.Peer) {
	err := ping(ctx, m.client, peer)
	if err != nil && host.Sleep(ctx, m.Network.Params().Slack()) {
		err = ping(ctx, m.client, peer)
	}
	if _, busy := errors.AsType[*rpc.BusyError](err); !busy && ctx.Err() == nil && m.ledger.Ready() {
		m.sightings.see(peer.Key, err == nil)
	}
}
