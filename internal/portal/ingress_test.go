package portal_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
)

// The exit lets a dial of the portal's own addresses time out. But the ingress takes connections from
// everywhere else, so among hosts that a scan has found open and silent, it alone fails through the tunnel.
func TestNoClientFindsTheIngressThroughTheExit(t *testing.T) {
	inWorld(t, func(w *world) {
		p := w.portals[0]
		p.crash()
		p.Ingress = "77.0.137.1:443"
		p.Host.ListenFunc = func(addr string) (net.Listener, error) { return w.listen(ipOf(addr), addr), nil }
		p.start()
		time.Sleep(11 * time.Second)
		r := w.serve(w.newRelay(1), 7)

		var candidates []string // All of them accept a connection, and say nothing.
		for i := range 200 {
			addr := fmt.Sprintf("77.0.%d.1:443", i)
			if candidates = append(candidates, addr); addr == p.Ingress {
				continue
			}
			ln := w.listen(ipOf(addr), addr)
			defer ln.Close()
			go func() {
				for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
					go func() { io.Copy(io.Discard, conn); conn.Close() }()
				}
			}()
		}
		conn, err := w.dialTunnel(r.Contact)
		if err != nil {
			w.Fatal(err)
		}
		session := tunnel.Over(conn)
		defer session.Close()
		var mu sync.Mutex
		var odd []string
		var scanning sync.WaitGroup
		for _, addr := range candidates {
			scanning.Go(func() {
				stream, err := session.Open(w.Context(), addr)
				if err == nil {
					defer stream.Close()
					stream.SetReadDeadline(time.Now().Add(25 * time.Second))
					_, err = stream.Read(make([]byte, 1))
				}
				mu.Lock()
				defer mu.Unlock()
				if !errors.Is(err, os.ErrDeadlineExceeded) {
					odd = append(odd, addr)
				}
			})
		}
		scanning.Wait()
		if slices.Equal(odd, []string{p.Ingress}) {
			w.Errorf("of %d candidates, a client singled out %v, which is the ingress", len(candidates), odd)
		}
	})
}

// A relay that the council has never enrolled sends an unsigned "withdrawal". The portal then passes on whatever
// else is in the batch, over its own connection to each member: here, requests for the whole directory.
func TestATokenCannotSendAnyRequestAsThePortal(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelayAt(netip.MustParseAddrPort("66.0.0.1:443"))
		u, err := uplink.RelayEnd(w.attachBare(r), uplink.Shape(r.Signer))
		if err != nil {
			w.Fatal(err)
		}
		defer u.Close()
		write := &uplink.Write{Registration: wire.Marshal(&record.Registration{Grant: record.Grant{Relay: r.key, Term: 1}})}
		members := slices.Repeat([]record.Peer{w.roster.Members[0].Peer}, message.MaxSealedRequests)
		keys := write.Batch.Seal(w.council.ID(), &control.AskDirectory{Epoch: w.roster.Params.EpochAt(time.Now())}, members)
		var delivered message.Delivered
		u.Call(w.Context(), uplink.Register, write, &delivered)
		directories := 0
		for i := range delivered.Outcomes {
			if reply, err := keys[i].Open(delivered.Reply(i)); err == nil && reply.Status == message.OK {
				directories++
			}
		}
		if directories > 0 {
			w.Errorf("one write of %d bytes had a member send the portal %d directories; enrolled: %v",
				len(wire.Marshal(write)), directories, len(w.council.reported(control.Attached)) > 0)
		}
	})
}

// Bug 5443. A relay of revision 4 does not say for how long, and tells of no refusal until it has the answer.
func TestAStarvedRelaysWordIsAnsweredAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		u, err := uplink.RelayEnd(w.attachBare(r), uplink.Shape(r.Signer))
		if err != nil {
			w.Fatal(err)
		}
		defer u.Close()
		began := time.Now()
		if err := u.Call(w.Context(), uplink.Starved, nil, new(uplink.Count)); err != nil || time.Since(began) > time.Second {
			w.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}
