package record_test

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

var (
	gatewaySeed = record.Seed{7}
	founded     = time.UnixMilli(1_800_000_000_000)
)

func withKeyedGateway(t *testing.T, url string) *record.Network {
	r := recordtest.Roster(1, founded)
	r.Gateways = []record.Gateway{{URL: url, Front: "first.example", Key: gatewaySeed.Signer().Key()}, {URL: "https://other.example/"}}
	n, err := record.NewNetwork(r)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func frontNamed(name string) record.Gateway {
	return record.Gateway{URL: "https://gateway.example/", Front: name, IP: netip.MustParseAddr("192.0.2.1")}
}

// replaceFronts signs them all at one time, as a stopped clock would.
func replaceFronts(t *testing.T, n *record.Network, fronts ...record.Gateway) record.Fronts {
	f, err := n.SignFronts(gatewaySeed.Signer(), fronts, founded)
	if err != nil || !n.AddFronts(f) {
		t.Fatal("the gateway's own fronts were refused: ", err)
	}
	return f
}

func TestOnlyAGatewayChangesItsFrontsAndNeverBack(t *testing.T) {
	const url = "https://gateway.example/"
	gateway, client := withKeyedGateway(t, url), withKeyedGateway(t, url)
	older, newer := replaceFronts(t, gateway, frontNamed("a")), replaceFronts(t, gateway, frontNamed("b"), frontNamed("c"))
	altered, promoted, anothers := newer, older, newer
	altered.Now, promoted.Serial, anothers.Of = older.Now, newer.Serial+1, client.Roster().Gateways[1].Hash()
	for name, f := range map[string]record.Fronts{"altered": altered, "promoted": promoted, "for another gateway": anothers,
		"for another entry": replaceFronts(t, withKeyedGateway(t, url+"moved"), frontNamed("a"))} {
		if client.AddFronts(f) {
			t.Errorf("it took fronts that were %s", name)
		}
	}
	if !client.AddFronts(newer) || client.AddFronts(older) || !slices.Equal(client.FrontsOf(client.Roster().Gateways[0]), newer.Now) {
		t.Errorf("it has %+v", client.Fronts())
	}
}

func TestOnlyThePresentFrontsAreListed(t *testing.T) {
	n := withKeyedGateway(t, "https://gateway.example/")
	first := n.Link().Gateways[0]
	replaceFronts(t, n, frontNamed("a"))
	replaceFronts(t, n, frontNamed("b"))
	replaceFronts(t, n, frontNamed("c"))
	redirected := frontNamed("c")
	redirected.IP = redirected.IP.Next()
	for front, want := range map[record.Gateway]bool{first: false, frontNamed("a"): false, frontNamed("c"): true, frontNamed("d"): false, redirected: false} {
		if n.Listed(front) != want || n.Retired(front) {
			t.Errorf("%s is listed: %v, removed: %v", front.Describe(), n.Listed(front), n.Retired(front))
		}
	}
}

func TestLinksAndNetworkFilesCarryTheFronts(t *testing.T) {
	n := withKeyedGateway(t, "https://gateway.example/")
	replaceFronts(t, n, frontNamed("a"), frontNamed("b"))
	recordtest.Council{Network: n}.Countersign()
	saved, err := record.ParseNetwork(n.File())
	if err != nil {
		t.Fatal(err)
	}
	want := &record.PrivateLink{Link: saved.NewestLink(), Relay: &record.PrivateRelay{Contact: record.Contact{Addr: netip.MustParseAddrPort("192.0.2.2:443")}}}
	if got, err := record.ParseUserLink(want.String()); err != nil || !reflect.DeepEqual(got.Private, want) ||
		!slices.Equal(got.Gateways, []record.Gateway{frontNamed("a"), n.Roster().Gateways[1], frontNamed("b")}) {
		t.Errorf("got %+v, %v", got, err)
	}
}
