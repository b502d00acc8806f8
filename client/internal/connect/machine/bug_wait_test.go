package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/internal/knownbug"
)

// A sound relay has no room for 50 s, and no member vouches for that. A hostile relay could look the same for ever.
func TestBugAWaitThatNoMemberConfirmsCostsAVoucher(t *testing.T) {
	for name, fault := range map[string]string{"no member answers": "council mute\n", "the relay is at its own cap": ""} {
		t.Run(name, func(t *testing.T) {
			knownbug.Open(t, 44)
			play(t, "relay full\n"+fault+"open\nrun 50s\nset A works\nrun 30s\nwant online\nwant paid 0\n")
		})
	}
}

func TestAMoveNamesTheRelaysThatWereFull(t *testing.T) {
	for state, want := range map[string]int{full: 1, unseated: 0, swallows: 0} {
		w, moves := newWorld(1), 0
		w.command(t, "relay", []string{state})
		w.command(t, "council", []string{mute})
		w.onAction = func(a machine.Action) {
			if move, ok := a.(machine.Move); ok {
				if moves++; len(move.Full) != want {
					t.Errorf("%s: the move names %d relays", state, len(move.Full))
				}
			}
		}
		w.launch()
		if w.run(time.Minute); moves != 1 {
			t.Errorf("%s: %d moves", state, moves)
		}
	}
}

// If it did not insist, a successor that seals its address wrongly would keep it for good.
func TestAMoveInsistsOnlyIfTheSuccessorIsUnusable(t *testing.T) {
	for council, want := range map[string]bool{mute: false, "refilled": true} {
		w, moves := newWorld(1), 0
		w.command(t, "relay", []string{swallows})
		w.command(t, "council", []string{council})
		w.onAction = func(a machine.Action) {
			if move, ok := a.(machine.Move); ok {
				if moves++; move.Insists != want || len(move.Tried) != 1 {
					t.Errorf("%s: got %+v", council, move)
				}
			}
		}
		w.launch()
		if w.run(time.Minute); moves != 1 {
			t.Errorf("%s: %d moves", council, moves)
		}
	}
}

// The portal is cut off from half of the council when its relay dies, and is heard again just afterwards.
func TestBugASilentPortalsRelayIsLeftAtOnce(t *testing.T) {
	play(t, "relay works\nopen\nrun 10s\ncouncil unheard\nset A dead\nrun 8s\ncouncil honest\nrun 30s\nwant paid 0\nwant online\n")
}

// A relay dies while the council cannot hear its portal, which is back within the minute.
func TestBugADeathWhileAPortalIsUnheardCostsAVoucher(t *testing.T) {
	play(t, "relay works\nopen\nrun 10s\ncouncil unheard\nset A dead\nrun 20s\ncouncil honest\nrun 30s\nwant paid 0\nwant online\n")
	outage := func(t *testing.T, lasts string) {
		const dies = "council unheard\nset A dead\n"
		for _, start := range []string{"open\nrun 20s\n" + dies, dies + "open\n"} {
			play(t, "relay works\n"+start+"run "+lasts+"\ncouncil honest\nrun 30s\nwant paid 0\nwant online\n")
		}
	}
	t.Run("before the deadline", func(t *testing.T) {
		for _, lasts := range []string{"2s", "12s", "20s", "28s", "36s"} {
			outage(t, lasts)
		}
	})
	t.Run("after it", func(t *testing.T) {
		knownbug.Open(t, 303)
		outage(t, "50s")
	})
}

// Members put a move off while a silent portal is still in touch. That must not cost another 40 s.
func TestAMoveFromALostPortalIsSoonTriedAgain(t *testing.T) {
	play(t, "relay dead\ncouncil unheard\nopen\nrun 36s\ncouncil down\nrun 8s\ncouncil unheard\nrun 15s\nwant paid 1\nwant online\n")
}
