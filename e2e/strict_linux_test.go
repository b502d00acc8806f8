package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

// A connection is marked by the first bytes that leave. No others pass, until they are a TLS record's.
var onlyTLS = []string{
	"meta l4proto udp drop",
	"ct mark 1 accept",
	"iifname inside tcp doff 8 @th,256,16 0x1603 ct mark set 1 accept",
	"iifname inside tcp flags & syn == 0 ip length > 52 drop",
}

func TestAStrictLineCostsOnePuzzleForEachRelay(t *testing.T) {
	tier.Timed(t)
	for name, rules := range map[string][]string{
		"only ports 80 and 443":         {"iifname inside tcp dport != { 80, 443 } drop", "meta l4proto udp drop"},
		"only TLS":                      onlyTLS,
		"only TLS, except to the front": append([]string{"ip daddr " + countryGateway + " accept", "ip saddr " + countryGateway + " accept"}, onlyTLS...),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCountry(t)
			link := c.open()
			c.addDefaultRelays(3)
			c.addRelays(6, "--carrier", "tcp")                      // so that luck would not do
			other, err := net.Listen("tcp", countryGateway+":8443") // as many fronts do
			check(t, err)
			defer other.Close()
			go http.Serve(other, http.NotFoundHandler())
			c.censor(rules...)
			c.newcomer(link).getsInAndMoves()
		})
	}
}

const dropHellos = " tcp doff 8 @th,256,24 0x160301 drop"

func TestABorderThatStopsTLSToRelaysCostsThoseWhoAgreeNoUselessRelay(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addDefaultRelays(3)
	c.censor("iifname inside ip daddr != " + countryGateway + dropHellos)
	c.newcomer(link, "--without-tls").getsInAndMoves()
}

func TestABorderThatStopsBothWaysToPort443CostsOneUselessRelay(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addDefaultRelays(3)
	c.addRelays(3, "--carrier", "tcp")
	c.censor("iifname inside ip daddr != "+countryGateway+dropHellos,
		"iifname inside ip daddr != "+countryGateway+" tcp dport 443 tcp flags & syn == 0 ip length > 52 drop")
	r := c.newcomer(link)
	if !holdsWithin(patience, func() bool { return r.identities.Load() > 0 && len(r.saved().Relays) > 0 }) {
		t.Fatal("the client has saved no relay")
	}
	r.connect() // It must not forget that this relay has never worked.
	r.browses()
	r.spent(2)
	r.blockRelay()
	r.browses()
	r.spent(3)
}

func TestAClientSendsAFrontNothingThatABrowserWouldNot(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(3)
	c.shell(c.border, `nft 'table inet watch { set odd { typeof tcp dport; flags dynamic; }
		chain seen { type filter hook forward priority -10; ip daddr != `+countryGateway+` accept; ct mark 1 accept
			tcp dport != 443 add @odd { tcp dport }
			tcp doff 8 @th,256,16 0x1603 ct mark set 1 accept
			tcp doff 8 ip length > 52 add @odd { tcp dport }; }; }'`)
	c.newcomer(link).getsInAndMoves()
	if seen := c.shell(c.border, "nft list set inet watch odd"); contains(seen, "elements") == nil {
		t.Errorf("the front was sent something other than TLS to port 443:\n%s", seen)
	}
}

func TestOneServerIsEnoughForALineThatPassesOnlyTLSToPort443(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.env = append(c.env, "HOPSCOTCH_PUZZLE_KIB=64", "HOPSCOTCH_CLIENT_EFFORT=8", "HOPSCOTCH_ALLOW=203.0.113.0/24")
	c.launch(0, "standalone", "standalone", "--ip", "11.0.0.1", "--metrics", councilMetrics)
	eventually(t, "it is ready", func() error { return contains(c.log("standalone"), "complaints about users") })
	link, _ := printedLinks(t, c.log("standalone"))
	lift := c.censor(append([]string{"iifname inside tcp dport != 443 drop"}, onlyTLS...)...)
	r := c.newcomer(link)
	r.browses()
	r.spent(1)

	lift()
	c.censor("iifname inside" + dropHellos) // The shared port must take the plain way too.
	r.connect("--without-tls")
	r.browses()
	r.spent(1)
}

