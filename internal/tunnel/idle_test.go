package tunnel_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

func TestABulletinIsNoUseOfTheTunnel(t *testing.T) {
	w := newWorld(t)
	asked, answer := make(chan struct{}), make(chan []byte)
	server := w.limited(tunnelserver.Config{Bulletin: func(string) []byte { close(asked); return <-answer }})
	c := w.session(w.routeFor(server, origin("relay", "client")))
	const idle = time.Second
	time.Sleep(idle)
	go func() {
		<-asked
		c.CloseIfIdle(idle)
		close(answer)
	}()
	must(c.Bulletin(w.ctx, "fronts", 1))
	w.eventually("all is acknowledged", c.Present().Finished)
	if !c.CloseIfIdle(idle) {
		t.Error("the wait began again")
	}
}
