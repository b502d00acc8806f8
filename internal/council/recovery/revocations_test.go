package recovery

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

func TestARevocationOutlastsARestartAndOneRelaysFlood(t *testing.T) {
	dir, operator, revocation := t.TempDir(), record.Key{1}, message.RevocationOf(record.Seed{1})
	ask := func(r *Revocations, q message.Revocations) record.Hash {
		q.Ask = message.RevocationName(revocation)
		found, err := r.Take(operator, &q)
		if err != nil {
			t.Fatal(err)
		}
		return found
	}
	r := NewRevocations(dir)
	if ask(r, message.Revocations{Revoked: []record.Hash{message.RevocationName(revocation)}}) != (record.Hash{}) {
		t.Error("whoever has seen the question can revoke the link")
	}
	ask(r, message.Revocations{Relay: record.Key{2}, Revoked: []record.Hash{revocation}})
	for i := range 20 {
		ask(r, message.Revocations{Revoked: []record.Hash{{byte(i)}}})
	}
	if len(r.lists[operator]) != 2 || ask(NewRevocations(dir), message.Revocations{}) != revocation {
		t.Error("it is lost, or one relay takes several places")
	}
}

func TestNobodyCanMakeAMemberForgetARevocation(t *testing.T) {
	knownbug.Open(t, 430, "it is forgotten")
	operator, revoker, revocation := record.Key{1}, record.Key{2}, message.RevocationOf(record.Seed{1})
	for name, c := range map[string]struct {
		others int
		next   record.Key
	}{"a flood of relays": {maxRevokers - 1, record.Key{3}}, "a portal that speaks for the relay": {0, revoker}} {
		r := NewRevocations(t.TempDir())
		r.lists[operator] = append(revokers{{Relay: revoker, Revoked: []record.Hash{revocation}}}, make(revokers, c.others)...)
		q := &message.Revocations{Relay: c.next, Revoked: []record.Hash{{1}}, Ask: message.RevocationName(revocation)}
		if found, err := r.Take(operator, q); err != nil {
			t.Fatal(err)
		} else if found != revocation {
			t.Errorf("after %s, it is forgotten", name)
		}
	}
}
