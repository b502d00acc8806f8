package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/oprf"
	"example.com/hopscotch/internal/proto/threshold"
	"example.com/hopscotch/internal/record"
)

func TestTagsAreRationed(t *testing.T) {
	var b tagBudgets
	now, stolen := time.Now(), keyOf("portal", 0)
	point := func(n int) threshold.Point { return threshold.Point(keyOf("point", n)) }
	for n := range tagBurst {
		if !b.spend(stolen, point(n), now) || !b.spend(stolen, point(0), now) {
			t.Fatalf("point %d, or a replay after it, was refused", n)
		}
	}
	for range 2 { // a point that was refused is no replay
		if b.spend(stolen, point(tagBurst), now) {
			t.Error("a portal went over its budget")
		}
	}
	if !b.spend(keyOf("portal", 1), point(-1), now) {
		t.Error("one portal used up another's budget")
	}
	now = now.Add(tagEvery * 3 / 2)
	if !b.spend(stolen, point(tagBurst), now) || b.spend(stolen, point(tagBurst+1), now) {
		t.Error("the budget does not grow by one in each interval")
	}
}

func TestAnAddressHasOneTagWhoeverAnswers(t *testing.T) {
	w := newWorld(t, 4, testParams())
	w.found(8, 8, nil)
	tag := func(members ...*testMember) (value record.Hash) {
		query, done := oprf.NewQuery([]byte("address"), w.network.Roster().HonestAmong()), false
		q := &message.AskTag{Blinded: query.Blinded()}
		for _, m := range members {
			var e oprf.Evaluation
			w.get(m, w.signed(seedOf("portal", 0), q), &e)
			value, done = query.Add(m.ID, &e)
		}
		if !done {
			t.Fatal("two members of four made no tag")
		}
		return value
	}
	if tag(w.members[:2]...) != tag(w.members[2:4]...) {
		t.Error("other members make another tag")
	}
}
