package record_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAFrontThatOneClientAloneWasGivenIsNotPassedOn(t *testing.T) {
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
	if client.Countersign(); !slices.Contains(client.NewestLink().Gateways, tagged) {
		t.Error("a front that the council has agreed on is not passed on")
	}
}

func TestOnlyTheNewestCouncilsThresholdReplacesAgreedFronts(t *testing.T) {
	first := recordtest.Roster(4, time.Now())
	n := recordtest.New(first)
	signed := func(roster uint32, serial uint64) *record.Countersigned {
		s := &record.Countersigned{Roster: roster, Serial: serial}
		s.Votes = n.Votes(s.Statement(&n.Rosters(roster)[0]))
		return s
	}
	short, altered := signed(0, 9), signed(0, 9)
	short.Votes = append(short.Votes[:2], short.Votes[0])
	altered.Lists = []record.AgreedFronts{{Now: []record.Gateway{{URL: "https://forged.example/"}}}}
	if n.AddCountersigned(short) || n.AddCountersigned(altered) || n.AddCountersigned(&record.Countersigned{Roster: 7}) || n.AddCountersigned(nil) {
		t.Fatal("it took what no threshold has signed")
	}
	if !n.AddCountersigned(signed(0, 5)) || n.AddCountersigned(signed(0, 5)) || n.AddCountersigned(signed(0, 4)) {
		t.Fatal("the greatest serial does not count")
	}
	next := first
	next.Version++
	next.Signatures = n.Votes(next.Statement(n.ID()))
	if err := n.Extend(next); err != nil {
		t.Fatal(err)
	}
	if saved, err := record.ParseNetwork(n.File()); err != nil || saved.Countersigned().Hash() != n.Countersigned().Hash() {
		t.Errorf("an earlier roster's is lost from a file: %v", err)
	}
	if n.AddCountersigned(signed(0, 1<<60)) || !n.AddCountersigned(signed(1, 0)) {
		t.Error("a former council outranks the present one")
	}
}
