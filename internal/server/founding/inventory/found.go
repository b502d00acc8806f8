package inventory

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/server/founding"
)

// safeguards are what a public network needs. Founders may go without one only by naming it.
var safeguards = []struct {
	name, lack string
	holds      func(*Inventory) bool
}{
	{"independence", "one party has a third of the council, so it alone can stop the network: have four parties run a member each", func(inv *Inventory) bool {
		members, seats := inv.withRole("council"), map[string]int{}
		return !slices.ContainsFunc(members, func(s *Server) bool { seats[s.Party]++; return 3*seats[s.Party] >= len(members) })
	}},
	{"fronts", "the gateways have under two fronts, so one rule at the border shuts newcomers out: list more", func(inv *Inventory) bool {
		names := map[string]bool{"": true}
		for _, s := range inv.withRole("gateway") {
			for _, way := range s.Ways() {
				names[strings.ToLower(way.Front)] = true
			}
		}
		return len(names) > 2
	}},
	{"addresses", `no address was found for a server's first front, so poisoned DNS blocks it: check the names, and run "hopscotchd prepare" again where it said so`, func(inv *Inventory) bool {
		return !slices.ContainsFunc(inv.Servers, func(s *Server) bool {
			return s.Descriptor != nil && schedule.PublicName(frontIn(*s.Descriptor)) != "" && !frontIn(*s.Descriptor).IP.IsValid()
		})
	}},
	{"zone", "no gateway has a zone, so nobody gets in while all fronts are blocked: give one a zone", func(inv *Inventory) bool {
		return slices.ContainsFunc(inv.Servers, func(s *Server) bool { return s.Zone != "" })
	}},
	{"lifeline", "there is no lifeline, so people are offline while a relay is in doubt: add one", func(inv *Inventory) bool {
		return len(inv.withRole("lifeline")) > 0
	}},
	{"separation", "one party runs a lifeline and a portal, so it sees both who people are and where they go: give the lifeline to another", func(inv *Inventory) bool {
		return !slices.ContainsFunc(inv.withRole("lifeline"), func(s *Server) bool { return len(inv.Portals(s.Party)) > 0 })
	}},
	{"stun", "under three STUN servers are listed on different hosts, so volunteers behind NAT cannot help safely: list five", func(inv *Inventory) bool {
		hosts := map[string]bool{}
		for _, d := range inv.stun {
			name, _, _ := net.SplitHostPort(d.STUN)
			hosts[strings.ToLower(name)] = true
		}
		return len(hosts) >= 3
	}},
	{"nodes", "fewer /16s have a node than min-nodes, which is 8 unless you set it: add nodes at other providers", func(inv *Inventory) bool {
		prefixes := map[netip.Prefix]bool{}
		for _, s := range inv.withRole("node") {
			prefixes[record.WidePrefix(s.Address.Addr())] = true
		}
		return len(prefixes) >= int(inv.params.MinNodes)
	}},
}

func checkSafeguard(name string) error {
	var names []string
	for _, s := range safeguards {
		names = append(names, s.name)
	}
	if !slices.Contains(names, name) {
		return fmt.Errorf("write one of %s", strings.Join(names, ", "))
	}
	return nil
}

// Check reports what a new network would lack, apart from keys.
func (inv *Inventory) Check(now time.Time) (err error) {
	for _, role := range []string{"council", "gateway", "portal"} {
		if len(inv.withRole(role)) == 0 {
			err = errors.Join(err, fmt.Errorf("a network needs a [%s.NAME]", role))
		}
	}
	if inv.params.Genesis.After(now) {
		err = errors.Join(err, fmt.Errorf("the day of founding has not begun in UTC: write founded = %s, or mend this machine's clock", now.UTC().Format(time.DateOnly)))
	}
	return errors.Join(err, inv.CheckSafeguards())
}

// CheckSafeguards reports those that are neither met nor waived. An inventory with a link
// may leave servers out, and then can disprove only separation.
func (inv *Inventory) CheckSafeguards() (err error) {
	for _, s := range safeguards {
		if (inv.Link == nil || s.name == "separation") && !slices.Contains(inv.without, s.name) && !s.holds(inv) {
			err = errors.Join(err, fmt.Errorf("%s, or write without = [%q] above the first heading", s.lack, s.name))
		}
	}
	return err
}

// Found returns the new network. That depends only on what the inventory says, and not on its order.
func (inv *Inventory) Found(now time.Time) (*record.Network, error) {
	err := inv.Check(now)
	var descriptors []founding.Descriptor
	var unprepared []string
	for _, s := range inv.Servers {
		switch {
		case s.Role == "node":
		case s.Descriptor == nil:
			unprepared = append(unprepared, s.Name)
		case !s.Fits(*s.Descriptor):
			err = errors.Join(err, atLine(s.line, `%s has changed since it was prepared: delete [key.%[1]s], and run "hopscotchd prepare" there again`, s.Name))
		default:
			descriptors = append(descriptors, *s.Descriptor)
			err = errors.Join(err, inv.checkOperator(s))
		}
	}
	if unprepared != nil {
		err = errors.Join(err, fmt.Errorf(`keys are missing: run "hopscotchd prepare" on %s, and add what it prints. If the network runs already, add its link instead`, strings.Join(unprepared, ", ")))
	}
	if err != nil {
		return nil, err
	}
	return founding.Found(inv.params, append(descriptors, inv.stun...))
}

// checkOperator fails if s is a portal, and shares its operator's key with other earlier ones than its party's.
func (inv *Inventory) checkOperator(s *Server) error {
	portals := inv.withRole("portal")
	for _, o := range portals[:max(slices.Index(portals, s), 0)] {
		if o.Descriptor != nil && (o.Party == s.Party) != (o.Descriptor.Portal.Operator == s.Descriptor.Portal.Operator) {
			return atLine(s.line, "%s and %s must have the same operator.key if one party runs them, and otherwise not", s.Name, o.Name)
		}
	}
	return nil
}

// Fits reports whether a descriptor of s's role has the addresses that the inventory gives.
func (s *Server) Fits(d founding.Descriptor) bool {
	if d.Member != nil {
		return d.Member.Addr == s.Address.String() && d.Member.ConsensusAddr == s.Ports()[1].String()
	}
	want, got := s.Ways()[0], frontIn(d)
	return got.URL == want.URL && got.Front == want.Front && got.Addr == want.Addr && got.Zone.Name == s.Zone &&
		(got.Pin != record.Hash{}) == (s.URL != "" && s.Fronts == nil) && (d.Lifeline == nil || d.Lifeline.Addr == s.Address.String())
}

// frontIn returns that of a gateway or a lifeline, and otherwise zero.
func frontIn(d founding.Descriptor) record.Gateway {
	if d.Gateway != nil {
		return *d.Gateway
	} else if d.Lifeline != nil {
		return d.Lifeline.Front
	}
	return record.Gateway{}
}
