package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
)

func TestAPeerWithAFullShardIsAnswered(t *testing.T) {
	o, _ := settledNode(t, new(atomic.Int64))
	q := &replica.Sync{Summaries: make([]replica.Summary, 2*4096)} // registrations and notices
	o.Eventually("an answer", func() bool {
		reply, err := o.Client.Ask(t.Context(), o.Nodes[0], control.Sign(o.Network.ID(), o.NodeConfig(o.Nodes[1]).Seed.Signer(), time.Now(), q))
		return err == nil && reply.Status == message.OK
	})
}
