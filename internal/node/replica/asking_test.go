package replica_test

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func TestAnUnsignedQuestionReadsNoRegistration(t *testing.T) {
	r := newShard(t)
	raw := r.seated(r.register(0, 1), 2)
	if reply, _ := r.store(0, raw); reply.Status != message.OK {
		t.Fatal(reply)
	}
	claim, _ := record.ParseRegistration(raw)
	claim.Grant, claim.Endorsements = record.Grant{Epoch: claim.Grant.Epoch, Region: claim.Grant.Region}, nil
	if reply, _ := r.replicas[0].Store(&message.Store{Registration: wire.Marshal(claim), Asking: true}, r.now); reply.Status != message.Retry || len(reply.Body) > 0 {
		t.Errorf("it got status %v and %d bytes", reply.Status, len(reply.Body))
	}
}
