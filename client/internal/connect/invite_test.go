package connect_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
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

// Members do not refuse a voucher from an era that they have not heard of: they ask for patience.
func TestAnInvitationFromAnInventedEraStrandsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
		var q message.HomeRequest
		if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil && q.Voucher.Era > 0 {
			return message.Later(time.Second, "this member has not heard of that era")
		}
		return reply
	}
	seed, link := record.NewSeed(), w.council.Link()
	forged := record.Voucher{Key: seed.Signer().Key(), Epoch: 1 << 30, Era: 9, Effort: w.council.Params().ClientEffort}
	s := w.openConfig(connect.Config{Link: &link, Invitation: &record.Invitation{Link: link, Seed: seed, Voucher: forged}}, new(disk), 0)
	w.dial(s)
	if got := s.Status().Invitation; got != connect.InvitationInvalid {
		t.Errorf("the user was told %q", got)
	}
}