// addDefaultRelays adds relays that choose for themselves, until so many have taken port 443.
func (c *country) addDefaultRelays(count int) {
	for count > 0 {
		if c.addRelays(1); c.portOf(fmt.Sprint("relay", c.relays)) == 443 {
			count--
		} else if c.relays > 17 {
			c.t.Fatal("too few relays take port 443")
		}
	}
}

func (c *country) portOf(relay string) int {
	var saved struct{ Door struct{ Port int } }
	check(c.t, json.Unmarshal(read(c.t, c.dir, relay, "data", "relay.json"), &saved))
	return saved.Door.Port
}

func TestARelayLeavesPort443ToWhoeverHasIt(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(1, "--carrier", "tls")
	c.launch(0, "second", "relay", c.volunteers, "--carrier", "tls", "--bind", "11.9.0.1", "--map-port=false")
	c.awaitEnrolled("second")
	if first, second := c.portOf("relay1"), c.portOf("second"); first != 443 || second < 1024 {
		t.Errorf("they took ports %d and %d", first, second)
	}
	c.newcomer(link).browses()
}

var largePage = bytes.Repeat([]byte("a large page "), 200_000/13)

func (c *country) serveLargePage() {
	ln, err := net.Listen("tcp", "203.0.113.80:80")
	check(c.t, err)
	c.t.Cleanup(func() { ln.Close() })
	go http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(largePage) }))
}

func (r *resident) fetchLargePage() error {
	got, _ := exec.Command("nsenter", at(r.inside, "curl", "--silent", "--max-time", "60", "--noproxy", "", "--socks5-hostname", r.socks, "http://203.0.113.80/")...).Output()
	if !bytes.Equal(got, largePage) {
		return fmt.Errorf("it got %d bytes of %d", len(got), len(largePage))
	}
	return nil
}

// freeze has the border stop each connection after 16 KB. It counts headers too, which take about 2 KB more.
// Packets must cross one by one, as on a wire, or it would drop a burst of ten for the last of them.
func (c *country) freeze() (lift func()) {
	c.shell(0, "ip link set abroad gso_max_segs 1")
	c.shell(c.inside, "ip link set line gso_max_segs 1")
	return c.censor("ct bytes > 18000 drop")
}

func TestALineThatFreezesWithinTheHandshakesOfTLSCarriesPages(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(3, "--carrier", "tls")
	r := c.newcomer(link)
	r.browses()
	c.freeze()() // for its settings of the line
	c.censor("ct bytes > 9000 drop")
	r.connect("--without-tls")
	r.browses()
	r.spent(1)
}

func TestALineThatFreezesConnectionsCarriesLargePagesForOnePuzzle(t *testing.T) {
	tier.Timed(t)
	for _, carrier := range []string{"tls", "tcp", "udp"} {
		t.Run(carrier, func(t *testing.T) {
			c := newCountry(t)
			link := c.open()
			c.addRelays(3, "--carrier", carrier)
			c.serveLargePage()
			lift := c.freeze()
			r := c.newcomer(link)
			timed := func(when string) {
				began := time.Now()
				eventually(t, "the page comes "+when, r.fetchLargePage)
				t.Logf("%s it took %v", when, time.Since(began))
			}
			timed("at first")
			r.spent(1)
			if r.connect(); !r.saved().Frozen {
				t.Error("the client does not remember that its line freezes")
			}
			timed("after a restart")
			r.spent(1)
			r.blockRelay()
			timed("after a block")
			r.spent(2)

			lift()
			r.connect()
			timed("on an open line")
			if !holdsWithin(patience, func() bool { return r.fetchLargePage() == nil && !r.saved().Frozen }) {
				t.Error("the client does not notice that its line is open again")
			}
		})
	}
}

