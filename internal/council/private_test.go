package council

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAPrivateRelayIsGrantedAsFarAheadAsAnyOther(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(record.Replicas, 2, nil)
		owner, portal := seedOf("owner", 0).Signer(), w.network.Roster().Portals[0]
		q := &message.PrivateRequest{Owner: owner.Key(), Epoch: w.epoch() + w.network.Params().Ahead, Operator: portal.Operator}
		q.Signature = owner.Sign(q.Statement(w.network.ID()))
		w.get(w.members[0], w.signed(seedOf("portal", 0), q), new(record.Vote))
	})
}
