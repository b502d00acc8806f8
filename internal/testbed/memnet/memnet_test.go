package memnet_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/testbed/memnet"
)

const ms = time.Millisecond

var serverIP = netip.MustParseAddr("192.0.2.1")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A pair is an open connection, 10 ms each way.
type pair struct {
	*memnet.Network
	server    *memnet.Machine
	near, far net.Conn
}

func newPair(t *testing.T) pair {
	n := memnet.New(10 * ms)
	n.Name("server.example", serverIP)
	ln := must(n.Machine(serverIP).Host().Listen(":1"))
	near := must(n.Host("192.0.2.2").Dial(t.Context(), "server.example:1"))
	return pair{n, n.Machine(serverIP), near, must(ln.Accept())}
}

func (p pair) impair(f memnet.Fault) func() { return p.Impair(memnet.Around(f, serverIP)) }

func TestADialEndsAsItDoesInTCP(t *testing.T) {
	for name, c := range map[string]struct {
		before func(pair)
		takes  time.Duration
		want   error
	}{
		"open":        {func(pair) {}, 20 * ms, nil},
		"killed":      {func(p pair) { p.server.Kill() }, 20 * ms, syscall.ECONNREFUSED},
		"no power":    {func(p pair) { p.server.PowerOff() }, 127 * time.Second, syscall.ETIMEDOUT},
		"far":         {func(p pair) { p.impair(memnet.Fault{Delay: 90 * ms}) }, 200 * ms, nil},
		"cut for 2 s": {func(p pair) { time.AfterFunc(2*time.Second, p.Isolate(serverIP)) }, 3020 * ms, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPair(t)
			c.before(p)
			began := time.Now()
			if _, err := p.Host("192.0.2.3").Dial(t.Context(), "192.0.2.1:1"); !errors.Is(err, c.want) || time.Since(began) != c.takes {
				t.Errorf("%s: %v after %v, want %v after %v", name, err, time.Since(began), c.want, c.takes)
			}
		})
	}
}

func TestAConnectionEndsAsItDoesInTCP(t *testing.T) {
	send := func(c net.Conn) { c.Write([]byte("a")); c.Write([]byte("b")) }
	for name, c := range map[string]struct {
		do    func(pair)
		got   string
		takes time.Duration
		want  error
	}{
		"closed":      {func(p pair) { send(p.far); p.far.Close() }, "ab", 10 * ms, nil},
		"killed":      {func(p pair) { p.server.Kill(); send(p.far) }, "", 10 * ms, nil},
		"no power":    {func(p pair) { p.server.PowerOff(); send(p.near) }, "", time.Minute, os.ErrDeadlineExceeded},
		"rebooted":    {func(p pair) { p.server.PowerOff(); p.server.PowerOn(); send(p.near) }, "", 20 * ms, syscall.ECONNRESET},
		"left unread": {func(p pair) { send(p.near); time.Sleep(50 * ms); p.far.Close() }, "", 60 * ms, syscall.ECONNRESET},
		"reset":       {func(p pair) { p.impair(memnet.Fault{Reset: true}); send(p.far) }, "", 10 * ms, syscall.ECONNRESET},
		"narrow":      {func(p pair) { p.impair(memnet.Fault{Rate: 2}); send(p.far); p.far.Close() }, "ab", 1010 * ms, nil},
		"cut for 1 s": {func(p pair) { time.AfterFunc(time.Second, p.Isolate(serverIP)); send(p.far); p.far.Close() }, "ab", (220 + 440 + 880 + 10) * ms, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPair(t)
			began := time.Now()
			p.near.SetDeadline(began.Add(time.Minute))
			c.do(p)
			if got, err := io.ReadAll(p.near); string(got) != c.got || !errors.Is(err, c.want) || time.Since(began) != c.takes {
				t.Errorf("%s: %q and %v after %v, want %q and %v after %v", name, got, err, time.Since(began), c.got, c.want, c.takes)
			}
		})
	}
}

func TestLossDelaysTCPAndThinsUDP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		socket := must(p.server.Host().ListenUDPFunc(":1"))
		udp := must(p.Host("192.0.2.2").DialUDPFunc(t.Context(), "192.0.2.1:1"))
		p.impair(memnet.Fault{Loss: 0.2})
		var sent []byte
		for i := range byte(200) {
			sent = append(sent, i)
			p.near.Write([]byte{i})
			udp.Write([]byte{i})
		}
		p.near.Close()
		if got := must(io.ReadAll(p.far)); string(got) != string(sent) {
			t.Errorf("TCP carried %v", got)
		}
		socket.SetDeadline(time.Now().Add(time.Second))
		if got, _ := io.ReadAll(socket.(io.Reader)); len(got) < 140 || len(got) > 180 {
			t.Errorf("UDP carried %d of 200", len(got))
		}
	})
}
