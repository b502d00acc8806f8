package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/standin"
)

func newOverlay(t *testing.T) *standin.Overlay {
	t.Parallel()
	return standin.NewOverlay(t, record.Replicas, time.Hour, time.Minute)
}

func awaitShard(t *testing.T, o *standin.Overlay, epoch uint32) {
	t.Helper()
	o.Eventually("a shard", func() bool {
		reply, err := o.Front.Ask(t.Context(), &message.AskShard{Epoch: epoch})
		return err == nil && reply.Decode(new(keyspace.Proof)) == nil
	})
}

func TestSealedRequestsGoOnlyToListedServers(t *testing.T) {
	o := newOverlay(t)
	o.StartAll()
	o.Stop(o.Nodes[1].Addr)
	awaitShard(t, o, 0)
	batch := new(message.Batch)
	for _, to := range []record.Peer{o.Nodes[0], o.Client.Council()[0], o.Nodes[1], record.NewSeed().Peer(o.Nodes[0].Addr)} {
		sealedRequest, _, _ := message.Seal(o.Network.ID(), to.Box, &message.Ping{})
		batch.SealedRequests = append(batch.SealedRequests, message.Addressed{To: to.Key, SealedRequest: sealedRequest})
	}
	var d message.Delivered
	if reply, err := o.Front.Ask(t.Context(), batch); err != nil || reply.Decode(&d) != nil {
		t.Fatal(reply, err)
	}
	for i, want := range []message.Delivery{message.Answered, message.Answered, message.Unreachable, message.Unlisted} {
		if got := d.Outcomes[i].Delivery; got != want {
			t.Errorf("sealed request %d: delivery status %d, want %d", i, got, want)
		}
	}
}

func TestDirectoriesSurviveARestartWithNoCouncil(t *testing.T) {
	o := newOverlay(t)
	o.StartCouncil(o.Answer)
	o.StartGateway(o.GatewayConfig())
	last := o.Network.Params().Ahead
	awaitShard(t, o, last)
	o.StopCouncil()
	o.StartGateway(o.GatewayConfig())
	awaitShard(t, o, last)
}

func TestEmptyRequestsLeaveTheBudgetForDirectories(t *testing.T) {
	o := newOverlay(t)
	o.StartCouncil(o.Answer)
	o.StartGateway(o.GatewayConfig())
	awaitShard(t, o, 0)
	for range 300 {
		var reply message.Reply
		b, err := o.Front.Post(t.Context(), wire.Marshal(&message.RawRequest{Kind: message.KindDirectory}), time.Second)
		if err == nil && wire.Unmarshal(b, &reply) == nil && reply.Status == message.Retry {
			t.Fatal(reply.Reason)
		}
	}
}

func TestAFullGatewayHintsAndThenCutsASlowPostShort(t *testing.T) {
	o := newOverlay(t)
	cfg, entered := o.GatewayConfig(), make(chan struct{})
	cfg.MaxRequests = 1
	cfg.Wrap = func(next gateway.Answerer) gateway.Answerer {
		return func(ctx context.Context, req *message.RawRequest) message.Reply {
			if req.Kind == message.KindPing {
				close(entered)
				<-ctx.Done()
			}
			return next(ctx, req)
		}
	}
	o.StartGateway(cfg)
	o.Eventually("the gateway", func() bool { _, err := o.Front.Ask(t.Context(), &message.AskUpdate{}); return err == nil })
	go o.Front.Ask(t.Context(), &message.Ping{})
	<-entered
	o.Eventually("a place", func() bool {
		_, err := o.Front.Ask(t.Context(), &message.AskUpdate{})
		if busy, ok := errors.AsType[*gatewayhttp.BusyError](err); err != nil && (!ok || busy.RetryAfter <= 0) {
			t.Fatalf("refused without a hint: %v", err)
		}
		return err == nil
	})
}

func TestAPlainGatewayOutlastsASlowBodyAndRefusesJunk(t *testing.T) {
	o := newOverlay(t)
	cfg := o.GatewayConfig()
	cfg.Plain, cfg.MaxRequests = true, 1
	o.StartGateway(cfg)
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	status := func(body io.Reader) int {
		resp, err := client.Post("http://"+cfg.Listen+"/any/path", "", body)
		if err != nil {
			return 0
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	o.Eventually("junk refused", func() bool { return status(bytes.NewReader([]byte("junk"))) == http.StatusBadRequest })
	slow, feed := io.Pipe()
	defer feed.Close()
	go status(slow)
	feed.Write([]byte{wire.Version})
	good := wire.Marshal(message.Encode(&message.AskUpdate{}))
	for range 20 {
		o.Eventually("an answer", func() bool { return status(bytes.NewReader(good)) == http.StatusOK })
	}
}

func TestABodyThatNeverComesTurnsNobodyAway(t *testing.T) {
	o := newOverlay(t)
	cfg := o.GatewayConfig()
	cfg.Plain, cfg.MaxRequests = true, 1
	o.StartGateway(cfg)
	var idle net.Conn
	o.Eventually("the gateway", func() bool { idle, _ = net.Dial("tcp", cfg.Listen); return idle != nil })
	defer idle.Close()
	// "Continue" comes once the gateway is waiting for the body.
	io.WriteString(idle, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n")
	if _, err := idle.Read(make([]byte, 64)); err != nil {
		t.Fatal(err)
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	resp, err := client.Post("http://"+cfg.Listen, "", bytes.NewReader(wire.Marshal(message.Encode(&message.AskUpdate{}))))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Errorf("got status %d", resp.StatusCode)
	}
}

// The epoch is an hour, so directories alone would have it ask the council twice a minute.
func TestAGatewayAsksForNewRostersBetweenRefreshes(t *testing.T) {
	o := newOverlay(t)
	next := *o.Network.Roster()
	next.Version++
	next.Params.ClientEffort++
	for i, m := range next.Members {
		signature := standin.Seed("council", i).Signer().Sign(next.Statement(o.Network.ID()))
		next.Signatures = append(next.Signatures, record.Vote{Member: m.ID, Signature: signature})
	}
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		if q := new(message.AskUpdate); req.Kind == message.KindUpdate && req.Decode(q) == nil && q.Epochs == 0 {
			return message.Answer(&message.Update{Rosters: []record.Roster{next}})
		}
		return o.Answer(ctx, from, req)
	})
	o.StartGateway(o.GatewayConfig())
	o.Eventually("the new roster", func() bool {
		var update message.Update
		reply, err := o.Front.Ask(t.Context(), &message.AskUpdate{Roster: 1})
		return err == nil && reply.Decode(&update) == nil && len(update.Rosters) == 1
	})
}
