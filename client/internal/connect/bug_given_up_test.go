package connect_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
)

// The relay comes back just as the client offers a voucher, and no answer to that arrives.
func TestBugAVoucherIsSpentUnknownToItsOwner(t *testing.T) {
	t.Parallel()
	for name, spent := range map[string]bool{"it was spent": true, "it was not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			d := w.restarted()
			invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			offer := wallet.Spare{Seed: invitation.Seed, Voucher: invitation.Voucher}
			var old wallet.Identity
			d.edit(t, func(saved *wallet.Wallet) { old, saved.Spares = *saved.Identity, []wallet.Spare{offer} })
			var asked bool
			w.with(func() {
				addr := w.relays[1][0].Contact.Addr.String()
				w.blocked[addr] = true
				w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
					var q message.HomeRequest
					if req.Kind != message.KindHome || req.Decode(&q) != nil || q.Identity != offer.Voucher.Key {
						return reply
					}
					if q.Voucher == nil {
						asked = true
						return reply
					}
					if w.blocked[addr] = false; !spent {
						delete(w.homes, q.Identity)
					}
					return message.Later(time.Minute, "")
				}
			})
			conn := w.dial(w.open(d, 0))
			want := old.Seed
			if spent {
				want = offer.Seed
			}
			for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
				w.echo(conn)
				raw, _ := d.Load()
				saved, _ := wallet.Decode(raw)
				var done bool
				w.with(func() { done = asked })
				if done && saved.Identity.Seed == want && len(saved.Relays) > 0 && saved.Took(offer.Voucher.Key) != spent {
					return
				}
				if time.Now().After(end) {
					t.Fatalf("it has home %d, %d relays and %d spares; asked: %v", saved.Identity.Home.ID, len(saved.Relays), len(saved.Spares), done)
				}
			}
		})
	}
}
