package recovery

import (
	"fmt"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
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

func TestRevocationsAreAddedToThoseThatAnEarlierProgramSaved(t *testing.T) {
	dir, operator := t.TempDir(), record.Key{1}
	saved := wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Format(1)
		wire.List(c, &[]message.Revocations{{Revoked: []record.Hash{{1}}}}, 4096)
	}))
	if err := host.WriteFile(filepath.Join(dir, "data", fmt.Sprint("revocations-", operator)), saved, 0o600); err != nil {
		t.Fatal(err)
	}
	r := NewRevocations(dir)
	for i := range byte(message.MaxRevokedInAll + 1) {
		if _, err := r.Take(operator, &message.Revocations{Revoked: []record.Hash{{1, i}}}); (err != nil) != (i == message.MaxRevokedInAll) {
			t.Fatalf("revocation %d gave %v", i, err)
		}
	}
	r = NewRevocations(dir)
	for i := range byte(message.MaxRevokedInAll) {
		if found, err := r.Take(operator, &message.Revocations{Ask: message.RevocationName(record.Hash{1, i})}); found != (record.Hash{1, i}) {
			t.Fatalf("revocation %d is lost: %v", i, err)
		}
	}
}

func TestAFloodLeavesRoomForANewRevocation(t *testing.T) {
	knownbug.Open(t, 430, "is full")
	r := NewRevocations(t.TempDir())
	r.lists[record.Key{}] = make(revokers, maxRevokers)
	if _, err := r.Take(record.Key{}, &message.Revocations{Relay: record.Key{1}, Revoked: []record.Hash{{1}}}); err != nil {
		t.Error(err)
	}
}
