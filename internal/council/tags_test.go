package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestTagsAreRationed(t *testing.T) {
	b := new(member)
	now, stolen := time.Now(), keyOf("portal", 0)
	point := func(n int) bls.Signature { return bls.Signature{byte(n), byte(n >> 8), byte(n >> 16)} }
	for n := range tagBurst {
		if !b.chargeTag(stolen, point(n), now) || !b.chargeTag(stolen, point(0), now) {
			t.Fatalf("point %d, or a replay after it, was refused", n)
		}
	}
	for range 2 { // a point that was refused is no replay
		if b.chargeTag(stolen, point(tagBurst), now) {
			t.Error("a portal went over its budget")
		}
	}
	if !b.chargeTag(keyOf("portal", 1), point(-1), now) {
		t.Error("one portal used up another's budget")
	}
	now = now.Add(tagEvery * 3 / 2)
	if !b.chargeTag(stolen, point(tagBurst), now) || b.chargeTag(stolen, point(tagBurst+1), now) {
		t.Error("the budget does not grow by one in each interval")
	}
}

func TestAnAddressHasOneTagWhoeverAnswers(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 4, testParams())
		w.found(8, 8, nil)
		address := []byte("address")
		tag := func(members ...*testMember) bls.Signature {
			blinded, unblind := blssign.Blind(address)
			var parts []bls.Partial
			var answer control.TagPart
			for _, m := range members {
				w.get(m, w.signed(seedOf("portal", 0), &control.AskTag{Blinded: blinded}), &answer)
				parts = append(parts, bls.Partial{Member: m.ID, Value: unblind(answer.Value)})
			}
			signature, err := bls.Combine(parts, 3)
			if err != nil || !answer.Sharing.Key().Verify(address, signature) {
				t.Fatal("three members of four made no tag", err)
			}
			return signature
		}
		if tag(w.members[:3]...) != tag(w.members[1:4]...) {
			t.Error("other members make another tag")
		}
	})
}
