package portal_test

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
)

// call sends one message as r, and after the answer another, unless that is nil.
func (w *world) call(r *testRelay, to uplink.Endpoint, request, answer wire.Coder, then wire.Coder) {
	conn, err := uplink.Dial(w.Context(), r.Host, to, r.Signer, time.Now())
	if err != nil {
		w.Error(err)
		return
	}
	defer conn.Close()
	if uplink.Exchange(w.Context(), conn, request, answer) == nil && then != nil {
		uplink.Send(conn, then)
		time.Sleep(100 * time.Millisecond)
	}
}

// mute returns a relay that is not started, at an address that takes no connections.
func (w *world) mute(port int) *testRelay {
	r := w.newRelayAt(netip.AddrPortFrom(netip.MustParseAddr("66.0.0.1"), uint16(port)))
	w.flooded.Store(r.ip, true)
	return r
}

func TestOneAddressCannotTakeEveryCallBack(t *testing.T) {
	inWorld(t, func(w *world) {
		var calls []func()
		for port := range 260 {
			r := w.mute(1 + port)
			var d uplink.Decision
			a := r.Application(operator.Signer().Key(), nil)
			w.call(r, w.enroller(0), a, &d, nil)
			a.Puzzle = d.Puzzle
			a.Solution, _ = puzzle.Solve(w.Context(), d.Puzzle[:], d.Price)
			calls = append(calls, func() { w.call(r, w.enroller(0), a, &d, nil) })
		}
		var calling sync.WaitGroup
		defer calling.Wait()
		for _, call := range calls {
			calling.Go(call)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		honest := w.newRelay(1)
		honest.start()
		w.await("the reserve", 2*time.Second, honest.is(relay.Reserve))
	})
}

func TestOneTokenCannotTakeEveryProbe(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.mute(443)
		hello := &uplink.Attach{Token: enrolment.NewOperator(operator).Tokens.Seal(r.key, r.Contact)}
		consent := r.Signer.Sign(message.Consent(w.council.ID(), w.portals[0].key))
		var attaching sync.WaitGroup
		for range 1100 {
			attaching.Go(func() { w.call(r, w.ingress(0), hello, new(uplink.Decision), &consent) })
			time.Sleep(time.Millisecond)
		}
		attaching.Wait()
		w.enrol(w.newRelay(1))
	})
}

func TestAttachingAgainAndAgainIsReportedOnlyNowAndThen(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrolMany(1)[0]
		r.crash()
		hello := &uplink.Attach{Token: enrolment.NewOperator(operator).Tokens.Seal(r.key, r.Contact)}
		consent := r.Signer.Sign(message.Consent(w.council.ID(), w.portals[0].key))
		var attaching sync.WaitGroup
		const times = 200 // in 10 s
		for range times {
			attaching.Go(func() { w.call(r, w.ingress(0), hello, new(uplink.Decision), &consent) })
			time.Sleep(50 * time.Millisecond)
		}
		attaching.Wait()
		if n := len(w.council.reported(control.Attached)); n > times/10 {
			w.Errorf("%d attachments made %d reports", times, n)
		}

		w.await("it to be found gone", 30*time.Second, func() bool { return w.council.state(r.key).gone })
		r.start()
		w.await("its return to be reported", 10*time.Second, func() bool { return !w.council.state(r.key).gone })
	})
}

// Limit 49. Its users can bring that about, so the successor must be charged to the home's and the portal's budgets.
func TestUsedUpCapIsNotReportedAsAWithdrawal(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Caps = relay.Caps{MonthlyBytes: 1 << 20}
		w.serve(r, 7)
		w.echo(r.Contact, 1<<20)
		w.await("it to rest", 5*time.Second, r.is(relay.Resting))
		w.await("a report", time.Second, func() bool { return w.council.state(r.key).gone })
		if len(w.council.reported(control.Withdrawn)) > 0 {
			w.Fatal("it was reported as withdrawn")
		}
		if !w.council.reported(control.Spent)[0].Asked {
			w.Error("its home must wait for a successor")
		}
	})
}
