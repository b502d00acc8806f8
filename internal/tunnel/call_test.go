package tunnel_test

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const oneWay = 95 * time.Millisecond

// bloat copies at so many bytes a second, with a queue that takes all it is given.
func bloat(to, from net.Conn, rate int) {
	type packet struct {
		bytes   []byte
		arrives time.Time
	}
	queue := make(chan packet, 1<<14)
	defer close(queue)
	go func() {
		defer to.Close()
		for p := range queue {
			time.Sleep(time.Until(p.arrives))
			to.Write(p.bytes)
		}
	}()
	for buf, free := make([]byte, 16<<10), time.Now(); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		free = time.Now().Add(max(0, time.Until(free)) + time.Duration(n)*time.Second/time.Duration(rate))
		queue <- packet{slices.Clone(buf[:n]), free.Add(oneWay)}
	}
}

func TestACallBesideDownloadsWaitsInNoQueue(t *testing.T) {
	besideDownloads(t, true, 120*time.Millisecond)
}

func TestAnAnswerBesideDownloadsWaitsInNoLongQueue(t *testing.T) {
	besideDownloads(t, false, 1200*time.Millisecond)
}

// besideDownloads sends small messages beside six downloads, which must get most of the line.
func besideDownloads(t *testing.T, call bool, mayWait time.Duration) {
	for _, rate := range []int{600_000, 6_000_000} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // until all have ended
			accepted := make(chan *mux.Stream, 1)
			streams, client := tunnel.NewSession(nil)
			_, portal := tunnel.NewSession(func(s *mux.Stream) { accepted <- s })
			var wires [2]net.Conn
			for i, end := range []*resumable.Stream{portal, client} {
				near, far := net.Pipe()
				conn := &resumable.Conn{Transport: near, Closer: near, Timing: resumable.TimingOf(carrier.Shape{}), LateAfter: time.Duration(i) * time.Second}
				wires[i] = far
				end.Accept(resumable.Hello{}, conn) // at both ends, so that no Hello is sent
				go conn.Run()
				defer end.Close()
			}
			go bloat(wires[0], wires[1], rate)
			go bloat(wires[1], wires[0], rate)

			d := new(download)
			for range 6 {
				go io.Copy(d, must(streams.Open(nil)))
				go func(site net.Conn) {
					for zeros, err := make([]byte, 64<<10), error(nil); err == nil; {
						_, err = site.Write(zeros)
					}
				}(<-accepted)
			}
			listener, speaker := must(streams.Open(nil)), <-accepted
			const gap, size, count = 20 * time.Millisecond, 160, 1000
			spoken := make(chan time.Time, 10*count)
			go func() {
				for err := error(nil); err == nil; time.Sleep(gap) {
					spoken <- time.Now()
					if call {
						portal.NoteDatagram()
					}
					_, err = speaker.Write(make([]byte, size))
				}
			}()
			hear := func(n int) (longest time.Duration) {
				for range n {
					must(io.ReadFull(listener, make([]byte, size)))
					longest = max(longest, time.Since(<-spoken))
				}
				return longest
			}
			hear(200 + int(resumable.Window*time.Second/gap)/rate) // What was in the queue before must first arrive.
			before := d.bytes.Load()
			added := hear(count) - oneWay
			share := float64(d.bytes.Load()-before) / (count * gap).Seconds() / float64(rate)
			if t.Logf("at %d bytes a second a message waited for up to %v, and downloads got %.2f of the line", rate, added, share); added > mayWait || share < 0.85 {
				t.Fail()
			}
		})
	}
}
