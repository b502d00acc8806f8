package council

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
)

func TestOnlyAnIdentityThatLivesInAHomeGetsAPassAndOnlyThisWeeks(t *testing.T) {
	w, relay := readyToMove(t, 4)
	m, seed, week := w.members[0], seedOf("client", 0), pass.WeekOf(w.epoch())
	home := w.home(m, w.homeRequest(seed, nil, nil))
	request, held := pass.Ask(w.network.ID(), seed, home, week)
	for _, m := range w.members[1:4] {
		vote := record.Vote{Member: m.ID}
		w.get(m, request, &vote.Signature)
		held.Votes = append(held.Votes, vote)
	}
	if err := held.Verify(w.network, week); err != nil {
		t.Fatal("three members of four made no pass:", err)
	}

	early, _ := pass.Ask(w.network.ID(), seed, home, week+1)
	w.expect(m, early, message.WrongEpoch)
	strangers, _ := pass.Ask(w.network.ID(), seedOf("stranger", 0), home, week)
	w.expect(m, strangers, message.Unknown)
	stolen := *request
	stolen.Holder = strangers.Holder
	w.expect(m, &stolen, message.Refused)
	w.home(m, w.move(0, message.Move{Relay: relay}))
	w.expect(m, request, message.Unknown)
}
