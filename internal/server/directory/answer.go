// Package directory keeps a server's copy of what the council publishes: the rosters,
// each epoch's directory of nodes, and the time. A Source fetches them, a Mirror caches
// whole directories on disk, and Answer serves parts of them to others.
//
// It trusts the council's signatures on rosters and directories, whoever passes them
// on. It accepts a time only from enough members to include an honest one.
package directory

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Tables returns an epoch's signed directory, or nil if it is missing.
type Tables func(epoch uint32) *placement.Table

// Answer answers a public question: AskUpdate, AskShard, AskNodeShards or
// AskDirectory. It refuses anything else. The last is costly, so limit its rate.
func Answer(network *record.Network, tables Tables, req *message.RawRequest) message.Reply {
	var (
		askUpdate message.AskUpdate
		shard     message.AskShard
		node      control.AskNodeShards
		whole     control.AskDirectory
	)
	switch {
	case req.Kind == message.KindUpdate && req.Decode(&askUpdate) == nil:
		return message.Answer(update(network, tables, &askUpdate))
	case req.Kind == message.KindShard && req.Decode(&shard) == nil:
		return from(tables(shard.Epoch), func(t *placement.Table) message.Reply { return oneShard(t, shard.Index) })
	case req.Kind == message.KindNodeShards && req.Decode(&node) == nil:
		return from(tables(node.Epoch), func(t *placement.Table) message.Reply { return nodeShards(t, node.Node) })
	case req.Kind == message.KindDirectory && req.Decode(&whole) == nil:
		return from(tables(whole.Epoch), func(t *placement.Table) message.Reply { return message.Answer(new(t.Directory())) })
	}
	return message.Decline(message.Refused, "not a request that this server knows")
}

// from answers from a directory, or declines if that is missing.
func from(t *placement.Table, answer func(*placement.Table) message.Reply) message.Reply {
	if t == nil {
		reply := message.Decline(message.WrongEpoch, "no directory for that epoch here")
		reply.RetryAfter = time.Second
		return reply
	}
	return answer(t)
}

func update(network *record.Network, tables Tables, q *message.AskUpdate) wire.Coder {
	rosters := network.Lacked(q.Roster, q.Era)
	update := &message.Update{Rosters: rosters[:min(len(rosters), message.MaxUpdateRosters)]}
	for i := range uint32(min(q.Epochs, message.MaxUpdateHeaders)) {
		if t := tables(q.Epoch + i); t != nil {
			update.Headers = append(update.Headers, t.Header())
		}
	}
	if q.Part > 0 && len(rosters) > 0 {
		update.Rosters = rosters[:1]
	} else if q.Fronts {
		update.Fronts, update.Countersigned = network.FrontsEver(), network.Countersigned()
	}
	if q.Part > 0 {
		return update.Part(q.Part)
	}
	return update
}

func oneShard(t *placement.Table, index uint32) message.Reply {
	proof, ok := t.Proof(index)
	if !ok {
		return message.Decline(message.Refused, "no such shard")
	}
	return message.Answer(&proof)
}

func nodeShards(t *placement.Table, node record.Key) message.Reply {
	shards := &control.NodeShards{Header: t.Header()}
	for _, index := range t.ShardsOf(node) {
		proof, _ := t.Proof(index)
		shards.Shards = append(shards.Shards, proof)
	}
	return message.Answer(shards)
}
