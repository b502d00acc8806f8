package rpc

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type countingConn struct {
	net.Conn
	writes, bytes int
}

func (*countingConn) SetWriteDeadline(time.Time) error { return nil }

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes, c.bytes = c.writes+1, c.bytes+len(p)
	return len(p), nil
}

func TestFramesWaitForEachOtherOnlyOnABusyConnection(t *testing.T) {
	const frames = 100
	for busy, want := range map[bool][2]int{false: {frames, frames}, true: {frames / 10, frames/10 + 2}} {
		synctest.Test(t, func(t *testing.T) {
			conn := new(countingConn)
			o := outbox{conn: conn, memory: new(budget), writers: new(sync.WaitGroup)}
			for range frames {
				o.send(kindPing, 0, nil, busy)
				time.Sleep(writeGap / 10)
			}
			if o.writers.Wait(); conn.writes < want[0] || conn.writes > want[1] || conn.bytes != frames*headerSize {
				t.Errorf("busy %v: %d bytes in %d writes", busy, conn.bytes, conn.writes)
			}
		})
	}
}
