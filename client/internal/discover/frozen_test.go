package discover

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

func TestANewcomerOnALineThatFreezesFetchesALongHistoryInSmallReplies(t *testing.T) {
	var council recordtest.Council
	founded := make(chan struct{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		<-founded
		body, _ := io.ReadAll(in.Body)
		body, _ = gatewayhttp.Unpad(body)
		var request message.RawRequest
		wire.Unmarshal(body, &request)
		reply := directory.Answer(council.Network, nil, &request)
		reply.Time, reply.Roster = time.Now(), council.Roster().Version
		if n, _ := out.Write(wire.Marshal(&reply)); n > 5000 {
			t.Errorf("a reply has %d bytes", n)
		}
	}))
	defer server.Close()
	roster := recordtest.Roster(7, time.Now().Add(-time.Minute))
	roster.Gateways = []record.Gateway{{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}}
	for i := range 200 {
		roster.Portals = append(roster.Portals, record.Portal{Key: record.Seed{1, byte(i)}.Signer().Key(), Operator: record.Seed{2}.Signer().Key()})
	}
	council = recordtest.New(roster)
	for range 10 {
		next := *council.Roster()
		next.Version++
		next.Signatures = council.Votes(next.Statement(council.ID()))
		if err := council.Extend(next); err != nil {
			t.Fatal(err)
		}
	}
	close(founded)

	h, experience := new(host.Host), new(gatewayhttp.Experience)
	experience.SetFreezes(true)
	c, err := Bootstrap(t.Context(), Config{Host: h, Clock: h.NewClock(), Experience: experience}, record.Link{Network: council.ID(), Gateways: roster.Gateways})
	if err != nil {
		t.Fatal(err)
	}
	if c.Close(); c.Network().Roster().Version != 10 {
		t.Error("it has roster", c.Network().Roster().Version)
	}
}

func TestAGatewayCannotSendPartsForEver(t *testing.T) {
	var parts atomic.Int32
	endless := message.Answer(&message.UpdatePart{Bytes: []byte{0xff}, More: true})
	server := httptest.NewTLSServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
		parts.Add(1)
		out.Write(wire.Marshal(&endless))
	}))
	defer server.Close()
	front := gatewayhttp.New(record.Gateway{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}, new(host.Host).Dial)
	defer front.Close()
	a := &attempt{path: path{Client: front}, reply: endless}
	// A request may be delivered twice.
	if err := a.gather(t.Context(), message.AskUpdate{Part: 1}); err == nil && a.reply.Decode(new(message.Update)) == nil || parts.Load() > 2*255 {
		t.Errorf("after %d parts it gave %v", parts.Load(), err)
	}
}
