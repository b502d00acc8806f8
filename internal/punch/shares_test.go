package punch

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
)

func TestACallIsNotChargedToTheAddressThatItNames(t *testing.T) {
	d := newTestDoor()
	var payers []netip.Addr
	d.meter = func(payer net.Addr) carrier.Pay {
		payers = append(payers, addrOf(payer).Addr())
		return func(context.Context, int) error { return nil }
	}
	d.Open(t.Context(), &d.callFrom(netip.AddrPortFrom(ingress, 1)).Sealed, Tag{}, netip.Addr{}, 1)
	d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, netip.Addr{}, 1)
	d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, ingress, 1)
	if len(payers) != 3 || payers[0] != payers[1] || payers[0] == ingress || payers[2] != ingress {
		t.Errorf("two clients' calls and the portal's were charged to %v", payers)
	}
}

// invented returns addresses that are all in different networks.
func invented(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i), byte(i >> 8), 1}), 4000)
}

func (d *testDoor) ring(ctx context.Context, from netip.AddrPort, tag Tag) error {
	_, err := d.Open(ctx, &d.callFrom(from).Sealed, tag, netip.Addr{}, 1)
	return err
}

// Bug 420. The member answers its holes, so only their number can stop it.
func TestOneMemberCannotUseUpItsHomesHoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, own := newTestDoor(), invented(0)
		for d.ring(t.Context(), own, Tag{}) == nil {
			d.Heard(net.UDPAddrFromAddrPort(own))
		}
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		for range mostPending {
			flood.Go(func() {
				for d.ring(ctx, own, Tag{1}) == nil {
					d.Heard(net.UDPAddrFromAddrPort(own))
				}
			})
		}
		time.Sleep(time.Second)
		call, began := d.callFrom(caller), time.Now()
		if _, err := d.Open(ctx, &call.Sealed, Tag{}, netip.Addr{}, 1); err != ErrCrowded {
			t.Fatalf("with no pass its neighbour gets %v", err)
		}
		if _, err := d.Open(ctx, &call.Sealed, Tag{2}, netip.Addr{}, 1); err != nil || time.Since(began) > 50*time.Millisecond {
			t.Errorf("with one, the same call gets %v after %v", err, time.Since(began))
		}
	})
}

// Bug 1441. Every tenth call names the member's own address, and is answered.
func TestOnePuzzleSendsStrangersElevenDatagramsASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		d, sent := newTestDoor(), 0
		for i := 0; d.ring(t.Context(), invented(i), Tag{}) == nil; i++ {
		}
		for i := range 100 * seconds {
			time.Sleep(10 * time.Millisecond)
			if tag := (Tag{byte(i % 2)}); i%10 > 1 && d.ring(t.Context(), invented(i), tag) == nil {
				sent++
			} else if i%10 <= 1 && d.ring(t.Context(), caller, tag) == nil {
				d.Heard(net.UDPAddrFromAddrPort(caller))
			}
		}
		if sent > 11*seconds+int(forAPass.atOnce) {
			t.Errorf("they got %d in %d s", sent, seconds)
		}
	})
}

// So a wave loses no time, and shows no pass.
func TestAWholeHomeNeedsNoPass(t *testing.T) {
	const people, networks = 300, 40
	for name, c := range map[string]struct {
		dials    int
		answered bool
	}{"to find itself blocked": {6, false}, "to arrive at once": {1, true}, "to keep dialling": {8, true}} {
		synctest.Test(t, func(t *testing.T) {
			d := newTestDoor()
			for dial := range c.dials {
				for i := range people {
					ip := invented(i % networks).Addr().As4()
					ip[3] = byte(i / networks)
					from := netip.AddrPortFrom(netip.AddrFrom4(ip), 4000)
					if err := d.ring(t.Context(), from, Tag{}); err != nil {
						t.Fatalf("%s: person %d, dial %d: %v", name, i, dial, err)
					}
					if c.answered {
						time.AfterFunc(300*time.Millisecond, func() { d.Heard(net.UDPAddrFromAddrPort(from)) })
					}
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestOnlyARefusalBringsThePassAndIsNoReceipt(t *testing.T) {
	d := newTestDoor()
	for name, c := range map[string]struct {
		refusals      int
		hasPass       bool
		shown, opened bool
	}{"calm": {0, true, false, true}, "a flood": {1, true, true, true}, "no pass": {1, false, false, false}, "a worse flood": {2, true, true, false}} {
		call, shown := d.callFrom(caller), false
		caller := Caller{Send: func(_ context.Context, call *Call) (message.Receipt, error) {
			if c.refusals--; c.refusals >= 0 {
				return Refusal(&call.Call, d.self), nil
			}
			return receipt(call.shared, 1), nil
		}}
		if c.hasPass {
			caller.ShowPass = func(*message.Call) error { shown = true; return nil }
		}
		if _, opened := caller.place(t.Context(), call); opened != c.opened || shown != c.shown {
			t.Errorf("%s: opened %v, shown %v", name, opened, shown)
		}
	}
}
