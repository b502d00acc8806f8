package blocklog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestOnlyAMemberReadsALogAndNoGatewayAnswersForAPortal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, portal, stranger := record.NewSeed().Signer(), record.NewSeed().Signer(), record.NewSeed().Signer()
		roster := recordtest.Roster(1, time.Now())
		roster.Members[0].Key, roster.Portals[0].Key = member.Key(), portal.Key()
		n, err := record.NewNetwork(roster)
		if err != nil {
			t.Fatal(err)
		}
		reader := func(says string) Reader {
			return Reader{n, open(t.TempDir()), func(uint16) (Checkpoint, error) { return Checkpoint{Data: []byte(says)}, nil }}
		}
		desk, box := NewDesk(reader("the gateway's")), record.NewSeed().Box()
		gateway := func(ctx context.Context, q message.Request) (message.Reply, error) {
			return desk.Answer(ctx, message.Encode(q)), nil
		}
		ask := func(by record.Signer, q *control.AskLog) (answer control.LogAnswer, _ error) {
			reply, _ := gateway(t.Context(), control.Sign(n.ID(), by, time.Now(), q))
			return answer, reply.Decode(&answer)
		}
		own, passed := &control.AskLog{Member: 1, Limit: 1, ReplyTo: box.Key()}, &control.AskLog{Portal: portal.Key(), Member: 1, Limit: 1, ReplyTo: box.Key()}
		if _, err := ask(stranger, own); err == nil {
			t.Error("a stranger was answered")
		}
		if _, err := ask(member, &control.AskLog{Member: 1, ReplyTo: box.Key()}); err == nil { // Bug 5061.
			t.Error("the command of revision 4 was answered")
		}
		if _, err := ask(member, passed); err == nil {
			t.Error("a portal that has not called was answered for")
		}
		forged, _ := ask(member, own)
		if _, err := forged.Open(n.ID(), box, passed); !errors.Is(err, record.ErrForged) {
			t.Errorf("the gateway's answer, as the portal's: %v", err)
		}

		time.AfterFunc(time.Second, func() {
			reader("a stranger's").Offer(t.Context(), gateway, stranger)
			reader("the portal's").Offer(t.Context(), gateway, portal)
		})
		answer, err := ask(member, passed)
		if page, openErr := answer.Open(n.ID(), box, passed); err != nil || openErr != nil || string(page.Data) != "the portal's" {
			t.Fatalf("got %v, %v, %v", page, err, openErr)
		}
		passed.Member = 2
		if _, err := answer.Open(n.ID(), box, passed); !errors.Is(err, record.ErrForged) {
			t.Errorf("the answer to another question: %v", err)
		}
		time.Sleep(nextWait)
	})
}
