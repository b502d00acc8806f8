package lifelinehttp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

var errCut = errors.New("the front cut the request")

// A rig is a server behind a front, on a fake clock.
type rig struct {
	*testing.T
	server  *Server
	far     chan net.Conn // the portal's end of each stream
	charged atomic.Int64
	refusal atomic.Uint32
	tasks   sync.WaitGroup

	oneWay    time.Duration
	faults    float64       // the chance of each: a request lost, its answer lost, a late copy
	cutAfter  time.Duration // of silence
	perSecond int           // bytes of answers

	mu  sync.Mutex
	rng *rand.Rand
}

type paid struct {
	net.Conn
	*rig
}

func (paid) Key() []byte           { return nil }
func (paid) Due(int) time.Duration { return 0 }

func (paid) Left() uint32 { return 1 }

func oneNode(context.Context) netip.Addr { return netip.Addr{} }

func (p paid) Charge(_ context.Context, n int) error {
	if p.charged.Add(int64(n)); p.refusal.Load() != 0 {
		return Refusal(p.refusal.Load())
	}
	return nil
}

func withRig(t *testing.T, seed uint64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, far: make(chan net.Conn, 64), oneWay: 75 * time.Millisecond, cutAfter: time.Hour, perSecond: 1e9, rng: rand.New(rand.NewPCG(seed, 0))}
		r.server = NewServer(func(_ context.Context, call []byte, _ func()) (Upstream, error) {
			if string(call) != "good" {
				return nil, ErrBadPass
			}
			near, far := net.Pipe()
			r.far <- far
			return paid{near, r}, nil
		}, oneNode)
		t.Cleanup(r.tasks.Wait)
		t.Cleanup(r.server.Close)
		test(r)
	})
}

func (r *rig) draw() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rng.Float64()
}

func (r *rig) deliver(ctx context.Context, body []byte) []byte {
	serve, err := r.server.Parse(body)
	if err != nil {
		r.Error(err)
		return nil
	}
	return serve(ctx)
}

type front struct{ *rig }

func (front) Close()          {}
func (front) MayFreeze() bool { return false }

func (f front) Post(ctx context.Context, body []byte, _ time.Duration) ([]byte, error) {
	if f.draw() < f.faults {
		late := time.Duration(math.Pow(f.draw(), 4) * float64(time.Minute))
		f.tasks.Go(func() {
			if host.Sleep(f.Context(), late) {
				f.deliver(f.Context(), body)
			}
		})
	}
	jitter := time.Duration(f.faults * f.draw() * float64(time.Second))
	if !host.Sleep(ctx, f.oneWay+jitter) || f.draw() < f.faults {
		return nil, errCut
	}
	held, cancel := context.WithTimeout(ctx, f.cutAfter)
	defer cancel()
	answer := f.deliver(held, body)
	if held.Err() != nil || !host.Sleep(ctx, f.oneWay+time.Duration(len(answer))*time.Second/time.Duration(f.perSecond)) || f.draw() < f.faults {
		return nil, errCut
	}
	return answer, nil
}

// open returns both ends of a stream, over which a greeting has gone each way.
func (r *rig) open() (near *Conn, far net.Conn) {
	greeted := make(chan net.Conn)
	go func() {
		far := <-r.far
		io.ReadFull(far, make([]byte, 2))
		far.Write([]byte("ho"))
		greeted <- far
	}()
	near, err := Open(r.Context(), front{r}, []byte("good"), []byte("hi"))
	if err != nil {
		r.Fatal(err)
	}
	return near, <-greeted
}

func (r *rig) run(near *Conn) {
	r.tasks.Go(func() { near.Run(r.Context()) })
	r.expect(near, []byte("ho"))
}

func (r *rig) expect(from io.Reader, want []byte) {
	r.Helper()
	got := make([]byte, len(want))
	if n, err := io.ReadFull(from, got); err != nil || !bytes.Equal(got, want) {
		r.Errorf("read %d of %d bytes (%v); as sent: %v", n, len(want), err, bytes.Equal(got[:n], want[:n]))
	}
}

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func (r *rig) dribble(to io.Writer, data []byte) {
	for len(data) > 0 {
		n := min(len(data), 1+int(math.Pow(r.draw(), 3)*40_000))
		to.Write(data[:n])
		data = data[n:]
		time.Sleep(time.Duration(math.Pow(r.draw(), 20) * float64(15*time.Second)))
	}
}

