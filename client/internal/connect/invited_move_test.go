package connect_test

import (
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// invitedAndBlocked returns an invitation, and the disk of a client whose relay is blocked and who has no spare.
func (w *world) invitedAndBlocked() (record.Invitation, *disk) {
	d := w.restarted()
	d.edit(w.t, func(saved *wallet.Wallet) { saved.Spares = nil })
	inviter := w.open(new(disk), 0)
	defer inviter.Close()
	w.dial(inviter) // or its own voucher might be redeemed later, and counted
	invitation, err := inviter.Invite(w.context(), 1)
	if err != nil {
		w.t.Fatal(err)
	}
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
	return invitation, d
}

// The home gets a successor after the council's last word on it.
func TestAnInvitationTriesTheSuccessorFirst(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		invitation, d := w.invitedAndBlocked()
		var decided bool
		var homes int
		w.with(func() {
			homes = len(w.homes)
			w.member = func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var q message.HomeRequest
				if req.Kind != message.KindHome || req.Decode(&q) != nil || q.Move == nil {
					return reply
				}
				delete(w.homes, q.Identity) // The relay dies just before the move arrives.
				w.relays[1][0].dead, decided = true, true
				return w.asMember(id, req)
			}
		})
		w.dial(w.openInvited(invitation, d))
		w.wantHomes(homes)
		w.with(func() {
			if !decided {
				t.Error("it never asked to move, so this shows nothing")
			}
		})
	})
}

func TestAnInvitationPaysForAMove(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		invitation, d := w.invitedAndBlocked()
		var named bool
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var q message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Move != nil {
					named = q.Voucher.Key == invitation.Voucher.Key && w.homes[*q.From] == 1 && q.Move.Relay == w.relays[1][0].Signer.Key()
				}
				return reply
			}
		})
		w.dial(w.openInvited(invitation, d))
		w.with(func() {
			if !named {
				t.Error("the move did not name the invitation, and what it left")
			}
		})
	})
}

func TestAnEarlierInvitationIsNotTakenAgain(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		inviter := w.open(new(disk), 0)
		var invitations [3]record.Invitation
		for i := range invitations {
			var err error
			if invitations[i], err = inviter.Invite(w.context(), 1); err != nil {
				t.Fatal(err)
			}
		}
		d := new(disk)
		for _, i := range []int{0, 1, 2, 0, 1} { // The first buys its home.
			s := w.openInvited(invitations[i], d)
			w.dial(s)
			s.Close()
		}
		saved, _ := wallet.Decode(d.saved)
		for i, want := range []int{0, 1, 1} {
			got := 0
			for _, s := range saved.Spares {
				if s.Voucher.Key == invitations[i].Voucher.Key {
					got++
				}
			}
			if got != want {
				t.Errorf("invitation %d is %d spares, want %d", i, got, want)
			}
		}
	})
}

// The invitation has bought a home, but not through this wallet.
func TestASpentInvitationIsNoSpare(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		w.dial(w.openInvited(invitation, new(disk)))
		s := w.openInvited(invitation, d)
		w.dial(s)
		w.waitUntil("the person is told", func() bool { return s.Status().Invitation == connect.InvitationUsed })
		s.Close()
		saved, _ := wallet.Decode(d.saved)
		for _, spare := range saved.Spares {
			if spare.Voucher.Key == invitation.Voucher.Key {
				t.Error("it is a spare")
			}
		}
	})
}
