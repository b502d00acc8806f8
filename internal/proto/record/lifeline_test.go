package record_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

const longest = record.MaxName - 8

func rosterWithLifelines(n int) record.Roster { return rosterWithNames(n, longest) }

func rosterWithNames(n, length int) record.Roster {
	r, long := recordtest.Roster(4, time.Unix(1e9, 0)), strings.Repeat("a", length)
	r.Extension = record.Rules
	for i := range n {
		front := record.Gateway{URL: "https://" + long, Front: long, Addr: long + ":443"}
		r.Lifelines = append(r.Lifelines, record.Lifeline{Peer: record.Seed{byte(i)}.Peer(long + ":7200"), Front: front})
	}
	return r
}

func TestARostersHashCoversAllItsLifelines(t *testing.T) {
	for count, length := range map[int]int{48: longest, record.MaxLifelines: 33} {
		r := rosterWithNames(count, length)
		r.Extension += "and a later field"
		n, err := record.ParseNetwork(recordtest.New(r).File())
		if err != nil || !slices.Equal(n.Roster().Lifelines, r.Lifelines) || n.Roster().Extension != r.Extension {
			t.Fatalf("%d did not survive a network file: %v", count, err)
		}
		r.Lifelines[count-1].Box[0]++
		if r.Hash() == n.ID() {
			t.Error("a lifeline's key can be replaced")
		}
	}
}

func TestMoreLifelinesThanARosterCanHoldAreRefused(t *testing.T) {
	for count, length := range map[int]int{60: longest, record.MaxLifelines + 1: 1} {
		if _, err := record.NewNetwork(rosterWithNames(count, length)); err == nil {
			t.Errorf("%d were accepted", count)
		}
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
