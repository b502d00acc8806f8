package censor

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/border"
	"example.com/hopscotch/internal/varnia/history"
)

var target = netip.MustParseAddrPort("192.0.2.1:443")

// scanOf runs a scanner against a server on the fake clock, and returns what it
// logged and whether it found the server.
func scanOf(t *testing.T, serve func(net.Conn), scan func(context.Context, *Scanner)) ([]history.Scanned, bool) {
	scanProbes() // QUIC's goroutines belong outside the fake clock.
	dir := t.TempDir()
	log, err := history.Create(dir, "scan")
	if err != nil {
		t.Fatal(err)
	}
	log.Log(history.Run{Start: time.Now()})
	dial := func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			serve(far)
		}()
		return near, nil
	}
	var found atomic.Bool
	synctest.Test(t, func(t *testing.T) {
		scan(t.Context(), &Scanner{
			Source:  func(int) *host.Host { return &host.Host{DialFunc: dial, DialUDPFunc: dial} },
			History: log, Found: func(netip.AddrPort) { found.Store(true) },
		})
	})
	log.Close()
	h, err := history.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return h.Scans, found.Load()
}

func TestScannerTellsServersApart(t *testing.T) {
	for name, c := range map[string]struct {
		serve           func(net.Conn)
		answers, closes bool
	}{
		"quiet": {serve: func(c net.Conn) { io.Copy(io.Discard, c) }},
		"speaks first": {answers: true, serve: func(c net.Conn) {
			go io.WriteString(c, "hello")
			io.Copy(io.Discard, c)
		}},
		"closes after some bytes": {closes: true, serve: func(c net.Conn) { io.CopyN(io.Discard, c, 30_000) }},
		"closes after a time": {closes: true, serve: func(c net.Conn) {
			c.SetDeadline(time.Now().Add(time.Minute))
			io.Copy(io.Discard, c)
		}},
	} {
		scans, found := scanOf(t, c.serve, func(ctx context.Context, s *Scanner) {
			s.Sweep(ctx, []netip.AddrPort{target})
			s.Outwait(ctx, target, time.Hour)
		})
		answered := slices.ContainsFunc(scans, func(e history.Scanned) bool { return e.Answered })
		closed := slices.ContainsFunc(scans, func(e history.Scanned) bool { return e.Closed })
		if len(scans) == 0 || answered != c.answers || found != c.answers || closed != c.closes {
			t.Errorf("%s: found %t, in %+v", name, found, scans)
		}
	}
}

func TestOnlyASecondAnswerToAFlightGivesAServerAway(t *testing.T) {
	for _, c := range []struct {
		answered bool  // when it was recorded
		answers  int32 // that the server still gives
		found    bool
	}{{true, 0, false}, {true, 1, true}, {false, 1, false}, {false, 2, true}} {
		var given atomic.Int32
		serve := func(conn net.Conn) {
			if conn.Read(make([]byte, 100)); given.Add(1) <= c.answers {
				io.WriteString(conn, "hello")
			}
			io.Copy(io.Discard, conn)
		}
		flight := border.Flight{Packets: [][]byte{[]byte("a flight")}, Answered: c.answered}
		_, found := scanOf(t, serve, func(ctx context.Context, s *Scanner) {
			s.Replay(ctx, target, flight, []time.Time{time.Now().Add(time.Minute)})
		})
		if found != c.found {
			t.Errorf("%+v: found is %t", c, found)
		}
	}
}
