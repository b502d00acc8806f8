package lifeline_test

import (
	"testing"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/lifelinehttp"
)

// The front ends TLS, and so sees each call.
func TestACopyOfACallOpensNothing(t *testing.T) {
	knownbug.Open(t, 1239, "the copy opened a stream")
	s := start(t, lifeline.Config{})
	s.attach(0)
	call, _ := s.passOf(0).Call(s.ID(), s.listed.Box, portalNumber(0))
	front := gatewayhttp.New(s.listed.Front, new(host.Host).Dial)
	defer front.Close()
	if _, err := lifelinehttp.Open(t.Context(), front, call, []byte("the person's hello")); err != nil {
		t.Fatal(err)
	}
	if _, err := lifelinehttp.Open(t.Context(), front, call, []byte("the front's hello")); err == nil {
		t.Error("the copy opened a stream")
	}
}

func TestOthersPassesLeaveSomethingOfTheDay(t *testing.T) {
	knownbug.Open(t, 1453, "someone who has used nothing got")
	s := start(t, lifeline.Config{Limits: lifeline.Limits{Allowance: 1e6, Daily: 3e6, Rate: 1e9}})
	s.attach(0)
	for censor := range 100 {
		if conn, _, err := s.call(s.passOf(censor), portalNumber(0)); err == nil {
			echo(conn, 1e6)
			conn.Close()
		}
	}
	if _, _, err := s.call(s.passOf(100), portalNumber(0)); err == lifelinehttp.ErrBudget {
		t.Errorf("someone who has used nothing got %v", err)
	}
}
