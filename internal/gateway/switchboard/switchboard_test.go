package switchboard

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

var own, rival, stranger = record.Seed{1}.Signer(), record.Seed{2}.Signer(), record.Seed{3}.Signer()

type testBoard struct {
	*Board
	t *testing.T
}

func newTestBoard(t *testing.T) testBoard {
	r := recordtest.Roster(1, time.Now())
	r.Portals = []record.Portal{{Key: own.Key(), Operator: own.Key()}, {Key: rival.Key(), Operator: rival.Key()}}
	return testBoard{New(recordtest.New(r).Network, record.Key{8}), t}
}

func (b testBoard) call() <-chan message.Reply {
	reply := make(chan message.Reply, 1)
	go func() { reply <- b.Answer(b.t.Context(), message.Encode(&message.Call{Operator: own.Key()})) }()
	return reply
}

func (b testBoard) collectAs(portal record.Signer, q control.Collect) (calls control.Calls, err error) {
	synctest.Wait()
	err = b.Answer(b.t.Context(), message.Encode(control.Sign(b.network.ID(), portal, time.Now(), &q))).Decode(&calls)
	return calls, err
}

func TestOnlyItsOperatorsPortalsSeeOrAnswerACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBoard(t)
		reply := b.call()
		var number uint64
		for _, after := range []uint64{0, 1<<63 + 1} { // as after a restart of either
			calls, _ := b.collectAs(own, control.Collect{After: after})
			if len(calls.Waiting) != 1 {
				t.Fatalf("after %d it sees %d calls", after, len(calls.Waiting))
			}
			number = calls.Waiting[0].Number
		}
		for port, portal := range []record.Signer{stranger, rival, own} {
			b.collectAs(portal, control.Collect{Receipts: []control.NumberedReceipt{{Number: number, Receipt: message.Receipt{Port: uint16(port)}}}})
		}
		if r := new(message.Receipt); (<-reply).Decode(r) != nil || r.Port != 2 {
			t.Errorf("the caller got %v", r)
		}

		reply = b.call()
		if _, err := b.collectAs(stranger, control.Collect{}); err == nil {
			t.Error("a stranger may collect")
		}
		if _, err := b.collectAs(own, control.Collect{Gateway: record.Key{9}}); err == nil {
			t.Error("another gateway may replay a portal's request")
		}
		if calls, _ := b.collectAs(rival, control.Collect{}); len(calls.Waiting) > 0 || (<-reply).Status != message.Retry {
			t.Error("another operator saw the call, or its caller was not told to retry")
		}
	})
}

func TestAFloodOfCallsLeavesRoomForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBoard(t)
		oldest := b.call()
		synctest.Wait()
		for range slots - 1 {
			b.call()
		}
		synctest.Wait()
		newest := b.call()
		synctest.Wait()
		b.collectAs(own, control.Collect{Receipts: []control.NumberedReceipt{{Number: b.last}}})
		if len(oldest) != 1 || (<-newest).Status != message.OK {
			t.Error("the oldest did not make way for the newest")
		}
	})
}
