package relay

import (
	"fmt"
	"log/slog"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/uplink"
)

// The relay's dealings with a portal are tested in package portal.

func TestMonthlyCapStartsAfresh(t *testing.T) {
	now := time.Date(2030, time.January, 31, 23, 0, 0, 0, time.UTC)
	m := newMeter(Caps{MonthlyBytes: 100}, &store{state: savedState{usage: usage{Month: "2030-01", Bytes: 100}}}, func() time.Time { return now }, nil)
	if !m.spent() {
		t.Error("the saved count was ignored")
	}
	if now = now.Add(time.Hour); m.spent() {
		t.Error("February began with January's count")
	}
}

func TestTightestCapIsToldToSeating(t *testing.T) {
	for caps, want := range map[Caps]uint32{
		{}:                             0,
		{Clients: 50}:                  50,
		{Clients: 500, Rate: 1 << 20}:  128,
		{Clients: 50, MonthlyBytes: 1}: 1,
	} {
		if got := caps.users(); got != want {
			t.Errorf("%+v: %d users, want %d", caps, got, want)
		}
	}
}

func TestPortalCannotDriveTheTerminal(t *testing.T) {
	if _, reason := describe(&uplink.Status{State: message.Reserve, Reason: "\x1b[2J"}, 0, ""); strings.Contains(reason, "\x1b") {
		t.Errorf("%q", reason)
	}
}

func TestASavedLeaseIsNeverShortened(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Now().Add(-time.Hour)))
	seated := council.Seat(1, 0, record.Region{}, 0, 1)
	now, lease := time.UnixMilli(time.Now().UnixMilli()), council.Params().Lease
	s := &seat{
		instance: &instance{relay: &relay{clock: new(host.Host).NewClock()}, Identity: Identity{Signer: seated.Signer, Contact: seated.Contact}},
		network:  council.Network, grant: seated.Registration.Grant, endorsements: seated.Registration.Endorsements,
		sealed: seated.Registration.Sealed, savedUntil: now.Add(lease),
	}
	if err := s.signIfDue(now.Add(-4*time.Minute), false); err != nil || s.pending.entry.Expires().Before(s.savedUntil) {
		t.Errorf("with its clock put back, it signed %+v: %v", s.pending, err)
	}
}

func TestAVolunteerNeedNotChoose(t *testing.T) {
	seed := recordtest.Seed("volunteer")
	port := kinds.Port(seed)
	type choice struct {
		carrier        kinds.Kind
		domain, listen string
	}
	for given, want := range map[choice]choice{
		{}:                                 {listen: ":"},
		{listen: "192.0.2.1:0"}:            {listen: "192.0.2.1:0"},
		{kinds.UDP, "", ":443"}:            {kinds.UDP, "", ":443"},
		{domain: "site.example"}:           {kinds.Web, "site.example", fmt.Sprint("127.0.0.1:", port)},
		{carrier: kinds.Web}:               {},
		{kinds.TCP, "site.example", ""}:    {},
		{domain: "https://site.example/"}:  {},
		{domain: strings.Repeat("a", 100)}: {},
	} {
		cfg := Config{Seed: seed, Carrier: given.carrier, Domain: given.domain, Listen: given.listen}
		var got choice
		if cfg.Complete() == nil {
			got = choice{cfg.Carrier, cfg.Domain, cfg.Listen}
		}
		if got != want {
			t.Errorf("%v became %v, want %v", given, got, want)
		}
	}
}

func TestOnlyAWebSitesSecretOutlastsAChangeOfAddress(t *testing.T) {
	seed := recordtest.Seed("volunteer")
	here, there := netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("192.0.2.2:443")
	if NewIdentity(seed, here, kinds.TCP, "").Contact.Secret == NewIdentity(seed, there, kinds.TCP, "").Contact.Secret {
		t.Error("two addresses have one secret")
	}
	if NewIdentity(seed, here, kinds.TCP, "").Contact.Secret == NewIdentity(seed, here, kinds.UDP, "").Contact.Secret {
		t.Error("two carriers have one secret")
	}
	a, b := NewIdentity(seed, here, kinds.Web, "site.example"), NewIdentity(seed, there, kinds.Web, "site.example")
	if a.Contact.Secret != b.Contact.Secret || a.Signer.Key() == b.Signer.Key() {
		t.Error("behind a web server, a move must keep the secret and change the relay's key")
	}
}

func TestANewLinkKeepsOnlyTheMonthsCount(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	old := uplink.Link{Enrollers: []string{"192.0.2.1:443"}}
	loadStore(dir, old, log).update(func(s *savedState) {
		s.Token, s.Enroller, s.Ingress.Addr, s.Siblings = []byte{1}, old.Enrollers[0], "192.0.2.2:443", []string{"192.0.2.3:443"}
		s.Month, s.Bytes = "2030-01", 100
	})
	if saved := loadStore(dir, old, log).read(); saved.Token == nil || saved.Siblings == nil {
		t.Errorf("the same link lost its state: %+v", saved)
	}
	for _, link := range []uplink.Link{{Operator: record.Key{1}, Enrollers: old.Enrollers}, {Enrollers: []string{"192.0.2.9:443"}}} {
		want := savedState{Link: link.String(), usage: usage{Month: "2030-01", Bytes: 100}}
		if saved := loadStore(dir, link, log).read(); !reflect.DeepEqual(saved, want) {
			t.Errorf("a new link has the notes %+v", saved)
		}
	}
}

// The status goes to the log, to a file and to the health check. A web relay's domain is its address.
func TestAWebRelaysDomainIsNotLogged(t *testing.T) {
	contact := record.Contact{Addr: netip.MustParseAddrPort("192.0.2.1:443"), Carrier: uint8(kinds.Web), Name: "site.example"}
	in := &instance{relay: &relay{saved: new(store), Config: Config{Carrier: kinds.Web}, doors: []door{{kinds.Web, 8080}}}, Identity: Identity{Contact: contact}}
	if _, reason := describe(&uplink.Status{Failing: true}, 0, in.advice()); strings.Contains(reason, contact.Name) {
		t.Error(reason)
	}
}
