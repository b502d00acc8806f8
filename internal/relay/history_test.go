package relay

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/uplink"
)

func TestHistoryCountsPeopleButKeepsNoAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		start := func() *meter {
			return newMeter(Caps{}, loadStore(dir, uplink.Link{}, slog.Default()), time.Now, nil)
		}
		m := start()
		ctx, hangUp := context.WithCancel(t.Context())
		for remote, bytes := range map[string]int{"192.0.2.1:1": 9000, "192.0.2.1:2": 9000, "192.0.2.2:1": 9000, "192.0.2.99:1": 1500} {
			conn := &meteredConn{ctx: ctx, history: m.history, client: ownerOf(remote)}
			conn.note(bytes)
			conn.note(bytes)
			m.account(conn.client)(ctx, 2*bytes)
		}
		if people, _ := m.history.update(time.Now(), m.total.Value); people != 2 {
			t.Errorf("two households and a probe count as %d", people)
		}
		hangUp()
		synctest.Wait()
		m.save()
		if file, _ := os.ReadFile(m.saved.path); len(m.history.connections) > 0 || strings.Contains(string(file), "192.0") {
			t.Errorf("it keeps %v, and saved %s", m.history.connections, file)
		}

		time.Sleep(48 * time.Hour)
		m = start()
		people, days := m.history.update(time.Now(), m.total.Value)
		if then := days[keptDays-3]; people != 0 || then.People != 2 || then.Bytes != 57000 || days[keptDays-1].Bytes != 0 {
			t.Errorf("two days and a restart later: %d people, and %+v", people, days)
		}
	})
}

func TestDefaultCapsBearTheLargestHomes(t *testing.T) {
	if users := DefaultCaps.users(); DefaultCaps.validate() != nil || users < 2*230 {
		t.Errorf("they bear %d users", users)
	}
}
