package tunnel_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// withHalves is like a relay's stream to its portal.
type withHalves struct{ net.Conn }

func (withHalves) CloseWrite() error { return nil }

// A relay's client has gone, while the relay waits to pass its bytes to a portal that reads no more.
func TestAClosedConnectionFreesARelaysMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, fromClient := net.Pipe()
		portal, toPortal := net.Pipe()
		go func() {
			client.Write([]byte{0})
			client.Close()
			portal.Write([]byte{0})
		}()
		began := time.Now()
		if tunnel.Join(fromClient, withHalves{toPortal}); time.Since(began) > 0 {
			t.Errorf("the relay held on for %v", time.Since(began))
		}
	})
}

// An unreadEnd holds bytes that are never taken.
type unreadEnd struct{ net.Conn }

func (unreadEnd) Flush(patience time.Duration) { time.Sleep(patience) }

func TestAResetWaitsLongForAProgramAndBrieflyForASite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for want, join := range map[time.Duration]func(unread, failed net.Conn) error{
			time.Hour:       tunnel.Join,
			5 * time.Second: func(site, program net.Conn) error { return tunnel.Join(program, site) },
		} {
			unread, _ := net.Pipe()
			failed, _ := net.Pipe()
			failed.Close()
			began := time.Now()
			if join(unreadEnd{unread}, failed); time.Since(began) != want {
				t.Errorf("it waited %v, want %v", time.Since(began), want)
			}
		}
	})
}
