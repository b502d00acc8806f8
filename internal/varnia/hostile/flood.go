package hostile

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Sources is how many addresses a flood comes from.
const Sources = 1000

const (
	junkTimeout = 10 * time.Second
	// What one process can have open. Past the first a message is skipped, and
	// past the second the oldest idle connection is closed.
	maxSending = 6000
	maxIdle    = 10000
)

// FloodConfig describes a junk_flood event.
type FloodConfig struct {
	Role    scenario.Role
	Targets []string // as listed; for portals, their desks
	Network *record.Network
	// Dial connects from one of the flood's addresses, numbered below Sources.
	Dial  func(ctx context.Context, source int, addr string) (net.Conn, error)
	Count int
	Lasts time.Duration
	Seed  int64
}

// A FloodResult counts what became of a flood. The last four cover its
// well-formed half: replays and requests with bad proofs.
type FloodResult struct {
	Sent    int
	Skipped int // because the flood itself could not keep up

	Served     int // a replay was answered, or a web page shown
	Refused    int // for good
	Hinted     int // shed with a retry hint
	Unanswered int // dropped or timed out
}

type fate int

const (
	unjudged fate = iota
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

// Flood sends junk at a steady rate, each message on a connection of its own:
// equal parts random bytes, replays, requests with bad proofs, and nothing at all.
func Flood(ctx context.Context, cfg FloodConfig) FloodResult {
	if len(cfg.Targets) == 0 {
		return FloodResult{Skipped: cfg.Count}
	}
	f := &flood{FloodConfig: cfg, dice: newDice(cfg.Seed), idle: make(chan net.Conn, maxIdle)}
	f.load(ctx)
	var senders sync.WaitGroup
	sending := make(chan struct{}, maxSending)
	sent, start := 0, time.Now()
	for i := 0; i < cfg.Count && ctx.Err() == nil; i++ {
		sleep(ctx, time.Until(start.Add(cfg.Lasts/time.Duration(cfg.Count)*time.Duration(i))))
		source, target := f.dice.roll(Sources), cfg.Targets[f.dice.roll(len(cfg.Targets))]
		select {
		case sending <- struct{}{}:
			sent++
			senders.Go(func() {
				f.count(f.send(ctx, i, source, target))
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
	f.result.Sent, f.result.Skipped = sent, cfg.Count-sent
	return f.result
}

func (f *flood) from(source int) dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) { return f.Dial(ctx, source, addr) }
}

func (f *flood) send(ctx context.Context, i, source int, target string) fate {
	ctx, cancel := context.WithTimeout(ctx, junkTimeout)
	defer cancel()
	dial := f.from(source)
	switch i % 4 {
	case 0:
		if conn, err := dial(ctx, target); err == nil {
			converse(ctx, conn, f.dice.bytes(16+f.dice.roll(2048)))
		}
	case 1:
		return f.wellFormed(ctx, dial, target, true)
	case 2:
		return f.wellFormed(ctx, dial, target, false)
	default:
		if conn, err := dial(ctx, target); err == nil {
			f.hold(conn)
		}
	}
	return unjudged
}

// converse sends bytes, waits for the first one back, and hangs up.
func converse(ctx context.Context, conn net.Conn, b []byte) fate {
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
	if len(f.idle) == maxIdle {
		(<-f.idle).Close()
	}
	f.idle <- conn
}

func (f *flood) count(what fate) {
	f.mu.Lock()
	defer f.mu.Unlock()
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
