package record_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func rosterWithLifelines(n int) record.Roster {
	r, long := recordtest.Roster(4, time.Unix(1e9, 0)), strings.Repeat("a", record.MaxName-8)
	r.Extension = record.Rules
	for i := range n {
		front := record.Gateway{URL: "https://" + long, Front: long, Addr: long + ":443"}
		r.Lifelines = append(r.Lifelines, record.Lifeline{Peer: record.Seed{byte(i)}.Peer(long + ":7200"), Front: front})
	}
	return r
}

func TestARostersHashCoversAllItsLifelines(t *testing.T) {
	r := rosterWithLifelines(record.MaxLifelines)
	r.Extension += "and a later field"
	n, err := record.ParseNetwork(recordtest.New(r).File())
	if err != nil || !slices.Equal(n.Roster().Lifelines, r.Lifelines) || n.Roster().Extension != r.Extension {
		t.Fatalf("they did not survive a network file: %v", err)
	}
	if r.Lifelines[record.MaxLifelines-1].Box[0]++; r.Hash() == n.ID() {
		t.Error("a lifeline's key can be replaced")
	}
}

func TestUnusableLifelinesAreNotListed(t *testing.T) {
	for name, spoil := range map[string]func(*record.Lifeline){
		"twice":    func(l *record.Lifeline) { l.Key = record.Seed{}.Signer().Key() },
		"no port":  func(l *record.Lifeline) { l.Addr = "host" },
		"no TLS":   func(l *record.Lifeline) { l.Front.URL = "http://host/" },
		"too long": func(l *record.Lifeline) { l.Front.Front += l.Front.Front },
	} {
		r := rosterWithLifelines(2)
		spoil(&r.Lifelines[1])
		if _, err := record.NewNetwork(r); err == nil {
			t.Errorf("%s: it was accepted", name)
		}
	}
}
