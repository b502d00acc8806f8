package tunnelserver

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel/mux"
)

// A resettable tells whether it was reset, and not just closed.
type resettable struct {
	halved
	reset func()
}

func (r resettable) Abort() { r.reset() }

// A killed client looks like one whose line is down, so its session first has two minutes in which to resume.
func TestTheSiteOfAKilledClientsUploadIsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		sound, reset := context.WithCancel(t.Context())
		defer reset()
		c.server.cfg.Dial = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			return resettable{halved{near}, reset}, nil
		}
		c.send(0, opening, frame(mux.Data, "half an upload"))
		c.Disconnect()
		if time.Sleep(2*time.Minute + 10*time.Second); sound.Err() == nil {
			t.Error("the site is still waiting")
		}
	})
}
