package portal_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// moveBetweenPortals opens a stream at the first portal, lets something happen, and
// moves the client to the second. It returns what becomes of the stream.
func (w *world) moveBetweenPortals(meanwhile func()) error {
	first, second := w.serveAtEachPortal()
	return w.moveBetween(first, second, meanwhile)
}

func (w *world) serveAtEachPortal() (first, second *testRelay) {
	second = w.newRelay(2)
	second.Link.Enrollers = []string{enrollerOf(1)}
	w.serve(second, 8)
	return w.serve(w.newRelay(1), 7), second
}

func (w *world) moveBetween(first, second *testRelay, meanwhile func()) error {
	client := tunnel.NewClient()
	defer client.Close()
	use := func(r *testRelay) {
		conn, err := w.dialTunnel(r.Contact)
		if err != nil {
			w.Fatal(err)
		}
		client.Use(conn, false)
	}
	use(first)
	stream, err := client.Open(context.Background(), echoAddr)
	if err != nil {
		w.Fatal(err)
	}
	time.Sleep(time.Second)
	meanwhile()
	sent := bytes.Repeat([]byte("0123456789"), 100_000)
	go stream.Write(sent)
	use(second)
	stream.SetDeadline(time.Now().Add(30 * time.Second))
	got := make([]byte, len(sent))
	if _, err = io.ReadFull(stream, got); err == nil && !bytes.Equal(got, sent) {
		w.Error("the echo differs")
	}
	return err
}

func TestAStreamOutlivesAMoveToAnotherPortal(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"as things are":   func(*world) {},
		"with no council": (*world).stopCouncil,
		"after the new portal has restarted": func(w *world) {
			w.portals[1].crash()
			w.portals[1].start()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if err := w.moveBetweenPortals(func() { meanwhile(w) }); err != nil {
					w.Error(err)
				}
			})
		})
	}
}

func TestAStreamBreaksSoonIfItsPortalHasDied(t *testing.T) {
	inWorld(t, func(w *world) {
		var died time.Time
		err := w.moveBetweenPortals(func() { w.portals[0].crash(); died = time.Now() })
		if err == nil || time.Since(died) > 10*time.Second {
			w.Errorf("after %v the stream gave %v", time.Since(died), err)
		}
	})
}
