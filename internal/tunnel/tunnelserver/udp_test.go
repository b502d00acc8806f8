package tunnelserver

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A countingSocket counts what is sent, and always has an answer.
type countingSocket struct {
	net.Conn
	sent int
}

func (c *countingSocket) Write(p []byte) (int, error) { c.sent++; return len(p), nil }
func (c *countingSocket) Read([]byte) (int, error)    { return 1, nil }

func TestAFloodOfDatagramsIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, target := newDatagramLimits(), new(countingSocket)
		flood := func(what string, want int, socket func() *limitedSocket) {
			time.Sleep(time.Second)
			target.sent = 0
			for range 10 * maxDatagramRate {
				socket().Write([]byte{0})
			}
			if target.sent != want {
				t.Errorf("%s: %d were sent, want %d", what, target.sent, want)
			}
		}
		fresh := func() *limitedSocket { return &limitedSocket{Conn: target, limits: limits} }
		flood("a new stream for each", maxUnansweredRate, fresh)
		one := fresh()
		one.Read(nil)
		flood("after an answer", maxDatagramRate, func() *limitedSocket { return one })
		time.Sleep(answerLife)
		flood("long after an answer", maxUnansweredRate, func() *limitedSocket { return one })
	})
}

func TestAOneWayFlowStarvesNoQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, deaf, nameServer := newDatagramLimits(), new(countingSocket), new(countingSocket)
		flow := &limitedSocket{Conn: deaf, limits: limits}
		const seconds, queries = 25, 500
		for range queries {
			time.Sleep(seconds * time.Second / queries)
			for range 6 {
				flow.Write([]byte{0})
			}
			(&limitedSocket{Conn: nameServer, limits: limits}).Write([]byte{0})
		}
		if all := deaf.sent + nameServer.sent; nameServer.sent != queries || all < seconds*maxUnansweredRate || all > (seconds+1)*maxUnansweredRate {
			t.Errorf("%d queries were sent, and %d other datagrams", nameServer.sent, deaf.sent)
		}
	})
}
