package state

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
)

func TestOnlyAListedGatewaySignsItsFronts(t *testing.T) {
	gateway, roster := record.Seed{1}.Signer(), recordtest.Roster(1, time.Now())
	roster.Gateways[0].Key = gateway.Key()
	n := recordtest.New(roster).Network
	signed := must(n.SignFronts(gateway, []record.Gateway{{URL: "https://front.example/"}}, time.Now()))
	forged, unlisted := signed, signed
	forged.Serial++
	unlisted.Of[0]++
	for f, good := range map[*record.Fronts]bool{&signed: true, &forged: false, &unlisted: false} {
		if err := Verify(n, wire.Marshal(&Entry{Fronts: f})); (err == nil) != good {
			t.Errorf("%+v: %v", f, err)
		}
	}
}