func TestBytesAreExactThoughRequestsAreLostRepeatedAndLate(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRig(t, seed, func(r *rig) {
				near, far := r.open()
				r.faults, r.cutAfter = 0.15, 4*time.Second
				r.run(near)
				up, down := noise(1, 400_000), noise(2, 400_000)
				var all sync.WaitGroup
				all.Go(func() { r.dribble(near, up) })
				all.Go(func() { r.dribble(far, down) })
				all.Go(func() { r.expect(far, up) })
				all.Go(func() { r.expect(near, down) })
				all.Wait()
				far.Close()
				if rest, err := io.ReadAll(near); len(rest) > 0 || err != nil {
					r.Errorf("at the end came %d more bytes, and %v", len(rest), err)
				}
			})
		})
	}
}

func TestAnIdleStreamOutlastsAFrontThatCutsSilence(t *testing.T) {
	for cutAfter, mostPosts := range map[time.Duration]int64{time.Hour: 65, 2 * time.Second: 600} {
		withRig(t, 0, func(r *rig) {
			r.cutAfter = cutAfter
			near, far := r.open()
			r.run(near)
			time.Sleep(10 * time.Minute)
			far.Write([]byte("still"))
			if r.expect(near, []byte("still")); r.charged.Load()/(overhead+50) > mostPosts {
				r.Errorf("ten idle minutes cost %d bytes", r.charged.Load())
			}
		})
	}
}

func TestAnOpenThatTheFrontCutsIsRepeated(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		r.cutAfter = 2 * time.Second // and the portal is slower than that
		if _, err := Open(r.Context(), front{r}, []byte("good"), []byte("hi")); err != nil || len(r.far) != 1 {
			r.Errorf("it opened %d streams: %v", len(r.far), err)
		}
	})
}

func TestAWriteDoesNotWaitForTheAnswerToTheLast(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		near, far := r.open()
		r.run(near)
		began := time.Now()
		for _, b := range []byte("abc") {
			near.Write([]byte{b})
			time.Sleep(10 * time.Millisecond)
		}
		if r.expect(far, []byte("abc")); time.Since(began) >= 2*r.oneWay {
			r.Errorf("three writes took %v to arrive", time.Since(began))
		}
	})
}

func TestAnswersFitTheLine(t *testing.T) {
	for perSecond, least := range map[int]float64{18_000: 12_000, 10_000_000: 300_000} {
		withRig(t, 0, func(r *rig) {
			r.perSecond = perSecond
			near, far := r.open()
			r.run(near)
			const size = 2_000_000
			go far.Write(noise(0, size))
			began, longest := time.Now(), time.Duration(0)
			for got, buffer := 0, make([]byte, maxPull); got < size; {
				asked := time.Now()
				n, _ := near.Read(buffer)
				got, longest = got+n, max(longest, time.Since(asked))
			}
			if rate := size / time.Since(began).Seconds(); rate < least || longest > 1500*time.Millisecond {
				r.Errorf("a line of %d bytes a second carried %.0f, with a silence of %v", perSecond, rate, longest)
			}
		})
	}
}

func TestCloseDeliversWhatWasWrittenAndFreesTheStream(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		near, far := r.open()
		r.run(near)
		near.Write([]byte("last words"))
		near.Close()
		began := time.Now()
		got, _ := io.ReadAll(far)
		if synctest.Wait(); string(got) != "last words" || r.server.Streams() != 0 || time.Since(began) > time.Second {
			r.Errorf("%q came in %v, and %d streams remain", got, time.Since(began), r.server.Streams())
		}
	})
}

func TestAStreamThatBreaksNeverLooksFinished(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*rig)
		want  error
	}{
		"allowance": {func(r *rig) { r.refusal.Store(uint32(ErrSpent)) }, ErrSpent},
		"restart":   {func(r *rig) { r.server.Close() }, ErrGone},
		"no front":  {func(r *rig) { r.cutAfter = 0 }, errCut},
	} {
		withRig(t, 0, func(r *rig) {
			near, _ := r.open()
			c.spoil(r)
			r.run(near)
			if _, err := io.ReadAll(near); !errors.Is(err, c.want) {
				r.Errorf("%s: got %v, want %v", name, err, c.want)
			}
			if time.Sleep(2 * abandonAfter); r.server.Streams() != 0 {
				r.Errorf("%s: the stream was never freed", name)
			}
		})
	}
}

func (r *rig) ask(q *request) (*answer, error) { return exchange(r.Context(), front{r}, q) }

