package e2e

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// In these tests a whole network of bb53a529 is upgraded by the changelog's steps, while people use it and some are blocked.

func TestServersAreUpgradedFirstAndNobodyLosesAnything(t *testing.T) {
	tier.Timed(t)
	p := newPopulace(t)
	p.upgradeCouncil(map[int]*installation{1: p.blocked[0], 2: p.blocked[1], 4: p.blocked[2]})
	p.admitLatecomer(false)
	p.upgradeOtherServers()
	p.amendRevision()
	for _, m := range p.having("connect") {
		p.await(m, "is told to update", func(c condition) bool { return c.TooOld })
	}
	for _, m := range p.having("relay") {
		if m != p.private { // Those of bb53a529 never say so: bug 3401.
			p.awaitStatus(m.name, "too old for the network")
		}
	}
	p.onRelays(p.bystanders()...)
	if id := p.walletAt(p.latecomer).Identity; id != nil || p.walletAt(p.blocked[2]).Identity.Seed != p.before[p.blocked[2]].Identity.Seed {
		t.Error("an upgraded council gave an old client a home")
	}
	p.upgradeRelays()
	p.upgradeClients()
	p.takeStock()
}

func TestUsersAreUpgradedFirstAndNobodyLosesAnything(t *testing.T) {
	tier.Timed(t)
	p := newPopulace(t)
	p.upgradeClients()
	p.upgradeRelays()
	p.admitLatecomer(true)
	p.upgradeCouncil(map[int]*installation{0: p.blocked[0], 2: p.blocked[1], 4: p.blocked[2]})
	p.upgradeOtherServers()
	p.amendRevision()
	p.takeStock()
}

// A populace is the people of an estate, and what they had before its upgrade.
type populace struct {
	*estate
	inviter   *installation   // has spares, and a relay behind NAT
	guest     *installation   // shares that relay. It came by one invitation, and keeps another as its spare
	friend    *installation   // uses a private relay, and has a home of its own too
	stranded  *installation   // is cut off from all relays, has no spare, and has used some of its allowance on the lifeline
	blocked   []*installation // have spares. Each one's relay will be blocked
	latecomer *installation   // arrives with an invitation while the programs are mixed

	unused, used []string // invitations
	private      *installation
	privateLink  string
	unstrand     func()
	before       map[*installation]*clienttest.Wallet
	carriedMB    map[*installation]int
	gaps         map[*installation]*atomic.Int64
}

func (p *populace) bystanders() []*installation { return []*installation{p.inviter, p.guest, p.friend} }

func newPopulace(t *testing.T) *populace {
	need(t, "git")
	c := newCountry(t)
	old, err := revision3["bb53a529"]()
	check(t, err)
	p := &populace{estate: c.foundEstate(old), before: map[*installation]*clienttest.Wallet{}, carriedMB: map[*installation]int{}, gaps: map[*installation]*atomic.Int64{}}
	p.awaitWell(p.having("council")...)

	// Until these two have a home there are only relays behind NAT. The others' routers cannot punch a hole.
	for range 4 {
		p.start(p.installAtHome("relay", keepsPorts, p.volunteers, "--carrier", "punch"))
	}
	p.awaitWell(p.having("relay")...)
	join := func(router nat, args ...string) *installation {
		m := p.installAtHome("connect", router, args...)
		p.start(m)
		p.onRelays(m)
		return m
	}
	p.inviter = join(movesPorts, p.users)
	var invitations []string
	for range 6 {
		invitations = append(invitations, p.printed(p.inviter, "invite"))
	}
	p.used, p.unused = invitations[:3], invitations[3:]
	p.guest = join(keepsPorts, p.used[0], "--puzzle-cap", "1ns")
	for i := range 12 {
		p.start(p.installOpenRelay("--carrier", []string{"tls", "tcp", "udp"}[i%3]))
	}
	p.private = p.installOpenRelay("--private", "--carrier", "tls")
	p.start(p.private)
	p.awaitWell(slices.DeleteFunc(slices.Clone(p.machines), func(m *installation) bool { return m.role == "connect" })...)
	for range 3 {
		p.blocked = append(p.blocked, join(randomPorts, p.users))
	}
	p.friend, p.stranded = join(randomPorts, p.users), join(randomPorts, p.used[1], "--puzzle-cap", "1ns")

	p.relaunch(p.guest, p.used[2])
	p.awaitWallet(p.guest, "a claimed invitation", func(w *clienttest.Wallet) bool { return len(w.Spares) == 1 && w.Spares[0].Claimed })
	for _, m := range append([]*installation{p.inviter, p.friend}, p.blocked...) {
		p.awaitWallet(m, "all its spares", func(w *clienttest.Wallet) bool { return len(w.Spares) == clienttest.Spares })
	}
	p.privateLink = p.printed(p.private, "share")
	p.relaunch(p.friend, p.privateLink)

	p.awaitWallet(p.stranded, "a pass", func(w *clienttest.Wallet) bool { return w.Pass != nil })
	p.unstrand = p.block(p.stranded, p.having("relay")...)
	p.await(p.stranded, "is on the lifeline", func(c condition) bool { return c.Lifeline })
	check(t, p.stranded.fetch("/big"))
	for _, m := range append(p.bystanders(), p.blocked...) {
		check(t, m.fetch("/big"))
	}
	if p.relayOf(p.inviter).at == 0 || p.relayOf(p.friend) != p.private {
		t.Fatal("the relays behind NAT or the private one are not in use")
	}
	for _, m := range p.having("connect") {
		p.before[m], p.gaps[m] = p.walletAt(m), p.watch(m)
	}
	return p
}