// The rosters are more than one connection can carry, and the newcomer does not yet know that its line freezes.
func TestANewcomerOnALineThatFreezesJoinsAMuchAmendedNetwork(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(1)
	var bulk []string // which makes each roster as large as a real network's
	for i := range 8 {
		bulk = append(bulk, "--stun", fmt.Sprintf("%ss%d.abroad:3478", strings.Repeat("filler.", 20), i))
	}
	for version := 1; version <= 10; version, bulk = version+1, nil {
		file := c.write("fetched.json", c.tool("fetch", link))
		amendment := c.tool(append([]string{"amend", "--network", file, "--node-effort", fmt.Sprint(8 + version)}, bulk...)...)
		c.tool("approve", "--yes", "--network", file, "--dir", filepath.Join(c.dir, "council"), c.write("amendment", amendment))
		eventually(t, "the gateway has the amendment", func() error { return contains([]byte(c.tool("fetch", link)), fmt.Sprintf(`"version": %d,`, version)) })
	}
	c.freeze()
	r := c.newcomer(link)
	r.browses()
	r.spent(1)
}

// Lifelines with long names stand for a large network's many servers.
func TestANewcomerOnALineThatFreezesFetchesARosterThatNoConnectionCarries(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	servers := []string{c.keygen("gateway", "--url", "https://"+countryGateway+"/", "--pin")}
	for i := range 34 {
		name := fmt.Sprint("lifeline", i)
		long := strings.Repeat("filler.", 30) + name + ".abroad"
		servers = append(servers, c.write(name+".descriptor", c.tool("keygen", "lifeline", "--dir", filepath.Join(c.dir, name),
			"--url", "https://"+long+"/", "--front", "www."+long, "--addr", "203.0.113.11:443", "--portal-addr", "203.0.113.11:7200")))
	}
	link := c.foundWith(servers...)
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	c.addRelays(1)
	c.freeze()
	r := c.newcomer(link)
	r.browses()
	r.spent(1)
	if size := len(wire.Marshal(&r.saved().Rosters[0])); size < 18000 {
		t.Errorf("the roster has only %d bytes", size)
	}
}

func TestTheLifelineCarriesALargePageOnALineThatFreezes(t *testing.T) {
	tier.Timed(t)
	const ip = "203.0.113.11"
	c := newCountry(t)
	c.env = append(c.env, withAllowance)
	link := c.foundWith(c.keygen("gateway", "--url", "https://"+countryGateway+"/", "--pin"),
		c.keygen("lifeline", "--url", "https://"+ip+"/", "--pin", "--portal-addr", ip+":7200"))
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	c.launch(0, "lifeline", "lifeline", "--network", c.file(), "--listen", ip+":443", "--portal-listen", ip+":7200")
	c.addRelays(1)
	c.serveLargePage()
	c.freeze()
	r := c.newcomer(link)
	eventually(t, "the page comes through the relay", r.fetchLargePage)
	c.awaitPass(c.members[0])
	c.censor("ip daddr 11.0.0.0/8 drop")
	began := time.Now()
	eventually(t, "the page comes with every relay blocked", r.fetchLargePage)
	t.Logf("that took %v", time.Since(began))
}

func TestARelayComesBackToPort443WhenThatIsOpenedLate(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.open()
	c.shell(0, "nft 'table inet own { chain input { type filter hook input priority 0; ip daddr 11.1.0.1 tcp flags == syn reject with tcp reset; }; }'")
	relay := c.startRelay("--carrier", "tls")
	eventually(t, "the relay has left port 443", func() error {
		if bytes.Count(c.log(relay), []byte("carrier=tls port=")) < 2 {
			return errors.New("it has not")
		}
		return nil
	})
	c.shell(0, "nft insert rule inet own input tcp dport 443 accept")
	c.awaitEnrolled(relay)
	if port := c.portOf(relay); port != 443 {
		t.Error("it took port", port)
	}
}
