//go:build audit

package main

// What the council does after it has been cut off from a portal, or from the nodes, for five epochs.

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func (s *stage) portalOf(relay *proc) *proc {
	for _, p := range s.of("portal") {
		if bytes.Contains(must(os.ReadFile(filepath.Join(relay.data(), "relay.json"))), []byte(`"enroller": "`+p.addr)) {
			return p
		}
	}
	panic("the relay has no portal")
}

// A portal cannot reach the council, but goes on serving. Its relay never fails, and never stops
// carrying the client's downloads. Still the home is given a second relay.
func TestCaseAWorkingRelayIsKeptAfterAPartition(t *testing.T) {
	t.Parallel()
	const epoch = 6 * sec
	for name, epochs := range map[string]time.Duration{"control": 3, "trigger": 8} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{epoch, 4, 8, 14, 1}, func(s *stage) {
				user := s.connect(s.link)
				first := s.serving(s.homeOf(user))
				need(first != nil && s.online(user, 30*sec), "the client is online")
				s.busyUser(user)
				time.Sleep(epoch)
				during(epochs*epoch, s.apart([]*proc{s.portalOf(first)}, s.of("council")))
				time.Sleep(epoch)
			})
		})
	}
}

// The council cannot reach the nodes, which go on serving. It forgets them all, and then issues directories
// as soon as one node is back. Three days later, every region has that node as its only replica.
func TestCaseTheFirstNodeBackIsNotTheOnlyReplica(t *testing.T) {
	t.Parallel()
	const epoch = 6 * sec
	for name, epochs := range map[string]time.Duration{"control": 3, "trigger": 8} {
		t.Run(name, func(t *testing.T) {
			audit(t, plan{epoch, 4, 8, 4, 1}, func(s *stage) {
				user, nodes := s.connect(s.link), s.of("node")
				h := s.homeOf(user)
				one, rest := s.apart(nodes[:1], s.of("council")), s.apart(nodes[1:], s.of("council"))
				during(epochs*epoch, one)
				during(epoch, rest)
				time.Sleep(2 * epoch)
				alone := 0
				first := s.epochAt(now())
				for e := first; e < first+s.ahead; e++ {
					replicas := s.replicasOf(h.secret, e)
					s.expect("U3 a shard has eight replicas", len(replicas) == shardSize, "epoch %d has %d", e, len(replicas))
					if len(replicas) == 1 && alone == 0 {
						alone = e
					}
				}
				if alone == 0 {
					return
				}
				time.Sleep(time.Until(time.UnixMilli(s.roster.start(alone))))
				only := s.replicasOf(h.secret, alone)
				s.remark("in epoch %d all eight nodes are well: %s", alone, s.lookUp(user).printed())
				back := s.hurt("kill-empty", only...)
				f := s.lookUp(user)
				s.expect("U3 a shard has eight replicas", f.Code == 0, "a lookup works with only %s down: %s", only[0].name, f.printed())
				back()
			})
		})
	}
}

// A relay gave its withdrawals the whole of the 5 s within which it is to have stopped.
func TestCaseARelayThatCannotWithdrawStopsPromptly(t *testing.T) {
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