// relaunch starts a client again with another link.
func (p *populace) relaunch(m *installation, link string) {
	p.halt(m)
	m.args[0] = link
	p.start(m)
	p.onRelays(m)
}

// upgrade restarts one machine with this tree's program.
func (p *populace) upgrade(m *installation) {
	p.halt(m)
	if m.role == "relay" {
		p.carriedMB[m] = p.conditionOf(m).MonthMB
	}
	m.updated = true
	p.start(m)
}

// upgradeCouncil takes the members in turn. A client is blocked once so many have been upgraded, and has time to try a move.
func (p *populace) upgradeCouncil(blockAfter map[int]*installation) {
	blockAny := func(upgraded int) {
		m := blockAfter[upgraded]
		if m == nil {
			return
		}
		p.block(m, p.relayOf(m))
		moved := holdsWithin(20*time.Second, func() bool { return p.walletAt(m).Identity.Seed != p.before[m].Identity.Seed })
		p.t.Logf("blocked with %d members upgraded: moved within 20 s: %v; %+v", upgraded, moved, p.conditionOf(m))
	}
	blockAny(0)
	for i, m := range p.having("council") {
		p.upgrade(m)
		p.awaitWell(m)
		blockAny(i + 1)
		p.onRelays(p.bystanders()...)
	}
}

func (p *populace) upgradeOtherServers() {
	for _, role := range []string{"gateway", "portal", "lifeline", "node"} {
		for _, m := range p.having(role) {
			p.upgrade(m)
			p.awaitWell(m)
			p.onRelays(p.bystanders()...)
		}
	}
}

// upgradeRelays takes those in reserve first, so that the others' people have successors, as they would if volunteers took days.
// One relay in three on tls is then out of reach of older programs, so nothing here waits for that carrier.
func (p *populace) upgradeRelays() {
	inReserve := map[bool][]*installation{}
	for _, m := range p.having("relay") {
		idle := p.conditionOf(m).State == "reserve"
		inReserve[idle] = append(inReserve[idle], m)
	}
	for _, relays := range [][]*installation{inReserve[true], inReserve[false]} {
		for _, m := range relays {
			p.upgrade(m)
		}
		p.awaitWell(slices.DeleteFunc(relays, func(m *installation) bool { return slices.Contains(m.args, "tls") })...)
	}
	p.onRelays(p.inviter, p.guest)
}

func (p *populace) upgradeClients() {
	for _, m := range p.having("connect") {
		p.upgrade(m)
	}
	p.onRelays(p.bystanders()...)
}

func (p *populace) admitLatecomer(updated bool) {
	p.latecomer = p.installAtHome("connect", randomPorts, p.unused[0], "--puzzle-cap", "1ns")
	p.latecomer.updated = updated
	p.start(p.latecomer)
	housed := holdsWithin(10*time.Second, func() bool { return p.walletAt(p.latecomer).Identity != nil })
	p.t.Logf("the latecomer had a home within 10 s: %v; %+v", housed, p.conditionOf(p.latecomer))
}

func (p *populace) amendRevision() {
	founded := p.tool("fetch", p.users)
	file := p.write("fetched.json", founded)
	amendment := p.write("amendment", p.tool("amend", "--network", file, "--min-revision", fmt.Sprint(record.OldestRevision)))
	for _, m := range p.having("council") {
		p.printedBy(binary(p.t, "approve"), "approve", "--dir", p.dirOf(m), "--network", file, "--yes", amendment)
	}
	if !holdsWithin(patience, func() bool { return p.tool("fetch", p.users) != founded }) {
		p.t.Fatal("the amendment did not pass")
	}
}

