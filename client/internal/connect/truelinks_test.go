package connect_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// listSigningGateway lists one more gateway, and returns the function by which that changes its front.
func (w *world) listSigningGateway() func(record.Gateway) record.Fronts {
	signer, entry := record.NewSeed().Signer(), w.newTap(3).Gateway
	entry.Key = signer.Key()
	w.list(append(slices.Clone(w.council.Roster().Gateways), entry)...)
	return func(front record.Gateway) record.Fronts {
		signed, err := w.council.SignFronts(signer, []record.Gateway{front}, time.Now())
		if err != nil || !w.council.AddFronts(signed) {
			w.t.Fatal("the front was refused: ", err)
		}
		return signed
	}
}

func TestAFreshLinkToAFrontThatIsBackInUseWorks(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		moveTo, a, b := w.listSigningGateway(), w.newTap(2), w.newTap(2)
		d := w.restarted()
		saved, err := wallet.Decode(d.saved)
		if err != nil {
			t.Fatal(err)
		}
		moveTo(a.Gateway)
		saved.Fronts = []record.Fronts{moveTo(b.Gateway)}
		d.saved = saved.Encode()
		moveTo(a.Gateway)
		w.with(func() {
			for _, g := range append(slices.Clone(w.council.Roster().Gateways), b.Gateway) {
				w.blocked[g.DialAddr()] = true
			}
			w.blocked[w.relays[1][0].Contact.Addr.String()] = true
		})
		s := w.openLink(w.linkTo(a.Gateway), d, 0)
		if s.Connect(w.context()); a.posts.Load() == 0 {
			t.Errorf("the fresh link's front is never tried, and the link is called %q", s.Status().Link)
		}
	})
}

func TestALinkWithARemovedGatewaysFrontIsNotCalledForged(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		kept := w.council.Roster().Gateways
		w.listSigningGateway()(w.newTap(3).Gateway)
		link := w.council.Link()
		w.list(kept...)
		s := w.openLink(link, new(disk), 0)
		w.dial(s)
		if time.Sleep(20 * time.Second); s.Status().Link == discover.LinkUnsigned {
			t.Error("the true link is called forged")
		}
	})
}

func TestALinkThatGaveNoIdentityBarsNoOther(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		fake, d := newWorld(t), new(disk)
		fake.with(func() {
			fake.member = func(uint16, *message.RawRequest, message.Reply) message.Reply { return message.Later(time.Second, "") }
		})
		s := fake.open(d, 0)
		s.Connect(fake.context())
		s.Close()
		fake.wantHomes(0)
		s, err := connect.New(connect.Config{Link: new(newWorld(t).council.Link()), Store: d})
		if err != nil {
			t.Fatal(err)
		}
		s.Close()
	})
}
