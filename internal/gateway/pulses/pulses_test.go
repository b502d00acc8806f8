package pulses_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/gateway/pulses"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestOnlyAListedPortalsOwnPulseIsRememberedAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, stranger := record.Seed{1}.Signer(), record.Seed{2}.Signer(), record.Seed{3}.Signer()
		roster := recordtest.Roster(1, time.Now())
		roster.Portals = []record.Portal{{Key: first.Key(), Operator: first.Key()}, {Key: second.Key(), Operator: first.Key()}}
		network := recordtest.New(roster).Network
		log := pulses.New(network)
		send := func(signed *control.Signed) (running control.Pulses, _ error) {
			err := log.Answer(message.Encode(signed)).Decode(&running)
			return running, err
		}
		pulse := func(from record.Signer) *control.Signed {
			return control.Sign(network.ID(), from, time.Now(), &control.Pulse{Doubted: control.Pulses{first.Key(), second.Key(), stranger.Key()}})
		}
		if _, err := send(pulse(first)); err == nil {
			t.Error("a gateway that has just started says whom it has not heard")
		}
		time.Sleep(control.PulseLife)
		forged := pulse(stranger)
		forged.From = first.Key()
		for _, signed := range []*control.Signed{pulse(stranger), forged} {
			if _, err := send(signed); err == nil {
				t.Error("it answers a stranger")
			}
		}
		if running, _ := send(pulse(second)); !slices.Equal(running, control.Pulses{second.Key()}) {
			t.Error("it lists", running)
		}
		if running, _ := send(pulse(first)); len(running) != 2 {
			t.Error("it lists", running)
		}
	})
}
