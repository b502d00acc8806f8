package record_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAFrontThatOneClientAloneWasGivenIsNotPassedOn(t *testing.T) {
	knownbug.Open(t, 1456, "can follow")
	gateway, roster := record.Seed{1}.Signer(), recordtest.Roster(1, time.Now())
	roster.Gateways = []record.Gateway{{URL: "https://gateway.example/", Key: gateway.Key()}}
	client, tagged := recordtest.New(roster), record.Gateway{URL: "https://gateway.example/for-one-client"}
	signed, err := client.SignFronts(gateway, []record.Gateway{tagged}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	if client.AddFronts(signed); slices.Contains(client.NewestLink().Gateways, tagged) {
		t.Error("the gateway can follow the client, and those whom it invites")
	}
}
