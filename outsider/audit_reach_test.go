//go:build audit

package main

// Schedules in which a portal keeps its uplinks, but cannot reach what its relays need.

import (
	"testing"
	"time"
)

// All packets from one portal's egress are dropped, so it cannot even ask its sibling for room.
func TestAuditADeadEgress(t *testing.T) {
	audit(t, plan{30 * sec, 4, 8, 6, seedOr(307)}, func(s *stage) {
		user := s.connect(s.link)
		relay := s.serving(s.homeOf(user))
		need(relay != nil && s.online(user, 30*sec), "the client is online")
		time.Sleep(16 * sec) // for the portals to find each other
		portal, began := s.portalOf(relay), time.Now()
		heal := s.sever([]*proc{portal}, s.of("council", "node", "portal"), "ip saddr "+portal.ips[2]+" drop")
		s.expect("D17 a relay leaves a dead egress", within(60*sec, func() bool { return s.portalOf(relay) != portal }), "%s has moved", relay.name)
		s.remark("the relay moved after %v", time.Since(began).Round(sec))
		s.expect("D17 a relay leaves a dead egress", s.online(user, 15*sec), "%s is online: %+v", user.name, user.status())
		s.remark("its user was online after %v", time.Since(began).Round(sec))
		s.expect("D14 a relay leaves a dead egress", within(20*sec, func() bool { return s.lookUp(user).lists(relay) }), "%s finds the same relay", user.name)
		heal()
		s.recovers([]*proc{user})
	})
}

// One portal reaches most nodes, but none of a relay's replicas. While its sibling does not either, the relay must stay.
func TestAuditAShardOutOfReach(t *testing.T) {
	audit(t, plan{6 * time.Hour, 4, 32, 4, seedOr(294)}, func(s *stage) {
		user := s.connect(s.link)
		h := s.homeOf(user)
		relay := s.serving(h)
		need(relay != nil && s.online(user, 30*sec), "the client is online")
		portal, replicas := s.portalOf(relay), s.replicasOf(h.secret, s.epochAt(now()))
		moved := func() bool { return s.portalOf(relay) != portal }
		healBoth := s.apart(s.of("portal"), replicas)
		s.expect("D14 a shard that no portal reaches moves no relay", !within(70*sec, moved), "%s has stayed", relay.name)
		heal, began := s.apart([]*proc{portal}, replicas), time.Now()
		healBoth()
		s.expect("D14 a relay moves to a portal that reaches its shard", within(70*sec, moved), "%s has moved", relay.name)
		s.remark("the relay moved after %v", time.Since(began).Round(sec))
		s.expect("D14 a relay moves to a portal that reaches its shard", within(20*sec, func() bool { return s.lookUp(user).lists(relay) }), "%s finds the same relay", user.name)
		heal()
		s.recovers([]*proc{user})
	})
}
