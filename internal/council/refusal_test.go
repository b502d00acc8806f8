package council

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// An earlierRequest has the layout of revision 2, with an extension after the revision.
type earlierRequest struct{ *message.HomeRequest }

func (q earlierRequest) Code(c *wire.Codec) {
	q.Revision = 2
	const head = len(record.Key{}) + 4 + len(record.BoxKey{}) + 4
	c.Fixed(slices.Insert(wire.Marshal(q.HomeRequest), head, wire.Marshal(new(record.Extension))...))
}

func TestOnlyAWorthlessVoucherIsRefused(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.found(7, 40, nil)
		m, client := w.members[0], seedOf("newcomer", 0)
		good, forged := w.voucher(client.Signer().Key()), w.voucher(client.Signer().Key())
		forged.Effort++
		if reply := w.ask(m, w.homeRequest(client, forged, nil)); !reply.IsWorthless() {
			t.Errorf("a forged voucher got %+v", reply)
		}
		for _, v := range []*record.Voucher{good, nil} {
			if reply := must(w.askOnce(m, earlierRequest{w.homeRequest(client, v, nil)})); reply.Status != message.Retry {
				t.Errorf("a client of revision 2 got %+v", reply)
			}
		}
		w.home(m, w.homeRequest(client, good, nil))
	})
}
