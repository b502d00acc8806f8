package braid

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
)

// refuse has the relay refuse each strand for which busy returns true.
func (w *world) refuse(busy func(role) bool) {
	dial := w.dialer.Strand
	w.dialer.Strand = func(ctx context.Context, first []byte, answered func(), patience time.Duration) (net.Conn, error) {
		if !busy(role(first[1])) {
			return dial(ctx, first, answered, patience)
		}
		if answered != nil {
			answered()
		}
		socket, _ := net.Pipe()
		socket.Close()
		return carrier.NewRefusal(socket), nil
	}
}

func TestABraidOutlivesStrandsThatABusyRelayRefuses(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		var dials [trial + 1]atomic.Int32
		w.refuse(func(r role) bool { return r != opener && dials[r].Add(1)%3 == 1 })
		conn := w.open()
		w.echo(conn, 128<<10)
		if time.Sleep(dialTimeout); !w.thawed.Load() {
			t.Error("it did not find out that the line is open")
		}
		w.echo(conn, 256<<10)
	})
}

func TestABraidWhoseOpenerIsRefusedSaysSo(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		w.refuse(func(r role) bool { return r == opener })
		conn, err := w.dialer.Dial(w.Context(), []byte("hello"))
		w.check(err)
		defer conn.Close()
		if got, _ := io.ReadAll(conn); len(got) != 1 || got[0] != carrier.NoRoom {
			t.Errorf("its stream was %q", got)
		}
	})
}

func TestABraidWhoseStrandsAreAllRefusedMakesFewDials(t *testing.T) {
	run(t, kinds.TCP, 0, func(w *world) {
		var dials atomic.Int32
		w.refuse(func(role) bool { return dials.Add(1) > 1 })
		w.open()
		if time.Sleep(10 * time.Minute); dials.Load() > 40 {
			t.Errorf("it made %d dials", dials.Load())
		}
	})
}
