package discover

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// One gateway's slow handshake can be the only measure of the line, and its trickle keeps the line looking busy.
func TestAGatewayCannotChooseHowLongItIsWaitedFor(t *testing.T) {
	p := path{Client: gatewayhttp.New(record.Gateway{URL: "https://gateway.example/"}, nil)}
	defer p.Close()
	began := time.Now()
	now, slow := began.Add(10*time.Second), &attempt{path: p, began: began}
	slow.sentAt.Store(&began)
	reading := line.Reading{RTT: 8 * time.Second, Heard: now}

	h := &hedging{open: []*attempt{slow}, untried: []path{p}}
	if due, _ := h.step(now, reading); due == nil {
		t.Error("after 10 s no other gateway is tried")
	}
	h = &hedging{open: []*attempt{slow}, answered: true, quickest: 100 * time.Millisecond}
	if _, wait := h.step(now, reading); wait > 0 {
		t.Error("it is still waited for, 10 s after another refused at once")
	}
}

// Only the last round waits for a distant server, so a gateway that always got it could always withhold that answer.
func TestNoGatewayAlwaysHasTheLastRound(t *testing.T) {
	for n := 2; n <= 5; n++ {
		var listed []record.Gateway
		for i := range n {
			listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
		}
		g, before := NewGateways(line.NewMeter(nil), nil, func() []record.Gateway { return listed }), ""
		for range 10 {
			for round := range maxRounds {
				g.promoteNth(round)
			}
			if g.order()[0] == before {
				t.Errorf("of %d gateways, one had it twice running", n)
			}
			before = g.order()[0]
			g.rotate()
		}
		g.Close()
	}
}

// The query must go on to the rounds that wait longer.
func TestOneBusyServerEndsNoQuery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.tamper = func(_ int, outcomes []message.Outcome) {
		clear(outcomes)
		outcomes[0] = message.Outcome{Delivery: message.Busy, RetryAfter: time.Second}
	}
	members := w.Roster().Members
	r := &round{number: 1, mayBeSilent: true, request: &message.Ping{}, want: 1, servers: []record.Peer{members[0].Peer, members[1].Peer}}
	if err := w.client.sendRound(t.Context(), r, nil); err != nil || !r.delivered {
		t.Errorf("got %v", err)
	}
}
