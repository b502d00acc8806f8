package recovery

import (
	"testing"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

func TestAGatewayWithTwoURLsIsOneWitness(t *testing.T) {
	key, pin := record.Key{9}, record.Hash{9}
	for name, c := range map[string]struct {
		old, new record.Gateway
		vault    control.VaultName
	}{
		"one key":             {old: record.Gateway{URL: "old", Key: key}, new: record.Gateway{URL: "new", Key: key}},
		"one pin":             {old: record.Gateway{URL: "old", Pin: pin}, new: record.Gateway{URL: "new", Pin: pin, Key: key}},
		"only the same vault": {record.Gateway{URL: "old"}, record.Gateway{URL: "new", Key: key}, control.VaultName{1}},
	} {
		r := &record.Roster{Gateways: []record.Gateway{c.old, {URL: "other"}, c.new}, Portals: []record.Portal{{Key: record.Key{1}}, {Key: record.Key{2}}}}
		var x tally
		x.follow(r)
		for _, g := range []record.Gateway{c.old, c.new} {
			x.vaults[gatewayWitness(r, g)] = c.vault
			x.show(gatewayWitness(r, g), 7)
		}
		first, second := witness{portal: r.Portals[0]}, witness{portal: r.Portals[1]}
		early := x.savedWith(first, 7)
		if x.show(first, 7); early || x.saved != 0 {
			t.Errorf("%s: two machines of four made a save", name)
		}
		if x.show(second, 7); x.saved != 7 {
			t.Errorf("%s: three machines of four made no save", name)
		}
	}
}
