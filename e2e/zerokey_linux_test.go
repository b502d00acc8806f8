package e2e

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
)

// Anyone can sign for the zero key, which is a point of order four.
func TestOnePuzzleForTheZeroKeyBuysOneIdentity(t *testing.T) {
	n := startDemo(t)
	r, rosters := n.errands(), n.rosters()
	epoch, err := r.Challenge(t.Context())
	check(t, err)
	params := rosters.Params()
	v := record.Voucher{Epoch: epoch.Number(), Effort: params.ClientEffort}
	solution, err := puzzle.Solve(t.Context(), v.Puzzle(rosters.ID(), epoch.Beacon()), puzzle.Price{MemoryKiB: params.PuzzleKiB, Effort: v.Effort})
	check(t, err)
	eventually(t, "the council vouches", func() error { return r.Vouch(t.Context(), &v, solution) })

	identities, homes := 0, map[uint64]bool{}
	for tries := 0; tries < 30; {
		seed := record.NewSeed()
		q := &message.HomeRequest{
			Identity: seed.Signer().Key(), Epoch: params.EpochAt(time.Now()), ReplyKey: seed.Box().Key(), Revision: record.Revision,
			Voucher: &v, From: &v.Key, FromSignature: &record.Signature{1},
		}
		q.VerifyWith(func(_ record.Key, statement []byte, _ record.Signature) bool { // only to see the statement
			q.Signature = seed.Signer().Sign(statement)
			return true
		}, rosters.ID())
		if q.Verify(rosters.ID()) != nil {
			continue
		}
		tries++
		var d message.Decision
		if n.ask(rosters.Roster().Members[0].Peer, q).Decode(&d) == nil {
			identities, homes[d.Home.ID] = identities+1, true
		}
	}
	if identities != 1 {
		t.Errorf("it bought %d identities, in %d homes", identities, len(homes))
	}
}
