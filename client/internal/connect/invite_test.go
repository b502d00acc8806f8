package connect_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
)

func (w *world) openInvited(i record.Invitation, d *disk) *connect.Client {
	return w.openConfig(connect.Config{Link: &i.Link, Invitation: &i, PuzzleCap: 1}, d, 0)
}

func TestAnInvitationGetsABlockedClientAnotherHome(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	stranded := w.restarted()
	saved, _ := wallet.Decode(stranded.saved)
	saved.Spares = nil
	stranded.saved = saved.Encode()
	invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
	w.dial(w.openInvited(invitation, stranded))
}

func TestAVoucherThatStaysOnTheDiskIsNotGivenAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(&disk{err: errors.New("the disk is full")}, 0)
	if _, err := s.Invite(w.context(), 1); err == nil || s.Status().Spares == 0 {
		t.Fatalf("got %v, and %+v", err, s.Status())
	}
}

func TestAForgedInvitationIsNotCalledUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	seed := record.NewSeed()
	forged := record.Voucher{Key: seed.Signer().Key(), Epoch: worldEpoch, Effort: w.council.Params().ClientEffort}
	s := w.openInvited(record.Invitation{Link: w.council.Link(), Seed: seed, Voucher: forged}, new(disk))
	go s.Connect(w.context())
	w.eventually("a warning", func() bool { return s.Status().Invitation == connect.InvitationInvalid })
}

// It would take longer to solve, and buy the same home as the rung below.
func TestAnEffortBetweenRungsIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(new(disk), 0)
	for _, effort := range []int{3, 100, 257} {
		if _, err := s.Invite(w.context(), effort); err == nil || !strings.Contains(err.Error(), "1, 16, 64 or 256") {
			t.Errorf("effort %d: got %v", effort, err)
		}
	}
}