func TestARepeatedOpenNamesItsStreamOnlyWhileThatLasts(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		q := &request{Verb: open, Stream: streamID{1}, Call: []byte("good"), Data: []byte("hi")}
		first, _ := r.ask(q)
		if again, _ := r.ask(q); again.Stream != first.Stream || again.Taken != 2 || len(r.far) != 1 {
			r.Errorf("a repeat opened %d streams, and they took %d bytes", len(r.far), again.Taken)
		}
		time.Sleep(2 * abandonAfter)
		r.ask(q)
		if _, err := r.ask(&request{Verb: pull, Stream: first.Stream}); err != ErrGone {
			r.Errorf("a late open brought the stream back: %v", err)
		}
	})
}

func TestAStrangerIsHeldNothing(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		for v, want := range map[verb]error{open: ErrBadPass, push: ErrGone, pull: ErrGone, hangUp: ErrGone} {
			began := time.Now()
			if _, err := r.ask(&request{Verb: v, Wait: time.Hour}); err != want || time.Since(began) > 3*r.oneWay || r.server.Streams() > 0 {
				r.Errorf("verb %d: %v after %v", v, err, time.Since(began))
			}
		}
	})
}

func TestOneStreamHoldsLittleAndPaysForRepeats(t *testing.T) {
	withRig(t, 0, func(r *rig) {
		near, far := r.open()
		id := near.opened.Stream
		far.SetWriteDeadline(time.Now().Add(time.Second))
		if n, _ := far.Write(make([]byte, 1<<20)); n > 2*maxPull+16<<10 {
			r.Errorf("it read %d bytes that nobody pulled", n)
		}
		taken := near.opened.Taken
		for range 20 {
			a, _ := r.ask(&request{Verb: push, Stream: id, Pushed: taken, Data: make([]byte, maxPush)})
			taken = a.Taken
		}
		if taken > 4*maxPush {
			r.Errorf("it took %d bytes that nobody read", taken)
		}
		r.charged.Store(0)
		for range 10 {
			r.ask(&request{Verb: pull, Stream: id, Most: math.MaxUint32})
		}
		if n := r.charged.Load(); n < 10*maxPull || n > 11*maxPull {
			r.Errorf("ten pulls of the same bytes cost %d", n)
		}
		var waiting atomic.Int32
		for range 100 {
			waiting.Add(1)
			r.tasks.Go(func() {
				r.ask(&request{Verb: push, Stream: id, Pushed: math.MaxUint64, Wait: time.Hour, Data: []byte("far ahead")})
				waiting.Add(-1)
			})
		}
		if time.Sleep(time.Second); waiting.Load() != maxHeld {
			r.Errorf("%d requests are held", waiting.Load())
		}
		if time.Sleep(maxWait); waiting.Load() != 0 {
			r.Errorf("%d requests are held for too long", waiting.Load())
		}
	})
}

func FuzzServer(f *testing.F) {
	f.Add(uint8(push), uint64(1), uint32(9), []byte("abc"))
	f.Add(uint8(pull), uint64(math.MaxUint64), uint32(0), []byte{})
	f.Fuzz(func(t *testing.T, v uint8, offset uint64, most uint32, data []byte) {
		withRig(t, 0, func(r *rig) {
			near, _ := r.open()
			q := &request{Verb: verb(v), Stream: near.opened.Stream, Pushed: offset, Pulled: offset, Most: most, Data: data}
			for _, body := range [][]byte{data, wire.Marshal(q)} {
				if serve, err := r.server.Parse(body); err == nil && wire.Unmarshal(serve(r.Context()), new(answer)) != nil {
					r.Error("the answer is malformed")
				}
			}
		})
	})
}

// Each reply goes with a pull, and the next write often overtakes it.
func TestRepliesAreExactThoughTheirPullsAreLost(t *testing.T) {
	for seed := range uint64(tier.Pick(5, 100)) {
		withRig(t, seed, func(r *rig) {
			near, far := r.open()
			r.faults = 0.1
			r.run(near)
			const replies, size = 60, 50
			sent := noise(1, 2*replies*size)
			r.tasks.Go(func() {
				defer near.Close()
				for part := range slices.Chunk(sent, 2*size) {
					r.expect(near, []byte("?"))
					near.Write(part[:size])
					time.Sleep(time.Duration(r.draw() * float64(20*time.Millisecond)))
					near.Write(part[size:])
				}
				near.Read(make([]byte, 1))
			})
			for part := range slices.Chunk(sent, 2*size) {
				far.Write([]byte("?"))
				r.expect(far, part)
			}
			far.Close()
		})
	}
}
