package load

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func TestRelaysMoveOnlyWhenThatHelps(t *testing.T) {
	now := time.Unix(1e9, 0)
	lately, long := now.Add(-time.Second), now.Add(-time.Minute)
	for name, c := range map[string]struct {
		portal          Portal
		relays, refused int
		overloaded      bool
		moves           int // after many reviews
	}{
		"all is well":                     {Portal{Quorum: true, RoomSince: long}, 8, 0, false, 0},
		"one relay has a burst":           {Portal{Quorum: true, RoomSince: long}, 8, 1, false, 0},
		"one has chosen an empty portal":  {Portal{Quorum: true}, 1, 1, false, 0},
		"two fill it, and there is room":  {Portal{Quorum: true, Full: true, RoomSince: lately}, 8, 2, false, 2},
		"half are refused":                {Portal{Quorum: true}, 8, 4, true, 4},
		"that, with the council down":     {Portal{}, 8, 4, true, 0},
		"the disk fails":                  {Portal{Quorum: true, DiskFails: true, RoomSince: lately}, 8, 0, false, 8},
		"every sibling's does too":        {Portal{Quorum: true, DiskFails: true}, 8, 0, false, 0},
		"it drains":                       {Portal{Quorum: true, Draining: true, Share: 8, RoomSince: lately}, 8, 0, false, 8},
		"that, with nowhere to go":        {Portal{Quorum: true, Draining: true}, 8, 0, false, 0},
		"that, without the council":       {Portal{Draining: true, Share: 8, RoomSince: lately}, 8, 0, false, 0},
		"it has just its share":           {Portal{Quorum: true, Share: 8, RoomSince: long}, 8, 0, false, 0},
		"it alone is cut off":             {Portal{Lacking: time.Minute, RoomSince: long}, 8, 0, false, 8},
		"a shared outage is ending":       {Portal{Lacking: time.Minute, RoomSince: lately}, 8, 0, false, 0},
		"a wave strains it":               {Portal{Quorum: true, Strained: 8 * time.Second, Late: true, RoomSince: long}, 8, 0, false, 0},
		"it stays strained":               {Portal{Quorum: true, Strained: time.Minute, Late: true, RoomSince: lately}, 8, 0, false, 8},
		"so does every sibling":           {Portal{Quorum: true, Strained: time.Minute, Late: true}, 8, 0, false, 0},
		"one relay's flood strains it":    {Portal{Quorum: true, Strained: time.Minute, RoomSince: long}, 8, 1, false, 0},
		"it is cut off from siblings too": {Portal{Lacking: time.Minute, SiblingUnheard: true}, 8, 0, false, 8},
	} {
		var relays []Relay
		for i := range c.relays {
			relays = append(relays, Relay{Key: record.Key{byte(i)}, Enrolled: true, InService: true, Refused: i < c.refused, Pressed: i < c.refused})
		}
		var asked []record.Key
		for seed := range uint64(20) {
			plan := Review(now, c.portal, relays, rand.New(rand.NewPCG(seed, 0)))
			if plan.Overloaded != c.overloaded || len(plan.Shed) > 1 {
				t.Fatalf("%s: %+v", name, plan)
			}
			for _, key := range plan.Shed {
				relays[key[0]].Shed, asked = now, append(asked, key)
			}
		}
		if len(asked) != c.moves || slices.ContainsFunc(asked, func(key record.Key) bool { return int(key[0]) >= c.moves }) {
			t.Errorf("%s: %d were asked to move, or the wrong ones", name, len(asked))
		}
	}
}

func TestAPortalShedsDownToItsShareAndNoFurther(t *testing.T) {
	now, random := time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 2))
	var relays []Relay
	for i := range 2400 {
		relays = append(relays, Relay{Key: record.Key{byte(i), byte(i >> 8)}, Enrolled: true})
	}
	self := Portal{Quorum: true, RoomSince: now, Share: Share(len(relays), 2)}
	for range 2 * time.Minute / ReviewEvery {
		shed := Review(now, self, relays, random).Shed
		relays = slices.DeleteFunc(relays, func(r Relay) bool { return slices.Contains(shed, r.Key) })
	}
	if len(relays) != 901 {
		t.Errorf("one portal of three keeps %d of 2,400 relays", len(relays))
	}
}

func TestNeglectedRelaysAreAllAskedToMoveAtOnceButOnlyOnce(t *testing.T) {
	now, self := time.Unix(1e9, 0), Portal{Strained: time.Second}
	relays := []Relay{{Key: record.Key{0}}, {Key: record.Key{1}, Neglected: true}, {Key: record.Key{2}, Neglected: true}, {Key: record.Key{3}, Neglected: true, Shed: now}}
	if plan := Review(now, self, relays, rand.New(rand.NewPCG(1, 2))); !slices.Equal(plan.Shed, []record.Key{{1}, {2}}) || plan.Surplus {
		t.Errorf("%+v", plan)
	}
}
