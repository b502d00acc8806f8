package rpc

import (
	"bufio"
	"context"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPoolAmongManyServersKeepsFewIdleConnections(t *testing.T) {
	const many = 20
	for servers, want := range map[int]int{many / 2: many / 2, 10 * many: many} {
		synctest.Test(t, func(t *testing.T) {
			closed := make(chan struct{}, servers)
			p := NewPool(PoolConfig{Many: many, Dial: func(context.Context, string) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func() {
					answerPings(theirs)
					closed <- struct{}{}
				}()
				return ours, nil
			}})
			defer p.Close()
			for i := range servers {
				if err := p.Ping(t.Context(), strconv.Itoa(i)); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Minute)
			if open := servers - len(closed); open != want {
				t.Errorf("a minute after calling %d servers it has %d connections, and should have %d", servers, open, want)
			}
		})
	}
}

func answerPings(conn net.Conn) {
	out := outbox{conn: conn, memory: &budget{limit: maxUnsent}, writers: new(sync.WaitGroup)}
	for r := bufio.NewReader(conn); ; {
		h, err := readHeader(r, 0)
		if err != nil {
			return
		}
		out.send(kindReply, h.id, nil, false)
	}
}
