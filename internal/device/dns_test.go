package device

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/knownbug"
)

func TestAFloodOfUnansweredQueriesDelaysNoOther(t *testing.T) {
	floodDelaysNoOther(t, 80, "n%d.down.test.")
	floodDelaysNoOther(t, 400, "n%d.down.test.")
}

func TestAFloodForManyDomainsDelaysNoOtherQuery(t *testing.T) {
	knownbug.Open(t, 1269, "a sound query waited")
	floodDelaysNoOther(t, 80, "down%d.test.")
}

func queryFor(name string) []byte {
	query, _ := (&dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}}}).Pack()
	return query
}

func floodDelaysNoOther(t *testing.T, perSecond int, names string) {
	synctest.Test(t, func(t *testing.T) {
		sound := string(queryFor("sound.test."))
		d := &Stack{ctx: t.Context()}
		d.overdue, _ = lru.NewWithEvict(maxOverdue, func(_ context.Context, end context.CancelFunc) { end() })
		d.Tunnel = func(context.Context, string, string) (net.Conn, error) {
			portal, toPortal := net.Pipe()
			go func() {
				query := make([]byte, plainAnswer)
				if n, _ := portal.Read(query); string(query[:n]) == sound {
					portal.Write(query[:n])
				}
			}()
			return toPortal, nil
		}
		for i := range 5 * perSecond {
			go d.ask(queryFor(fmt.Sprintf(names, i)))
			time.Sleep(time.Second / time.Duration(perSecond))
		}
		began := time.Now()
		if _, err := d.ask([]byte(sound)); err != nil {
			t.Fatal(err)
		}
		if waited := time.Since(began); waited > overdueAfter {
			t.Errorf("a sound query waited %v", waited)
		}
	})
}
