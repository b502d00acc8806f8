package plan

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

// The fake relays of scenario.FakeRelays.
const (
	// FakeAddresses is how many addresses they have. Each is in a wide network
	// of its own, which is the censor's best choice.
	FakeAddresses = 10
	// Twice the honest relays is enough to swamp a reserve that lets them all in.
	fakesPerHonest = 2
	maxFakes       = 2000
	// fakeGap is about what a cheap puzzle and a visit to the enroller take.
	fakeGap = 25 * time.Millisecond
	// fakeOctet is a third octet that no member's or client's address has.
	fakeOctet = 255
)

// addFakes comes last in a plan, so that the other members are the same without it.
func (p *Plan) addFakes() {
	if !p.Scenario.Censor.Uses(scenario.FakeRelays) || p.Layout.Shared() {
		return
	}
	for n := range min(fakesPerHonest*p.Scenario.Population.Relays, maxFakes) {
		ip := netip.AddrFrom4([4]byte{127, byte(1 + n%FakeAddresses), fakeOctet, p.Layout.Octet})
		m := &Member{
			Role: scenario.Relay, Index: len(p.members[scenario.Relay]), Hostile: true, Fake: true,
			Addr: netip.AddrPortFrom(ip, p.Layout.Port+uint16(n/FakeAddresses)), Source: ip,
			Born: p.Scenario.Censor.Wake.Duration + time.Duration(n)*fakeGap, churns: Never, gone: Never,
		}
		m.Origin = m
		p.enlist(m)
	}
}
