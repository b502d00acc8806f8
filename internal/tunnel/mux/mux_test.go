package mux

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/tier"
)

var testLimits = Limits{Streams: 256, Shared: 12 << 20}

// A line is what joins a pair.
type line struct {
	oneWay time.Duration
	rate   int // bytes a second, or zero for no limit
}

// A pair is two ends. The server's streams come from accepted.
type pair struct {
	client, server *Mux
	accepted       chan *Stream
	stop           func()
}

func newPair(l line) *pair {
	p := &pair{accepted: make(chan *Stream, testLimits.Streams)}
	up, down, done := make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{})
	p.client = New(Config{Limits: testLimits, Client: true, Growth: 2, Wake: func() { host.Wake(up) }})
	p.server = New(Config{Limits: testLimits, Growth: 2, Wake: func() { host.Wake(down) }, Accept: func(s *Stream) { p.accepted <- s }})
	var running sync.WaitGroup
	running.Go(func() { l.carry(p.client, p.server, up, done) })
	running.Go(func() { l.carry(p.server, p.client, down, done) })
	p.stop = sync.OnceFunc(func() {
		p.client.End(io.ErrClosedPipe)
		p.server.End(io.ErrClosedPipe)
		close(done)
		running.Wait()
	})
	return p
}

// carry cuts what it delivers at random.
func (l line) carry(from, to *Mux, sendable, done chan struct{}) {
	type flight struct {
		bytes   []byte
		arrives time.Time
	}
	inFlight := make(chan flight, 1<<12)
	go func() {
		defer close(inFlight)
		for buf := make([]byte, 16<<10); ; {
			if n := from.Fill(buf); n > 0 {
				pace(n, l.rate)
				inFlight <- flight{slices.Clone(buf[:n]), time.Now().Add(l.oneWay)}
				continue
			}
			select {
			case <-sendable:
			case <-done:
				return
			}
		}
	}()
	for f := range inFlight {
		time.Sleep(time.Until(f.arrives))
		cut := mathrand.N(len(f.bytes))
		to.Receive(f.bytes[:cut])
		if to.Receive(f.bytes[cut:]) == errProtocol {
			panic("an honest end broke the protocol")
		}
	}
}

func pace(bytes, rate int) {
	if rate > 0 {
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(rate))
	}
}

// onLine runs a test on a simulated clock.
func onLine(t *testing.T, l line, test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(l)
		defer time.Sleep(time.Minute) // until slow readers have finished
		defer p.stop()
		test(t, p)
	})
}

func (p *pair) open() (near, far *Stream) {
	near, err := p.client.Open(nil)
	if err != nil {
		panic(err)
	}
	return near, <-p.accepted
}

// flood opens a stream on which the server sends without end.
func (p *pair) flood() *Stream {
	near, far := p.open()
	go func() {
		for zeros, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = far.Write(zeros)
		}
	}()
	return near
}

// readAt reads at a rate, and counts the bytes.
func readAt(s *Stream, rate int) *atomic.Int64 {
	count := new(atomic.Int64)
	go func() {
		for buf := make([]byte, 64<<10); ; {
			n, err := s.Read(buf)
			if count.Add(int64(n)); err != nil {
				return
			}
			pace(n, rate)
		}
	}()
	return count
}

// rateOf lets a transfer settle, and returns its bytes a second.
func rateOf(count *atomic.Int64) int {
	time.Sleep(4 * time.Second)
	before := count.Load()
	time.Sleep(2 * time.Second)
	return int(count.Load()-before) / 2
}

func TestAStreamIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		p := newPair(line{})
		near, far := p.open()
		return near, far, p.stop, nil
	})
}

func TestAReaderGetsExactlyTheBytesOrAnError(t *testing.T) {
	for round := range tier.Pick(6, 60) {
		onLine(t, line{10 * time.Millisecond, 20e6}, func(t *testing.T, p *pair) {
			cut := round%3 == 2
			var all sync.WaitGroup
			transfer := func(from, to *Stream, finish func(), whole bool) {
				sent := make([]byte, mathrand.N(1<<mathrand.N(21)))
				rand.Read(sent)
				all.Go(func() {
					for piece := range slices.Chunk(sent, 1+mathrand.N(100_000)) {
						from.Write(piece)
					}
					finish()
				})
				time.Sleep(mathrand.N(time.Second))
				got, err := io.ReadAll(to)
				if !bytes.HasPrefix(sent, got) || err == nil && (!whole || len(got) < len(sent)) || err != nil && whole && !cut {
					t.Errorf("got %d bytes of %d, and then %v; it should be whole: %v", len(got), len(sent), err, whole)
				}
			}
			for i := range 40 {
				near, far := p.open()
				all.Go(func() {
					defer near.Close()
					transfer(near, far, func() { near.CloseWrite() }, true)
					if i%4 == 0 {
						transfer(far, near, far.Abort, false)
					} else {
						transfer(far, near, func() { far.Close() }, true)
					}
				})
			}
			if cut {
				p.stop()
			}
			all.Wait()
			time.Sleep(time.Second)
			for _, m := range []*Mux{p.client, p.server} {
				if status := m.Status(); !cut && (status != Status{} || len(m.streams)+m.lent+m.borrowed > 0) {
					t.Errorf("%+v is left, with %d streams, %d lent and %d borrowed", status, len(m.streams), m.lent, m.borrowed)
				}
			}
		})
	}
}