// takeStock holds each home, voucher, invitation and count to what it was. A block costs one voucher, and nothing else costs any.
func (p *populace) takeStock() {
	t := p.t
	p.onRelays(slices.Concat(p.bystanders(), p.blocked, []*installation{p.latecomer})...)
	p.countsAreKept()
	for _, m := range p.having("connect") {
		if p.gaps[m] != nil {
			t.Logf("%s went without a page for at most %v", m.name, time.Duration(p.gaps[m].Load()).Round(time.Second))
		}
	}
	council := p.having("council")
	for _, m := range council { // Each loads what it saved across the change of rules.
		p.halt(m)
	}
	p.start(council...)
	p.awaitWell(council...)

	r := p.requester(p.inviter)
	var homes, held, kept, paid int
	for m, before := range p.before {
		after := p.walletAt(m)
		was, is := ownIdentity(before), ownIdentity(after)
		switch {
		case is.Seed == was.Seed && is.Home == was.Home:
			homes++
		case !slices.Contains(p.blocked, m):
			t.Errorf("%s lost its home", m.name)
		}
		home, err := p.checkIn(r, is.Seed)
		if err != nil || home != is.Home {
			t.Errorf("the council has lost the home of %s: %v", m.name, err)
		}
		for _, spare := range before.Spares {
			held++
			_, err := p.checkIn(r, spare.Seed)
			switch {
			case spare.Seed == is.Seed:
				paid++
			case !errors.Is(err, clienttest.ErrUnknown):
				t.Errorf("a spare of %s has been spent: %v", m.name, err)
			case !slices.ContainsFunc(after.Spares, func(s clienttest.Spare) bool { return s.Seed == spare.Seed && s.Claimed == spare.Claimed }):
				t.Errorf("%s has lost a spare", m.name)
			default:
				p.redeem(r, spare, nil)
				kept++
			}
		}
	}
	t.Logf("of %d homes %d are kept; of %d spares %d are still good, and %d paid for blocks", len(p.before), homes, held, kept, paid)
	if paid == 0 || homes+paid != len(p.before) {
		t.Error("each block must cost one of the spares from before the upgrade")
	}

	arrive := func(link string) *installation {
		m := p.installAtHome("connect", keepsPorts, link, "--puzzle-cap", "1ns")
		m.updated = true
		p.start(m)
		return m
	}
	for _, link := range append(slices.Clone(p.unused[1:]), p.privateLink) {
		p.onRelays(arrive(link))
	}
	for _, link := range append(slices.Clone(p.used), p.unused[0]) {
		p.awaitStatus(arrive(link).name, "This invitation has already been used")
	}
}

// countsAreKept checks the lifeline's account of the stranded client's old pass, and the volunteers' counts.
func (p *populace) countsAreKept() {
	eventually(p.t, "the stranded client has a page", func() error { return p.stranded.fetch("/") })
	p.await(p.stranded, "knows its balance", func(c condition) bool { return c.Lifeline && c.LifelineMB > 0 })
	if left := p.conditionOf(p.stranded).LifelineMB; left > allowanceMB-bigPage/1e6 {
		p.t.Errorf("the lifeline has forgotten what a pass had used: %d MB of %d are left", left, allowanceMB)
	}
	p.unstrand()
	p.onRelays(p.stranded)
	total := 0
	for m, before := range p.carriedMB {
		total += before
		if after := p.conditionOf(m).MonthMB; after < before {
			p.t.Errorf("%s had carried %d MB, and now says %d", m.name, before, after)
		}
	}
	if total < 6*bigPage/1e6 {
		p.t.Errorf("the old relays had counted only %d MB", total)
	}
}

// checkIn returns the home that the council has for an identity, or ErrUnknown.
func (p *populace) checkIn(r *clienttest.Requester, seed record.Seed) (home record.Home, verdict error) {
	eventually(p.t, "the council answers a check-in", func() error {
		answer, err := r.RequestHome(p.t.Context(), clienttest.HomeRequest{Identity: &clienttest.Identity{Seed: seed}})
		if errors.Is(err, clienttest.ErrUnknown) {
			verdict = err
			return nil
		}
		if err == nil {
			home = answer.Identity.Home
		}
		return err
	})
	return home, verdict
}

func ownIdentity(w *clienttest.Wallet) *clienttest.Identity {
	if w.Private {
		return w.Parked
	}
	return w.Identity
}
