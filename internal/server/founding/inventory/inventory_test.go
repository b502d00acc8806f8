package inventory

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

var now = time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)

// example returns the shipped inventory, with the keys that its machines would make.
func example(t testing.TB) string {
	text, err := os.ReadFile("../../../../deploy/inventory.toml")
	if err != nil {
		t.Fatal(err)
	}
	inv, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range inv.Servers {
		seed, front := record.Seed{}.Derive(s.Name), s.Ways()[0]
		var d founding.Descriptor
		switch s.Role {
		case "council":
			d.Member = &record.Member{Peer: seed.Peer(s.Address.String()), ConsensusAddr: s.Ports()[1].String()}
		case "gateway":
			front.Zone.Name, d.Gateway = s.Zone, &front
		case "portal":
			d.Portal = &record.Portal{Key: seed.Signer().Key(), Operator: record.Key{1}}
		case "lifeline":
			d.Lifeline = &record.Lifeline{Peer: seed.Peer(s.Address.String()), Front: front}
		default:
			continue
		}
		text = append(text, s.KeyLines(d)...)
	}
	return string(text)
}

func found(text string) (*record.Network, error) {
	inv, err := Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return inv.Found(now)
}

func TestEveryCopyOfAnInventoryMakesOneNetwork(t *testing.T) {
	text := example(t)
	first, err := found(text)
	if err != nil {
		t.Fatal(err)
	}
	sections := strings.Split(text, "\n[")
	slices.Reverse(sections[1:])
	for name, other := range map[string]string{
		"reordered":            strings.Join(sections, "\n["),
		"with Windows's lines": strings.ReplaceAll(text, "\n", "\r\n"),
		"pasted from mail":     strings.NewReplacer("\n", "\r", " ", "\u00a0").Replace(text),
		"with a time zone":     strings.Replace(text, "2026-01-01", "2026-01-01T01:00:00+12:00", 1),
	} {
		if n, err := found(other); err != nil || n.ID() != first.ID() {
			t.Errorf("%s, it makes another network: %v", name, err)
		}
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	text := example(t)
	for _, c := range []struct{ old, new, want string }{
		{`zone = "b.`, `zones = "b.`, `"zones" is not known here`},
		{`zone = "b.`, `Zone = "b.`, `"Zone" is not known here`},
		{`zone = "b.example.net`, `zone = "a.example.org`, "the server at line"},
		{`[lifeline.l1]`, `[lifelines.l1]`, `"lifelines" is not known here`},
		{`[council.c2]`, `[council.c1]`, "Key 'council.c1' has already been defined"},
		{`[portal.p2]`, `[portal.c2]`, "the server at line"},
		{`[portal.p2]`, `[[portal.p2]]`, `"p2" must be a heading`},
		{"[council.c4]\nparty = \"dee\"", `[council.c4]`, "party is missing"},
		{`"192.0.2.2"`, `"192.0.2.1:7101"`, "the server at line"},
		{`"10.2.0.1"`, `"10.1.0.1:7300"`, "the server at line"},
		{`"10.2.0.1"`, `"10.2.0.1:9724"`, "port 9724 is for its metrics"},
		{`"10.2.0.1"`, `"2001:db8::2"`, "none of the monitors"},
		{`"192.0.2.2"`, `"192.0.2.256"`, "address: write the machine's public IP"},
		{`"192.0.2.2"`, `“192.0.2.2”`, "expected value"},
		{`"192.0.2.2"`, `7100`, `"address" must be text`},
		{`"192.0.2.22"`, `"192.0.2.12"`, "the server at line"},
		{`"10.5.0.1"`, `"0.0.0.0"`, "address: write"},
		{`address = "192.0.2.22"`, `ingress = "192.0.2.99:443"`, "the other parties must not learn"},
		{`"https://g2.`, `"http://g2.`, "url: write it as https"},
		{`"https://g2.`, `"https://a;b.`, "url: write one name"},
		{`"news.example"`, `"news.example, x.example"`, "fronts: item 2: write one name"},
		{`["wiki.example"]`, `"wiki.example"`, `"fronts" must be a list`},
		{`["wiki.example"]`, `[]`, "give either fronts"},
		{`2026-01-01`, `"01/02/2026"`, `"founded" must be a date`},
		{`# link = `, `link = `, "link: the link is damaged"},
		{`# link = `, `without = ["zones"] #`, "without: item 1: write one of"},
		{`[key.p2]`, `[key.p3]`, `no server has the name "p3"`},
		{`-server://a`, `-server://b`, "public: not a descriptor"},
	} {
		before, _, _ := strings.Cut(text, c.old)
		want := fmt.Sprintf("line %d: %s", 1+strings.Count(before, "\n"), c.want)
		if _, err := found(strings.Replace(text, c.old, c.new, 1)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s, no %q in: %v", c.new, want, err)
		}
	}
}

func TestANetworkIsNotFoundedOnStaleOrMissingKeys(t *testing.T) {
	text := example(t)
	for want, changed := range map[string]string{
		"c2 has changed":                        strings.Replace(text, `"192.0.2.2"`, `"192.0.2.9"`, 1),
		"g1 has changed":                        strings.Replace(text, `"shop.`, `"store.`, 1),
		`prepare" on l1,`:                       text[:strings.Index(text, "[key.l1]")],
		"p2 and p1 must have the same operator": strings.Replace(text, "p2]\nparty = \"cy", "p2]\nparty = \"bob", 1),
		"under three STUN":                      strings.Replace(text, "\nstun", "\n#", 1),
		"on different hosts":                    strings.NewReplacer(".net:3478", ".com:1", ".org:3478", ".com:2", "one.example:3478", "two.example:1").Replace(text),
		"has not begun in UTC":                  strings.Replace(text, "2026-01-01", "2030-02-01", 1),
	} {
		if _, err := found(changed); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("no %q in: %v", want, err)
		}
	}
}

