package fronts

import (
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestFrontsThatDoNotCountAreNotIgnoredInSilence(t *testing.T) {
	dir, signer := t.TempDir(), record.Seed{1}.Signer()
	listing := func(url string) *record.Network {
		r := recordtest.Roster(1, time.UnixMilli(1_800_000_000_000))
		r.Gateways = []record.Gateway{{URL: url, Key: signer.Key()}}
		return recordtest.New(r).Network
	}
	n := listing("https://gateway.example/")
	signed, err := n.SignFronts(signer, []record.Gateway{{URL: "https://front.example/"}}, time.Now())
	if err := errors.Join(err, Load(dir, n), Save(dir, signed), Load(dir, n), Load(dir, n)); err != nil || len(n.Fronts()) != 1 {
		t.Fatalf("it has %v: %v", n.Fronts(), err)
	}
	if Load(dir, listing("https://moved.example/")) == nil {
		t.Error("those of another entry gave no error")
	}
}
