// Package directory keeps a server's copy of what the council has published: the
// rosters, the directories and the time. It also answers the public questions
// about them.
//
// It trusts the council's signatures for rosters and directories, whoever
// passes them on, and for the time enough members to include an honest one.
package directory

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Tables returns an epoch's signed directory, or nil if it is not at hand.
type Tables func(epoch uint32) *placement.Table

// Answer answers a public question: AskUpdate, AskShard, AskNodeShards or
// AskDirectory. It refuses anything else. The last is costly, so limit its rate.
func Answer(network *record.Network, tables Tables, req *message.RawRequest) message.Reply {
	switch req.Kind {
	case message.KindUpdate:
		if q := new(message.AskUpdate); req.Decode(q) == nil {
			return message.Answer(update(network, tables, q))
		}
	case message.KindShard:
		if q := new(message.AskShard); req.Decode(q) == nil {
			return from(tables(q.Epoch), func(t *placement.Table) message.Reply { return shard(t, q.Index) })
		}
	case message.KindNodeShards:
		if q := new(message.AskNodeShards); req.Decode(q) == nil {
			return from(tables(q.Epoch), func(t *placement.Table) message.Reply { return nodeShards(t, q.Node) })
		}
	case message.KindDirectory:
		if q := new(message.AskDirectory); req.Decode(q) == nil {
			return from(tables(q.Epoch), func(t *placement.Table) message.Reply { return message.Answer(new(t.Directory())) })
		}
	}
	return message.Decline(message.Refused, "not a request that this server knows")
}

func from(t *placement.Table, answer func(*placement.Table) message.Reply) message.Reply {
	if t == nil {
		reply := message.Decline(message.WrongEpoch, "no directory for that epoch here")
		reply.RetryAfter = time.Second
		return reply
	}
	return answer(t)
}

func update(network *record.Network, tables Tables, q *message.AskUpdate) *message.Update {
	rosters := network.Rosters(q.Roster)
	b := &message.Update{Rosters: rosters[:min(len(rosters), message.MaxUpdateRosters)]}
	for i := range uint32(min(q.Epochs, message.MaxUpdateHeaders)) {
		if t := tables(q.Epoch + i); t != nil {
			b.Headers = append(b.Headers, t.Header())
		}
	}
	return b
}

func shard(t *placement.Table, index uint32) message.Reply {
	proof, ok := t.Proof(index)
	if !ok {
		return message.Decline(message.Refused, "no such shard")
	}
	return message.Answer(&proof)
}

func nodeShards(t *placement.Table, node record.Key) message.Reply {
	shards := &message.NodeShards{Header: t.Header()}
	for _, index := range t.ShardsOf(node) {
		proof, _ := t.Proof(index)
		shards.Shards = append(shards.Shards, proof)
	}
	return message.Answer(shards)
}