func TestASafeguardIsWaivedOnlyByName(t *testing.T) {
	for name, weaken := range map[string]func(*Server){
		"independence": func(s *Server) { s.Party = strings.Replace(s.Party, "bob", "ann", 1) },
		"fronts":       func(s *Server) { s.Fronts = []string{"shop.example"} },
		"zone":         func(s *Server) { s.Zone = "" },
		"lifeline":     func(s *Server) { s.Role = strings.Replace(s.Role, "lifeline", "node", 1) },
		"separation": func(s *Server) {
			if s.Role == "lifeline" {
				s.Party = "cy"
			}
		},
		"addresses": func(s *Server) {
			if s.Role == "gateway" {
				s.Descriptor.Gateway.Front = "shop.abroad"
			}
		},
		"nodes": func(s *Server) {
			if s.Name == "n2" {
				s.setAddress("10.1.9.9")
			}
		},
	} {
		for _, waiver := range []string{"", fmt.Sprintf("without = [%q]", name)} {
			inv, err := Parse([]byte(waiver + "\n" + example(t)))
			if err != nil {
				t.Fatal(err)
			}
			for _, s := range inv.Servers {
				weaken(s)
			}
			if err := inv.Check(now); (err == nil) != (waiver != "") {
				t.Errorf("lacking %s, with %q: %v", name, waiver, err)
			}
		}
	}
}

func FuzzInventory(f *testing.F) {
	for _, seed := range []string{example(f), "", "council = 1", "[council]\na = 1\n[key]\na = 1", "[[key]]", "node = {a = {address = []}}", `"" = {"" = 1}`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if n, err := found(text); err == nil && n.Roster().Validate() != nil {
			t.Error("it founded a network that cannot run")
		}
	})
}

// Bug 4160.
func TestOnlyARunningGatewayMayLeaveItsFirstDomainOut(t *testing.T) {
	link := "link = \"" + record.Link{Network: record.Hash{1}, Gateways: []record.Gateway{{URL: "https://one.abroad/"}}}.String() + "\"\n"
	for _, c := range []struct {
		top, role, front string
		refused          bool
	}{
		{link, "gateway", "https://two.abroad/", false},
		{link, "gateway", "shop.abroad=https://two.abroad/", true},
		{link, "lifeline", "https://two.abroad/", true},
		{"founded = 2030-01-31\n", "gateway", "https://two.abroad/", true},
	} {
		_, err := Parse(fmt.Appendf(nil, "%s[%s.a]\nparty = \"ann\"\naddress = \"192.0.2.1\"\nurl = \"https://one.abroad/\"\nfronts = [%q]\n", c.top, c.role, c.front))
		if refused := err != nil && strings.Contains(err.Error(), "must lead to the url"); refused != c.refused || !refused && err != nil {
			t.Errorf("a %s with %s, under %.7s: %v", c.role, c.front, c.top, err)
		}
	}
}
