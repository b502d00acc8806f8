package hostile

import (
	"cmp"
	"context"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Sources is how many addresses a flood comes from.
const Sources = 1000

const (
	junkTimeout = 10 * time.Second
	// maxSending is how many messages one process can have under way. Past it, they are skipped.
	maxSending = 6000
	// A message that is begun over maxLate after it was due is late.
	maxLate = time.Second
	// maxIdle is how many idle connections a flood's senders hold between them.
	// Past it, the oldest is closed.
	maxIdle = 10000
	// A sender begins to make its junk prepareFor before the flood, and keeps up
	// to maxPrepared messages ready.
	prepareFor  = 10 * time.Second
	maxPrepared = 1 << 15
)

// Senders returns how many processes it takes to send at a rate a second, even
// to a target that keeps every message waiting as long as it can.
func Senders(rate float64) int {
	const waiting = 3.0 / 4 // Nobody waits for an answer on an idle connection.
	return int(math.Ceil(rate * waiting * junkTimeout.Seconds() / maxSending))
}

// FloodConfig describes one sender's part in a junk_flood event.
type FloodConfig struct {
	Role    scenario.Role
	Targets []string // as listed; for portals, their enrollers
	// Datagrams marks the targets that Dial reaches by UDP.
	Datagrams map[string]bool
	Network   *record.Network
	// Dial connects from one of the flood's addresses, numbered below Sources.
	Dial  func(ctx context.Context, source int, addr string) (net.Conn, error)
	Count int
	Start time.Time // zero for now
	Lasts time.Duration
	Seed  int64
	// Senders is how many share the flood. Zero means one.
	Senders int
}

// A FloodResult counts what became of a flood. The last four cover its
// well-formed half: replays and requests with bad proofs.
type FloodResult struct {
	Sent    int
	Late    int // of those sent
	Skipped int // because the flood itself could not keep up

	Served     int // a replay was answered, or a web page shown
	Refused    int // for good
	Hinted     int // shed with a retry hint
	Unanswered int // dropped or timed out
}

type treatment int

const (
	unjudged treatment = iota
	served
	refused
	hinted
	unanswered
)

// A dialer connects from one source.
type dialer = func(ctx context.Context, addr string) (net.Conn, error)

type flood struct {
	FloodConfig
	dice *dice
	idle chan net.Conn
	ammo

	mu     sync.Mutex
	result FloodResult
}

// A junk is a message that is ready to send.
type junk func(ctx context.Context) treatment

// Flood sends junk at a steady rate, each message on a connection of its own:
// equal parts random bytes, replays, requests with bad proofs, and nothing at all.
// All the keys, signatures and sealing that it can make ahead, it does.
func Flood(ctx context.Context, cfg FloodConfig) FloodResult {
	if len(cfg.Targets) == 0 {
		return FloodResult{Skipped: cfg.Count}
	}
	f := &flood{FloodConfig: cfg, dice: newDice(cfg.Seed), idle: make(chan net.Conn, maxIdle/max(cfg.Senders, 1))}
	sleep(ctx, time.Until(f.Start.Add(-prepareFor)))
	f.load(ctx, cmp.Or(f.Start, time.Now()))
	f.Start = cmp.Or(f.Start, time.Now())

	var senders sync.WaitGroup
	prepared := make(chan junk, min(cfg.Count, maxPrepared))
	senders.Go(func() {
		defer close(prepared)
		for i := 0; i < cfg.Count && ctx.Err() == nil; i++ {
			prepared <- f.prepare(i)
		}
	})
	sending, next := make(chan struct{}, maxSending), 0
	for message := range prepared {
		due := f.due(next)
		next++
		sleep(ctx, time.Until(due))
		select {
		case sending <- struct{}{}:
			senders.Go(func() {
				f.send(ctx, message, due)
				<-sending
			})
		default:
		}
	}
	senders.Wait()
	close(f.idle)
	for conn := range f.idle {
		conn.Close()
	}
	f.result.Skipped = cfg.Count - f.result.Sent
	return f.result
}

func (f *flood) due(i int) time.Time {
	return f.Start.Add(f.Lasts / time.Duration(f.Count) * time.Duration(i))
}

func (f *flood) from(source int) dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) { return f.Dial(ctx, source, addr) }
}

func (f *flood) prepare(i int) junk {
	dial, target := f.from(f.dice.roll(Sources)), f.Targets[f.dice.roll(len(f.Targets))]
	epoch := f.Network.Params().EpochAt(f.due(i))
	if f.Datagrams[target] {
		return f.datagram(dial, target)
	}
	switch i % 4 {
	case 0:
		noise := f.dice.bytes(16 + f.dice.roll(2048))
		return func(ctx context.Context) treatment {
			if conn, err := dial(ctx, target); err == nil {
				converse(ctx, conn, noise)
			}
			return unjudged
		}
	case 1:
		return f.wellFormed(dial, target, epoch, true)
	case 2:
		return f.wellFormed(dial, target, epoch, false)
	}
	return func(ctx context.Context) treatment {
		if conn, err := dial(ctx, target); err == nil {
			f.hold(conn)
		}
		return unjudged
	}
}

// datagram prepares junk for a listener that has no connections to hold. Without
// its secret no kind of junk costs it more than a full datagram to try its key on.
func (f *flood) datagram(dial dialer, target string) junk {
	const full = 1372
	noise := f.dice.bytes(full)
	return func(ctx context.Context) treatment {
		if conn, err := dial(ctx, target); err == nil {
			converse(ctx, conn, noise)
		}
		return unjudged
	}
}

func (f *flood) send(ctx context.Context, message junk, due time.Time) {
	if ctx.Err() != nil {
		return
	}
	late := time.Since(due) > maxLate
	ctx, cancel := context.WithTimeout(ctx, junkTimeout)
	defer cancel()
	f.count(message(ctx), late)
}

// converse sends bytes, waits for the first one back, and hangs up.
func converse(ctx context.Context, conn net.Conn, b []byte) treatment {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Write(b)
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return unanswered
	}
	return served
}

func (f *flood) hold(conn net.Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.idle) == cap(f.idle) {
		(<-f.idle).Close()
	}
	f.idle <- conn
}

func (f *flood) count(what treatment, late bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.result.Sent++
	if late {
		f.result.Late++
	}
	switch what {
	case served:
		f.result.Served++
	case refused:
		f.result.Refused++
	case hinted:
		f.result.Hinted++
	case unanswered:
		f.result.Unanswered++
	}
}
