package setup

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/server/founding/inventory"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

func TestTheVolunteersLinkHasTheKeyThatThePortalsProve(t *testing.T) {
	const down, leaked, fresh = 0, 1, 2
	for _, c := range []struct {
		keys    [2]byte
		refusal string
	}{{[2]byte{fresh, leaked}, "different"}, {[2]byte{fresh, fresh}, ""}, {[2]byte{down, fresh}, ""}, {[2]byte{down, down}, "no portal"}} {
		t.Run(fmt.Sprint(c.keys[0], c.keys[1]), func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				roster := recordtest.Roster(1, time.Now())
				roster.Portals = []record.Portal{
					{Key: record.Seed{8}.Signer().Key(), Operator: record.Seed{leaked}.Signer().Key()},
					{Key: record.Seed{9}.Signer().Key(), Operator: record.Seed{fresh}.Signer().Key()},
				}
				n, lines := recordtest.New(roster).Network, memnet.New(time.Millisecond)
				var portals []*inventory.Server
				for i, key := range c.keys {
					ip := fmt.Sprint("10.1.0.", i+1)
					s := new(inventory.Server)
					s.Address, portals = netip.MustParseAddrPort(ip+":443"), append(portals, s)
					if key != down {
						ln, err := uplinkserver.ListenEnroller(lines.Host(ip), ip+":443", n.ID(), record.Seed{key}.Signer())
						if err != nil {
							t.Fatal(err)
						}
						defer ln.Close()
					}
				}
				link, err := volunteersLink(t.Context(), lines.Host("10.9.0.1"), n, portals)
				isFresh := link.Operator == record.Seed{fresh}.Signer().Key() && len(link.Enrollers) == 2
				if isFresh != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
					t.Errorf("got %v and %v", link, err)
				}
			})
		})
	}
}
