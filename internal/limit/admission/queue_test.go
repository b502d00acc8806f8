package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

// A server is a queue before a made-up processor, which takes a millisecond for a job.
type server struct {
	queue
	now             time.Time
	served, refused []*job
	longest         time.Duration // that any job waited for its answer
}

// tick lets some jobs arrive, and serves one.
func (s *server) tick(arrivals ...Priority) {
	for _, p := range arrivals {
		s.note(&s.refused, s.add(&job{Priority: p}, s.now)...)
	}
	if s.len() > 0 {
		next, refused := s.take(s.now)
		s.note(&s.served, next)
		s.note(&s.refused, refused...)
	}
	s.now = s.now.Add(time.Millisecond)
}

func (s *server) note(outcome *[]*job, jobs ...*job) {
	for _, j := range jobs {
		*outcome, s.longest = append(*outcome, j), max(s.longest, s.now.Sub(j.arrived))
	}
}

func (s *server) servedOf(name string) (n int) {
	for _, j := range s.served {
		if j.Owner[0] == name {
			n++
		}
	}
	return n
}

func from(n int, known bool, owner ...string) []Priority {
	return slices.Repeat([]Priority{{Known: known, Owner: owner}}, n)
}

func TestEveryJobOfAnOverloadIsAnsweredInTime(t *testing.T) {
	var s server
	for range 2000 {
		s.tick(from(10, true, "crowd")...)
	}
	if len(s.served) != 2000 {
		t.Errorf("served %d in 2000 turns", len(s.served))
	}
	for s.len() > 0 {
		s.tick()
	}
	if answered := len(s.served) + len(s.refused); answered != 20_000 || s.longest > max(maxWait, maxPassed*time.Millisecond) {
		t.Errorf("answered %d, after up to %v", answered, s.longest)
	}
	if s.known.owners.Rotate() != nil {
		t.Error("an owner outlived its jobs")
	}
}

func TestAPauseIsNotOverload(t *testing.T) {
	var s server
	s.tick(from(maxPassed, true, "burst")...)
	s.now = s.now.Add(time.Hour)
	for s.len() > 0 {
		s.tick()
	}
	if len(s.refused) > 0 {
		t.Errorf("refused %d", len(s.refused))
	}
}

func TestAFloodFromManyHostsOfOneNetworkLeavesAModestOneUnharmed(t *testing.T) {
	var s server
	for i := range 2000 {
		var arrivals []Priority
		for host := range 100 {
			arrivals = append(arrivals, from(1, false, "flood", fmt.Sprint(i, host))...)
		}
		s.tick(append(from(i%5/4, false, "modest", "host"), arrivals...)...)
		if s.len() > maxWaiting {
			t.Fatalf("%d are waiting", s.len())
		}
	}
	if got := s.servedOf("modest"); got < 399 {
		t.Errorf("served %d of the modest network's 400", got)
	}
}

func TestAFloodFromManyNetworksLeavesABusyOwnerAShare(t *testing.T) {
	var s server
	random := rand.New(rand.NewPCG(1, 2))
	for range 4000 {
		arrivals := from(2, true, "gateway")
		for range 2 {
			arrivals = append(arrivals, from(1, true, fmt.Sprint(random.IntN(1000)))...)
		}
		random.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		s.tick(arrivals...)
	}
	if got := s.servedOf("gateway"); got < 4000/5 {
		t.Errorf("with half the demand it had %d turns of 4000", got)
	}
}

func TestKnownWorkGoesFirstButCannotShutOutTheRest(t *testing.T) {
	var s server
	for range 100 * unknownTurn {
		s.tick(append(from(5, true, "known"), from(5, false, "unknown")...)...)
	}
	if got := s.servedOf("unknown"); got != 100 {
		t.Errorf("unknown had %d turns, want 100", got)
	}
}

// Seven servers get ten times what they can serve, each in an order and with a
// delay of its own. An asker needs five. Were they to choose apart, 1 in 5,000 would get them.
func TestServersShedTheSameAskers(t *testing.T) {
	const turns = 5000
	random := rand.New(rand.NewPCG(1, 2))
	answers := map[uint16]int{}
	ranks := random.Perm(10 * turns)
	for range 7 {
		arrivals := make([][]Priority, turns+40)
		for i, rank := range ranks {
			at := i/10 + random.IntN(40)
			arrivals[at] = append(arrivals[at], Priority{Known: true, Owner: quota.Owner{"gateway"}, Rank: uint16(rank)})
		}
		var s server
		for _, jobs := range arrivals {
			s.tick(jobs...)
		}
		for _, j := range s.served {
			answers[j.Rank]++
		}
	}
	complete := 0
	for _, n := range answers {
		if n >= 5 {
			complete++
		}
	}
	if complete < turns*95/100 {
		t.Errorf("%d askers had five answers, of the %d that could have", complete, turns)
	}
}

func TestABurstThatHasRoomIsWorkedOff(t *testing.T) {
	var s server
	s.known.room = Room{Jobs: 5000, Wait: 8 * time.Second}
	s.tick(slices.Concat(from(5000, true, "gateway"), from(1000, false, "unknown"))...)
	for s.len() > 0 {
		s.tick()
	}
	if known, unknown := s.servedOf("gateway"), s.servedOf("unknown"); known != 5000 || unknown > 100 {
		t.Errorf("served %d known and %d unknown", known, unknown)
	}
}

// Each person needs four jobs in a row, and ten times too many come.
func TestAnOverloadedServerFinishesTheSeriesThatItBegins(t *testing.T) {
	const steps, ticks = 4, 20_000
	var s server
	s.makeRoom(Room{Jobs: 80_000, Wait: 8 * time.Second})
	rng, step, finished := rand.New(rand.NewPCG(1, 2)), map[*job]int{}, 0
	submit := func(n int) {
		j := &job{Priority: Priority{Known: true, Opening: n == 1, Owner: quota.Owner{"gateway"}, Rank: uint16(rng.Uint32())}}
		step[j] = n
		s.add(j, s.now)
	}
	for tick := range ticks {
		for range 2 + tick%2 {
			submit(1)
		}
		s.tick()
		if n := step[s.served[tick]]; n < steps {
			submit(n + 1)
		} else {
			finished++
		}
	}
	if most := ticks / steps; finished < most*95/100 {
		t.Errorf("%d people were served to the end, of a possible %d", finished, most)
	}
}

func TestAFloodOfFollowUpsCannotKeepEveryoneFromBeginning(t *testing.T) {
	var s server
	for range 8000 {
		s.tick(append(from(5, true, "flood"), Priority{Known: true, Opening: true, Owner: quota.Owner{"new"}})...)
	}
	if got := s.servedOf("new"); got < 1000 {
		t.Errorf("%d of 8,000 turns began a series", got)
	}
}
