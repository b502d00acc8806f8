package discover

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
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
		if n, _ := out.Write(wire.Marshal(&reply)); n > 8000 {
			t.Errorf("a reply has %d bytes", n)
		}
	}))
	defer server.Close()
	roster := recordtest.Roster(7, time.Now().Add(-time.Minute))
	roster.Gateways = []record.Gateway{{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}}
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
