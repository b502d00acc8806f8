package relay

import (
	"encoding/json"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"testing"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/uplink"
)

// A client can load a relay on udp until it is judged gone, so nobody is given that unasked.
func TestVolunteersWhoChooseNothingAreAMixOfTLSAndTCP(t *testing.T) {
	counts := map[door]int{}
	for i := range 900 {
		kind, ports := (&Config{Seed: recordtest.Seed("volunteer %d", i)}).openPorts(0, door{})
		counts[door{kind, min(ports[0], 1024)}]++
	}
	if onTLS, onTCP := counts[door{kinds.TLS, 443}], counts[door{kinds.TCP, 1024}]; onTLS < 550 || onTCP < 250 || onTLS+onTCP != 900 {
		t.Error("900 volunteers have", counts)
	}
}

func seedThatDraws(kind kinds.Kind) (seed record.Seed) {
	for kinds.Draw(seed) != kind {
		seed[0]++
	}
	return seed
}

func TestARelayKeepsItsDoorUnlessItsVolunteerChooses(t *testing.T) {
	seed := seedThatDraws(kinds.TCP)
	own := kinds.Port(seed)
	for name, c := range map[string]struct {
		cfg      Config
		given    uint16
		enrolled door
		kind     kinds.Kind
		ports    []uint16
	}{
		"a port is given":     {given: 443, kind: kinds.TLS, ports: []uint16{443}},
		"an address is given": {cfg: Config{Advertise: netip.MustParseAddrPort("192.0.2.1:443")}, kind: kinds.TLS, ports: []uint16{own}},
		"private":             {cfg: Config{Private: func() (record.Seed, error) { return seed, nil }}, kind: kinds.TLS, ports: []uint16{443, own}},
		"enrolled at 443":     {enrolled: door{kinds.TLS, 443}, kind: kinds.TLS, ports: []uint16{443, own}},
		"enrolled at its own": {enrolled: door{kinds.TLS, own}, kind: kinds.TLS, ports: []uint16{own}},
		"udp is chosen":       {cfg: Config{Carrier: kinds.UDP}, enrolled: door{kinds.TLS, 443}, kind: kinds.UDP, ports: []uint16{own}},
		"udp is given up":     {enrolled: door{kinds.UDP, own}, kind: kinds.TCP, ports: []uint16{own}},
	} {
		c.cfg.Seed = seed
		if kind, ports := c.cfg.openPorts(c.given, c.enrolled); kind != c.kind || !slices.Equal(ports, c.ports) {
			t.Errorf("%s: %v at %v, want %v at %v", name, kind, ports, c.kind, c.ports)
		}
	}
}

func TestARelayOfRevision2StaysTheSameRelay(t *testing.T) {
	cfg := Config{Seed: seedThatDraws(kinds.TLS)}
	var old struct{ Link string }
	text, _ := os.ReadFile("testdata/revision2/data/relay.json")
	json.Unmarshal(text, &old)
	link, err := uplink.ParseLink(old.Link)
	if err != nil {
		t.Fatal(err)
	}
	saved := loadStore("testdata/revision2", link, slog.New(slog.DiscardHandler)).read()
	if kind, ports := cfg.openPorts(0, saved.Door); saved.Token == nil || kind != kinds.TCP || !slices.Equal(ports, []uint16{kinds.Port(cfg.Seed)}) {
		t.Errorf("it is now on %v at %v", kind, ports)
	}
}
