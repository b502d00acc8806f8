package resumable

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A deafened line loses all that the client writes.
type deafened struct {
	net.Conn
	deaf *atomic.Bool
}

func (d deafened) Write(p []byte) (int, error) {
	if d.deaf.Load() {
		return len(p), nil
	}
	return d.Conn.Write(p)
}

func TestAChatHidesNoBlockOfTheOtherDirection(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			deaf := new(atomic.Bool)
			client, portal, _ := pairOver(t, func(c net.Conn) net.Conn { return deafened{c, deaf} })
			chat := func(d time.Duration, wantLate bool) {
				for range d / (100 * time.Millisecond) {
					send(portal, 50)
					time.Sleep(100 * time.Millisecond)
				}
				if late := statusOf(client).Late; late != wantLate {
					t.Errorf("with blocked %v, late is %v", blocked, late)
				}
			}
			chat(5*time.Second, false)
			deaf.Store(blocked)
			send(client, 500)
			chat(4*time.Second, blocked)
			chat(20*time.Second, blocked)
		})
	}
}

func TestAPortalGoesOnOnceItHearsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, portal, up := pair(t)
		up.held.Store(int64(3 * time.Second))
		for range 2 {
			send(portal, 50)
			time.Sleep(2 * time.Second)
		}
		if got := statusOf(client).Received; got != 100 {
			t.Errorf("the client has %d bytes", got)
		}
	})
}

// The answer to a ping, say, is on its way as a request leaves, and the path is then blocked.
func TestAFrameThatCrossesARequestIsNoAnswerToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deaf := new(atomic.Bool)
		client, portal, up := pairOver(t, func(c net.Conn) net.Conn { return deafened{c, deaf} })
		deaf.Store(true)
		send(client, 500)
		synctest.Wait()
		send(portal, 50)
		synctest.Wait()
		up.silent.Store(true)
		if time.Sleep(time.Second + time.Millisecond); !statusOf(client).Late {
			t.Error("it has waited for a second, and the answer is not late")
		}
	})
}
