package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestARevocationOutlastsEveryMembersDisk(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(record.Replicas, 2, nil)
		ask := func(m *testMember, about record.Hash, bring ...record.Hash) (found record.Hash) {
			w.get(m, w.signed(seedOf("portal", 0), &message.Revocations{Revoked: bring, Ask: message.RevocationName(about)}), &found)
			return found
		}
		saved, junk := record.Hash{1}, record.Hash{2}
		for _, m := range w.members[:4] {
			ask(m, saved, saved)
		}
		ask(w.members[3], junk, junk)
		for _, m := range w.members[:4] {
			m.wipe()
			if w.start(m); ask(m, saved) != saved {
				t.Fatalf("member %d has forgotten it", m.ID)
			}
			if ask(m, junk) == junk {
				t.Errorf("member %d took one member's word", m.ID)
			}
			time.Sleep(time.Second)
		}
		stranger := control.Sign(w.network.ID(), seedOf("portal", 0).Signer(), time.Now(), &control.AskRevoked{Operator: keyOf("operator", 0)})
		if must(w.askOnce(w.members[0], stranger)).Status == message.OK {
			t.Error("one who is no member was given the list")
		}
	})
}

func TestAMemberShowsARevocationThoughItHearsNoOther(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(record.Replicas, 2, nil)
		m, revocation := w.members[0], record.Hash{1}
		w.get(m, w.signed(seedOf("portal", 0), &message.Revocations{Revoked: []record.Hash{revocation}}), new(record.Hash))
		for _, m := range w.members {
			m.stop()
		}
		w.start(m)
		var found record.Hash
		if w.get(m, w.signed(seedOf("portal", 0), &message.Revocations{Ask: message.RevocationName(revocation)}), &found); found != revocation {
			t.Error("it says that the link is not revoked")
		}
	})
}
