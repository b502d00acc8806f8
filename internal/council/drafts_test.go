package council

import (
	"crypto/sha256"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// startGateway plays a gateway that knows of nothing but w.drafts and w.vault.
func (w *world) startGateway() record.Gateway {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		var req message.RawRequest
		body, _ := io.ReadAll(in.Body)
		body, _ = gatewayhttp.Unpad(body)
		wire.Unmarshal(body, &req)
		reply := message.Decline(message.Refused, "")
		if drafts := w.drafts.Load(); drafts != nil && req.Kind == message.KindDrafts {
			reply = message.Answer(drafts)
		} else if vault := w.vault.Load(); vault != nil && (req.Kind == message.KindDeposit || req.Kind == message.KindRosterDrafts) {
			reply = (*vault)(&req)
		}
		out.Write(wire.Marshal(&reply))
	}))
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.StartTLS()
	w.t.Cleanup(server.Close)
	w.ports.Store("gateway:443", server.Listener.Addr().String())
	return record.Gateway{URL: "https://gateway.example/", Addr: "gateway:443", Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}
}

func TestADirectoryIsSignedOnlyOnceAGatewayHasItsDraft(t *testing.T) {
	t.Parallel()
	p := testParams()
	p.Genesis = p.Genesis.Add(-p.Epoch) // so the founding state lacks the furthest directory
	w := newWorld(t, 1, p)
	w.drafts.Store(new(placement.Drafts))
	w.found(7, 40, nil)
	m, epoch := w.members[0], w.epoch()+p.Ahead
	var drafts placement.Drafts
	w.await("the member offers a draft", func() bool {
		w.get(m, &control.AskDrafts{}, &drafts)
		return len(drafts) == 1 && drafts[0].Header.Epoch == epoch
	})
	other := drafts[0]
	other.Header.Root[0]++
	w.drafts.Store(&placement.Drafts{other})
	time.Sleep(2 * time.Second)
	w.expect(m, &control.AskDirectory{Epoch: epoch}, message.WrongEpoch)

	w.drafts.Store(&drafts)
	if !drafts[0].Certified(w.network) || !w.directory(m, epoch).Header().Same(drafts[0].Header) {
		t.Error("the directory is not the one that was drafted")
	}
}
