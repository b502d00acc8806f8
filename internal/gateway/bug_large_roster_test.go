package gateway_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

func TestBugAGatewayTakesNoDraftWithAThousandPortals(t *testing.T) {
	o := newOverlay(t)
	o.StartCouncil(o.Answer)
	o.StartGateway(o.GatewayConfig())
	next := *o.Network.Roster()
	next.Version, next.Portals = 1, nil
	for i := range record.MaxPortals {
		next.Portals = append(next.Portals, record.Portal{Key: record.Key{byte(i), byte(i >> 8)}})
	}
	deposit := &control.Deposit{Height: 1, Checkpoint: make([]byte, 8<<10), Draft: &next}
	o.Eventually("a receipt", func() bool {
		var held control.Deposit
		reply, err := o.Front.Ask(t.Context(), control.Sign(o.Network.ID(), standin.Seed("council", 0).Signer(), time.Now(), deposit))
		return err == nil && reply.Decode(&held) == nil && held.Draft != nil && held.Draft.Hash() == next.Hash()
	})
}
