package oprf

import (
	"testing"

	"example.com/hopscotch/internal/proto/threshold"
	"example.com/hopscotch/internal/record"
)

const needed = 3

var network = record.Hash{1}

func boxOf(id uint16) record.Box { return record.Seed{byte(id)}.Box() }

// newKey deals a key to holders 1 to 7.
func newKey() (key []Dealing) {
	var holders []record.Member
	for id := uint16(1); id <= 7; id++ {
		holders = append(holders, record.Member{ID: id, Peer: record.Peer{Box: boxOf(id).Key()}})
	}
	for range needed {
		key = append(key, Deal(network, holders, needed))
	}
	return key
}

func answer(t testing.TB, key []Dealing, id uint16, q *Query) *Evaluation {
	e, err := Evaluate(network, key, id, boxOf(id), q.Blinded())
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// finish adds some holders' answers, of which only the last must give the value.
func finish(t testing.TB, q *Query, key []Dealing, ids ...uint16) (value record.Hash) {
	t.Helper()
	for i, id := range ids {
		var done bool
		if value, done = q.Add(id, answer(t, key, id, q)); done != (i == len(ids)-1) {
			t.Fatalf("after answer %d of %d, done is %v", i+1, len(ids), done)
		}
	}
	return value
}

func query(input string) *Query { return NewQuery([]byte(input), needed) }

func TestOneValueWhoeverAnswers(t *testing.T) {
	key, first, second := newKey(), query("a"), query("a")
	want := finish(t, first, key, 1, 2, 3)
	if finish(t, second, key, 7, 7, 4, 5) != want {
		t.Error("other holders give another value")
	}
	if first.Blinded() == second.Blinded() {
		t.Error("holders can tell that two queries have one input")
	}
	if finish(t, query("b"), key, 1, 2, 3) == want || finish(t, query("a"), newKey(), 1, 2, 3) == want {
		t.Error("the value does not depend on both the input and the key")
	}
}

func TestLiarsChangeNothing(t *testing.T) {
	key, own := newKey(), newKey()
	want := finish(t, query("a"), key, 1, 2, 3)
	for name, lie := range map[string]func(uint16, *Query) *Evaluation{
		"no key":           func(uint16, *Query) *Evaluation { return new(Evaluation) },
		"their own key":    func(id uint16, q *Query) *Evaluation { return answer(t, own, id, q) },
		"part of the key":  func(id uint16, q *Query) *Evaluation { return answer(t, key[:1], id, q) },
		"another point":    func(id uint16, _ *Query) *Evaluation { return answer(t, key, id, query("a")) },
		"another's shares": func(_ uint16, q *Query) *Evaluation { return answer(t, key, 1, q) },
	} {
		q := query("a")
		for _, id := range []uint16{6, 7} {
			if _, done := q.Add(id, lie(id, q)); done {
				t.Errorf("%s: two liars were believed", name)
			}
		}
		if finish(t, q, key, 1, 2, 3) != want {
			t.Errorf("%s: the value changed", name)
		}
	}
}

func TestBadPointsAreRefused(t *testing.T) {
	for _, point := range []threshold.Point{{}, {0xff}} {
		if _, err := Evaluate(network, newKey(), 1, boxOf(1), point); err == nil {
			t.Errorf("%x was evaluated", point)
		}
	}
}

// BenchmarkQuery is the work of the asker and three holders together.
func BenchmarkQuery(b *testing.B) {
	key := newKey()
	for b.Loop() {
		finish(b, query("a"), key, 1, 2, 3)
	}
}
