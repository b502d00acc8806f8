package progress

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
)

func TestThePageAndStatusSayOnlyWhatIsTrue(t *testing.T) {
	now := time.Now()
	cutOff := now.Add(-10 * time.Second)
	for _, c := range []struct {
		status             client.Status
		socks, says, never string
	}{
		{client.Status{Phase: client.Checking, CutOffAt: cutOff, Lifeline: true, LifelineSilent: true, LifelineMB: 128}, "", "lifeline does not answer", "You can browse"},
		{client.Status{Phase: client.Checking, CutOffAt: cutOff, Lifeline: true, LifelineSilent: true, LifelineMB: 128}, "", "nothing loads", "128 MB"},
		{client.Status{Phase: client.Connected}, "[::]:1080", "127.0.0.1:1080", "[::]"},
		{client.Status{Phase: client.Connected}, "192.168.1.2:1080", "proxy-password", "127.0.0.1"},
		{client.Status{Phase: client.Connected, Spares: 1}, "127.0.0.1:1080", "replace a blocked relay", "invite"},
		{client.Status{Phase: client.Waiting, CutOffAt: cutOff, Private: true, Reason: "its link has been revoked"}, "", "ask your friend", "is online"},
	} {
		for _, said := range []string{fmt.Sprint(Page(phrase.English, c.status, c.socks, now)), Report{SOCKS: c.socks, Status: c.status}.String()} {
			if !strings.Contains(said, c.says) || strings.Contains(said, c.never) {
				t.Errorf("it should say %q, and not %q: %s", c.says, c.never, said)
			}
		}
	}
}
