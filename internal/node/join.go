package node

import (
	"context"
	"fmt"
	"time"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/server/directory"
)

const joinTimeout = 10 * time.Second

// A membership is the node's effort to get on the council's list of nodes, and stay there.
type membership struct {
	*node
	join  control.Join // with a solution, while one is waiting to be accepted
	state string       // as last logged
}

func (n *node) notAdmitted() error {
	return fmt.Errorf("not admitted yet, which takes a puzzle: if this lasts, check that the council can reach the node at %s, or correct that with --advertise", n.self.Addr)
}

// stayListed joins if need be, and then checks in until ctx ends. Members call back each time, since only they can tell that its address still works.
func (n *node) stayListed(ctx context.Context) {
	m := &membership{node: n, join: control.Join{Node: n.self}}
	directory.Follow(ctx, min(n.Network.Params().Epoch/4, 10*time.Minute), nil, func() bool { return n.clock.IsSet() && m.checkIn(ctx) })
}

// checkIn asks the council to list the node, and solves a puzzle if the council does not
// know it. It returns false if it should be called again soon.
func (m *membership) checkIn(ctx context.Context) bool {
	if m.join.Solution == nil {
		m.join.Epoch = m.Network.Params().EpochAt(m.clock.Now())
	}
	reply := m.ask(ctx)
	if reply.Status == message.Unknown && m.join.Solution == nil && m.solve(ctx) == nil {
		reply = m.ask(ctx)
	}
	var joined control.Joined
	switch {
	case reply.Status == message.Retry:
		m.join.Solution = puzzle.Solver{}.Strengthen(ctx, m.join.Puzzle(m.Network.ID()), m.price(), m.join.Solution)
		return false
	case reply.Decode(&joined) != nil:
		m.report("the council will not list this node; check its address and clock", "reason", reply.Reason)
		m.join.Solution = nil
		if reply.Status == message.Refused {
			m.setUnlisted(fmt.Errorf("the council will not list this node: %q", reply.Reason))
		}
		return reply.Status == message.Refused
	case joined.Unreachable:
		m.report("admitted, but the council cannot reach it: check its address, and that the port is open")
		m.join.Solution = nil
		m.setUnlisted(metrics.Public(fmt.Sprintf("the council cannot reach the node at %s: open that port, or correct the address with --advertise", m.self.Addr)))
		return false
	case joined.Probation:
		m.report("admitted, and on probation or waiting for a place: keep the node running")
	default:
		m.report("admitted, and listed")
	}
	m.join.Solution = nil
	m.setUnlisted(nil)
	return true
}

func (n *node) setUnlisted(why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unlisted = why
}

// ask returns a reply whose verdict enough members gave for one to be honest,
// or else a retry hint.
func (m *membership) ask(ctx context.Context) message.Reply {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	type verdict struct {
		status      message.Status
		unreachable bool
	}
	// Only success ends the wait early, since a member that lags may wrongly call the node unknown, and one may be cut off from it.
	decision, votes := message.Later(0, ""), make(map[verdict]int)
	for a := range m.client.AskAll(ctx, m.client.Council(), control.Sign(m.Network.ID(), m.signer, m.clock.Now(), &m.join)) {
		if a.Err != nil || a.Reply.Status == message.Retry {
			continue
		}
		var joined control.Joined
		v := verdict{a.Reply.Status, a.Reply.Decode(&joined) != nil || joined.Unreachable}
		if votes[v]++; votes[v] >= m.Network.Roster().HonestAmong() {
			if decision = a.Reply; !v.unreachable {
				break
			}
		}
	}
	return decision
}

func (m *membership) solve(ctx context.Context) (err error) {
	m.report("solving the puzzle that admits a node")
	m.setUnlisted(m.notAdmitted())
	m.join.Solution, err = puzzle.Solve(ctx, m.join.Puzzle(m.Network.ID()), m.price())
	return err
}

func (m *membership) price() puzzle.Price {
	p := m.Network.Params()
	return puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: p.NodeEffort}
}

func (m *membership) report(state string, details ...any) {
	if state != m.state {
		m.state = state
		m.Log.Info(state, details...)
	}
}
