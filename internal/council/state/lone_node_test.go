package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestALoneServerTakesOthersNodesOnceItIsAmended(t *testing.T) {
	t.Parallel()
	x, stranger := openCouncil(t, 1), seedOf("stranger", 0).Peer("10.200.0.1:1")
	for _, c := range []struct {
		minNodes, price uint32
		want            error
	}{{1, 1, ErrNodesClosed}, {1, 10, nil}, {record.Replicas, 1, nil}} {
		next := x.rosterOf(1)
		next.Params.MinNodes, next.Params.NodeEffort = c.minNodes, c.price*next.Params.ClientEffort
		if x.settle(approving(next), 1); x.MayAttest(stranger) != c.want {
			t.Errorf("%+v: %v", c, x.MayAttest(stranger))
		}
	}
	cheaper := x.rosterOf(1)
	cheaper.Params.MinNodes = 1
	cheaper.Params.ClientEffort--
	if x.settle(approving(cheaper), 1); x.MayAttest(stranger) != ErrNodesClosed {
		t.Error("a lower price for clients has let strangers' nodes in")
	}
}
