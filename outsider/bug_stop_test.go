//go:build audit

package main

import (
	"testing"
	"time"
)

// A relay gave its withdrawals the whole of the 5 s within which it is to have stopped.
func TestBugARelayThatCannotWithdrawStopsLate(t *testing.T) {
	t.Parallel()
	t.Run("trigger", func(t *testing.T) {
		audit(t, shipped, func(s *stage) {
			_, _, relay := s.settled()
			s.hurt("stop", s.of("node")...)
			began := time.Now()
			s.hurt("term", relay)
			took := time.Since(began)
			s.expect("D29 a relay stops within 5 s", took <= 5*sec, "it took %v", took)
		})
	})
}
