package member

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

var now = time.Unix(1000, 0)

func TestWhatIsNews(t *testing.T) {
	relay, successor, registration := record.Key{1}, record.Key{2}, []byte{1}
	said := func(state fact.State, heard time.Duration) *fact.Signed {
		return &fact.Signed{Claim: fact.Claim{State: state, Heard: now.Add(heard)}}
	}
	for name, c := range map[string]struct {
		whole       message.Standing
		doubts, any bool // the client does not take the relay to be serving; it awaits no fact
		want        bool
	}{
		"nothing":                          {whole: message.Standing{Relay: relay, Record: registration}},
		"a fact that is too early":         {whole: message.Standing{Relay: relay, Fact: said(fact.Serving, 0)}},
		"the fact that is needed":          {whole: message.Standing{Relay: relay, Fact: said(fact.Serving, 1)}, want: true},
		"a fact, when none is awaited":     {whole: message.Standing{Relay: relay, Fact: said(fact.Serving, 1)}, any: true},
		"the portal doubts":                {whole: message.Standing{Relay: relay, Fact: said(fact.Unsure, 0)}, want: true},
		"it still does":                    {whole: message.Standing{Relay: relay, Fact: said(fact.Unsure, 1)}, doubts: true},
		"it no longer does":                {whole: message.Standing{Relay: relay, Fact: said(fact.Serving, 0)}, doubts: true, want: true},
		"a successor is due":               {whole: message.Standing{Prospect: message.Due}, want: true},
		"a successor is yet to register":   {whole: message.Standing{Relay: successor, Fact: said(fact.Serving, 1)}},
		"a successor has registered":       {whole: message.Standing{Relay: successor, Record: registration}, want: true},
		"the identity has been moved from": {whole: message.Standing{Relay: relay, Left: true}, want: true},
	} {
		q := &message.Question{Have: relay, Need: now, Hold: &message.Hold{Known: message.Summary{Relay: relay}, Serving: !c.doubts}}
		if c.any {
			q.Need = time.Time{}
		}
		if got := IsNews(q, &c.whole); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestNoQuestionIsHeldBeyondTheBound(t *testing.T) {
	if got := HoldFor(&message.Question{Hold: &message.Hold{For: time.Hour}}); got != message.MaxHold {
		t.Errorf("got %v", got)
	}
}

func TestReplaysCannotKeepAPersonsNextRequestOut(t *testing.T) {
	r := NewRoom[int](1000)
	request := func(signed time.Time, gateway string) *Waiter[int] {
		return &Waiter[int]{Identity: record.Key{1}, Signed: signed, Gateway: []string{gateway}}
	}
	for range 100 {
		r.Add(1, request(now, "hostile"))
	}
	next := request(now.Add(time.Millisecond), "honest")
	r.Add(1, next)
	for range 100 {
		r.Add(1, request(now, "hostile"))
	}
	if len(r.On(1)) != placesEach || !slices.Contains(r.On(1), next) {
		t.Errorf("%d wait, and the person's next is among them: %v", len(r.On(1)), slices.Contains(r.On(1), next))
	}
}

// A client sends the same bytes through a second gateway when the first is late, and that may be why it is.
func TestReplaysCannotKeepOutTheSameRequestThroughAnotherGateway(t *testing.T) {
	r := NewRoom[int](1000)
	replay := func() {
		for i := range 100 {
			r.Add(1, &Waiter[int]{Identity: record.Key{1}, Signed: now, Gateway: []string{"hostile", fmt.Sprint("hostile ", i)}})
		}
	}
	replay()
	hedge := &Waiter[int]{Identity: record.Key{1}, Signed: now, Gateway: []string{"honest", "honest 0"}}
	r.Add(1, hedge)
	replay()
	if len(r.On(1)) != placesEach || !slices.Contains(r.On(1), hedge) {
		t.Errorf("%d wait, and the honest copy is among them: %v", len(r.On(1)), slices.Contains(r.On(1), hedge))
	}
}

func TestARoomAgreesWithAList(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), NewRoom[uint64](200)
	var list []*Waiter[uint64]
	for step := range 20_000 {
		var gone *Waiter[uint64]
		if len(list) == 0 || random.IntN(10) < 2+6*(step/1000%2) {
			w := &Waiter[uint64]{
				Identity: record.Key{byte(random.IntN(12))}, Gateway: []string{string(rune(random.IntN(3)))}, Request: random.Uint64N(5),
				Signed: now.Add(time.Duration(random.IntN(1000))), Until: now.Add(time.Duration(random.Int64())),
			}
			list, gone = append(list, w), r.Add(w.Request, w)
		} else if gone = list[random.IntN(len(list))]; !r.Remove(gone) {
			t.Fatal("one was lost")
		}
		if gone != nil && r.Remove(gone) {
			t.Fatal("one would be answered twice")
		}
		list = slices.DeleteFunc(list, func(w *Waiter[uint64]) bool { return w == gone })
		waiting := 0
		for home := range r.Homes() {
			for _, w := range r.On(home) {
				if waiting++; w.Request != home || !slices.Contains(list, w) || w.Until.Before(r.Next().Until) {
					t.Fatalf("step %d: %+v waits on home %d", step, w, home)
				}
			}
		}
		if waiting != len(list) {
			t.Fatalf("step %d: %d wait, want %d", step, waiting, len(list))
		}
	}
}