func TestAWindowGrowsToFillALongLine(t *testing.T) {
	const rate = 25e6
	onLine(t, line{100 * time.Millisecond, rate}, func(t *testing.T, p *pair) {
		if got := rateOf(readAt(p.flood(), 0)); got < 0.97*rate {
			t.Errorf("%d bytes a second", got)
		}
	})
}

// So it is at a relay, whose reader is as slow as its client's line.
func TestLittleWaitsForASlowReader(t *testing.T) {
	for _, rate := range []int{600e3, 6e6} {
		onLine(t, line{oneWay: 20 * time.Millisecond}, func(t *testing.T, p *pair) {
			s := p.flood()
			got := rateOf(readAt(s, rate))
			if wait := time.Duration(s.Backlog())*time.Second/time.Duration(rate) - 40*time.Millisecond; got < rate*97/100 || wait > 50*time.Millisecond {
				t.Errorf("it read %d bytes a second of %d, which waited for %v", got, rate, wait)
			}
		})
	}
}

func TestACallOvertakesDownloadsWhichShareTheRest(t *testing.T) {
	const rate, downloads = 600_000, 6
	onLine(t, line{20 * time.Millisecond, rate}, func(t *testing.T, p *pair) {
		var counts []*atomic.Int64
		for range downloads {
			counts = append(counts, readAt(p.flood(), 0))
		}
		near, far := p.open()
		for datagram := make([]byte, 160); counts[0].Load() < 2e6; time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			far.Write(datagram)
			if io.ReadFull(near, datagram); time.Since(began) > 80*time.Millisecond {
				t.Fatalf("a datagram took %v", time.Since(began))
			}
		}
		for _, count := range counts {
			if count.Load() < 1.8e6 {
				t.Errorf("one download has 2 MB, and another %d bytes", count.Load())
			}
		}
	})
}

func TestSmallWritesCannotStarveADownload(t *testing.T) {
	const rate = 1_000_000
	onLine(t, line{time.Millisecond, rate}, func(t *testing.T, p *pair) {
		for range 50 {
			near, far := p.open()
			readAt(near, 0)
			go func() {
				for err := error(nil); err == nil; time.Sleep(40 * time.Millisecond) {
					_, err = far.Write(make([]byte, 800))
				}
			}()
		}
		if got := rateOf(readAt(p.flood(), 0)); got < rate/51 {
			t.Errorf("%d bytes a second", got)
		}
	})
}

// Each is read quickly until its window is large, and then no more.
func TestStalledStreamsFitTheBudgetAndStopNoOther(t *testing.T) {
	onLine(t, line{oneWay: 50 * time.Millisecond}, func(t *testing.T, p *pair) {
		for i := range testLimits.Streams {
			if _, err := io.CopyN(io.Discard, p.flood(), int64(max(100<<10, 16<<20>>i))); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		if held := p.client.Status().Memory; held < testLimits.Shared || held > testLimits.Shared+testLimits.Streams*(Reserve+largeChunk) {
			t.Errorf("they hold %d bytes", held)
		}
	})
}

func TestAPlaceIsFreeOnceBothEndsHaveClosed(t *testing.T) {
	onLine(t, line{oneWay: time.Millisecond}, func(t *testing.T, p *pair) {
		var far *Stream
		for range testLimits.Streams {
			_, far = p.open()
		}
		if _, err := p.client.Open(nil); err != ErrTooMany {
			t.Fatalf("one too many gave %v", err)
		}
		far.Reset(7)
		time.Sleep(time.Second)
		near, far := p.open()
		far.Reset(7)
		if _, err := io.ReadAll(near); !errors.Is(err, Reset(7)) {
			t.Errorf("a reset gave %v", err)
		}
	})
}

func TestStreamsThatHaveBeenReadKeepNoneOfTheSharedLimit(t *testing.T) {
	onLine(t, line{oneWay: time.Millisecond}, func(t *testing.T, p *pair) {
		for _, ended := range []bool{false, true} {
			const size = 220_000
			near, far := p.open()
			if far.Write(make([]byte, size)); ended {
				far.CloseWrite()
			}
			time.Sleep(time.Second)
			io.CopyN(io.Discard, near, size)
			<-p.client.Ping()
			if synctest.Wait(); p.server.lent > 0 {
				t.Errorf("%d bytes are kept; it has ended: %v", p.server.lent, ended)
			}
		}
	})
}
