package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

const (
	maxWitnesses   = 3 * record.Replicas
	witnessTimeout = 2 * time.Second
)

// confirmedTime returns the network's time, or zero if the node has only its
// wall clock to go by.
func (n *node) confirmedTime() time.Time {
	if !n.clock.IsSet() {
		return time.Time{}
	}
	return n.clock.Now()
}

// tellTime answers a ping: OK if the time is confirmed, and Retry if it is a guess.
func (n *node) tellTime() (reply message.Reply) {
	if !n.clock.IsSet() {
		reply = message.Later(time.Second, "the node is learning the time")
	}
	reply.Time = n.clock.Now()
	return reply
}

// askPeersTheTime stands in for a council that has not answered since the node
// started. It goes by peers that know the time, if there are as many as would
// make a row's majority. Failing that, as when all have restarted together, it
// goes by their wall clocks, unless the few that know say otherwise.
func (n *node) askPeersTheTime(ctx context.Context) {
	peers, needed := n.witnesses()
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	start := time.Now()
	var known, all []time.Time // as of start
	for a := range n.client.AskAll(ctx, peers, &message.Ping{}) {
		if a.Err != nil {
			continue
		}
		said := a.Reply.Time.Add(-time.Since(start))
		if all = append(all, said); a.Reply.Status == message.OK {
			known = append(known, said)
		}
	}
	switch {
	case len(known) >= needed:
		n.clock.Set(host.Median(known).Add(time.Since(start)))
	case len(all) < needed:
	case len(known) == 0, host.Median(known).Sub(host.Median(all)).Abs() <= n.Network.Params().Slack():
		n.clock.Set(host.Median(all).Add(time.Since(start)))
	}
}

// witnesses returns replicas of the node's rows, itself among them.
func (n *node) witnesses() (peers []record.Peer, needed int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	distinct, needed := make(map[record.Peer]bool), 1
	for _, row := range n.replica.Rows() {
		if len(distinct) >= maxWitnesses {
			break
		}
		needed = row.Majority()
		for _, p := range row.Replicas() {
			distinct[p] = true
		}
	}
	return slices.Collect(maps.Keys(distinct)), needed
}
