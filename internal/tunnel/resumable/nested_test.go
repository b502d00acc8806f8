package resumable

import (
	"testing"
	"testing/synctest"
	"time"
)

// Its answers wait behind a download in the session that carries it, on a line that has slowed down.
func TestANestedConnectionOutwaitsALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, portal, _ := pair(t)
		client.mu.Lock()
		client.conn.Nested = true
		client.mu.Unlock()
		portal.conn.Transport.(*wire).held.Store(int64(10 * time.Minute))
		send(portal, 100)
		if time.Sleep(11 * time.Minute); !isUp(client) || !isUp(portal) || statusOf(client).Received != 100 {
			t.Errorf("the client has %+v, and the portal %+v", statusOf(client), statusOf(portal))
		}
	})
}
