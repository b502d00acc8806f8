package directory_test

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// A lie changes what a gateway is about to send.
type lie struct {
	update    func(*standin.Council, *message.Update)
	directory func(*placement.Directory)
}

// behindALiar returns a council whose only gateway tells a lie.
func behindALiar(t *testing.T, l lie) (c *standin.Council) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		body, _ = gatewayhttp.Unpad(body)
		var req message.RawRequest
		if err := wire.Unmarshal(body, &req); err != nil {
			t.Error(err)
		}
		reply := c.Answer(r.Context(), netip.AddrPort{}, &req)
		if b := new(message.Update); l.update != nil && req.Kind == message.KindUpdate && reply.Decode(b) == nil {
			l.update(c, b)
			reply = message.Answer(b)
		}
		if d := new(placement.Directory); l.directory != nil && req.Kind == message.KindDirectory && reply.Decode(d) == nil {
			l.directory(d)
			reply = message.Answer(d)
		}
		w.Write(wire.Marshal(&reply))
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	g := record.Gateway{URL: "https://gateway.example/", Addr: server.Listener.Addr().String(), Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}
	addrs := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}
	c, err := standin.NewCouncil(record.DefaultParams(time.Now()), addrs, addrs, g)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestARestoreRecallsOnlyWhatWasCertified(t *testing.T) {
	amendmentBy := func(members ...int) func(*standin.Council, *message.Update) {
		return func(c *standin.Council, b *message.Update) {
			next := *c.Network.Roster()
			next.Version, next.Signatures = 1, nil
			for _, i := range members {
				signature := standin.Seed("council", i).Signer().Sign(next.Statement(c.Network.ID()))
				next.Signatures = append(next.Signatures, record.Vote{Member: next.Members[i].ID, Signature: signature})
			}
			b.Rosters = []record.Roster{next}
		}
	}
	for name, c := range map[string]struct {
		lie
		taken bool
	}{
		"no lie":                  {lie{}, true},
		"a certified roster":      {lie{update: amendmentBy(0, 1, 2)}, true},
		"a roster signed by two":  {lie{update: amendmentBy(0, 1, 1)}, false},
		"another root":            {lie{directory: func(d *placement.Directory) { d.Header.Root[0]++ }}, false},
		"other nodes":             {lie{directory: func(d *placement.Directory) { d.Nodes = d.Nodes[1:] }}, false},
		"a header signed by none": {lie{directory: func(d *placement.Directory) { d.Header.Signatures = nil }}, false},
	} {
		t.Run(name, func(t *testing.T) {
			known, err := record.NewNetwork(*behindALiar(t, c.lie).Network.Roster())
			if err != nil {
				t.Fatal(err)
			}
			h := new(host.Host)
			source := directory.NewSource(directory.Config{Dir: t.TempDir(), Network: known, Clock: h.NewClock(), Dial: h.Dial})
			tables, err := source.Published(t.Context(), nil)
			if (err == nil) != c.taken || (len(tables) > 0) != c.taken || !c.taken && known.Roster().Version > 0 {
				t.Errorf("it has %d directories and roster %d: %v", len(tables), known.Roster().Version, err)
			}
		})
	}
}
