package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// list is a Machine that keeps each entry once, in order. The entry "members N M"
// makes members N to M-1 the council, "bad..." is invalid, and "junk..." does nothing.
type list struct {
	size int
	lax  bool          // a liar's: takes invalid entries
	old  bool          // gives other digests once it holds "new rules"
	disk chan struct{} // if set, snapshots wait until it is closed

	mu    sync.Mutex
	state listState
	has   map[string]bool
}

type listState struct {
	Entries  []string
	Version  uint64
	From, To int
	Before   [2]int // the members that decide the next block, if they have just changed
}

func testKey(i int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i + 1)}, ed25519.SeedSize))
}

func publicKey(i int) Key { return Key(testKey(i).Public().(ed25519.PublicKey)) }

var publicKeys = sync.OnceValue(func() (keys []Key) {
	for i := range 8 {
		keys = append(keys, publicKey(i))
	}
	return keys
})

func (m *list) Verify(entry []byte) error {
	if bytes.HasPrefix(entry, []byte("bad")) && !m.lax {
		return errors.New("bad entry")
	}
	return nil
}

func (m *list) Members() (uint64, []Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Version, publicKeys()[m.state.From:m.state.To]
}

// peers changes a block after Members does, as the council's roster does.
func (m *list) peers() []Key {
	m.mu.Lock()
	defer m.mu.Unlock()
	if from, to := m.state.Before[0], m.state.Before[1]; to > 0 {
		return publicKeys()[from:to]
	}
	return publicKeys()[m.state.From:m.state.To]
}

func (m *list) Apply(_ [32]byte, entries [][]byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.Before = [2]int{}
	for _, entry := range entries {
		s := string(entry)
		if m.has[s] || strings.HasPrefix(s, "junk") {
			continue
		}
		m.has[s], m.state.Entries = true, append(m.state.Entries, s)
		if strings.HasPrefix(s, "members") {
			m.state.Before = [2]int{m.state.From, m.state.To}
			fmt.Sscanf(s, "members %d %d", &m.state.From, &m.state.To)
			m.state.Version++
		}
	}
	digest := sha256.Sum256(fmt.Append(nil, len(m.state.Entries), m.old && m.has["new rules"]))
	return digest[:]
}

func (m *list) Save(w io.Writer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return json.NewEncoder(w).Encode(m.state)
}

func (m *list) Size() int { return 0 }

func (m *list) VerifyAll(entries [][]byte) bool {
	return !slices.ContainsFunc(entries, func(entry []byte) bool { return m.Verify(entry) != nil })
}

func (m *list) Freeze() func(io.Writer) error {
	var saved bytes.Buffer
	m.Save(&saved)
	return func(w io.Writer) error {
		if m.disk != nil {
			<-m.disk
		}
		_, err := saved.WriteTo(w)
		return err
	}
}

func (m *list) Load(r io.Reader) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.has = listState{To: m.size}, map[string]bool{}
	if err := json.NewDecoder(r).Decode(&m.state); err != io.EOF && err != nil {
		return err
	}
	for _, s := range m.state.Entries {
		m.has[s] = true
	}
	return nil
}

func (m *list) holds(s string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.has[s]
}

func (m *list) entries() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.state.Entries)
}

// A council is some ledgers on loopback, with a switch in every connection.
type council struct {
	t        testing.TB
	loopback *host.Host
	size     int
	delay    time.Duration // each way
	era      atomic.Pointer[Era]
	early    atomic.Pointer[[]Key] // a roster that is known before the ledger has it
	every    int                   // blocks between snapshots
	disk     chan struct{}         // see list
	members  []*member
	twice    atomic.Int64 // conflicting votes seen
	warned   atomic.Int64 // and of which an operator was warned
	saved    sync.Map     // entries that some member has applied
	count    atomic.Int64
	outside  atomic.Pointer[error] // set while those who keep checkpoints are not heard
}

type member struct {
	key     int
	dir     string
	lax     bool
	old     bool // see list
	tooOld  func() error
	tray    tray
	meter   host.Meter
	wrap    func(*list) Machine // if set, gives the ledger another Machine
	rate    atomic.Int64        // if set, the bytes a second that each connection it dials brings it
	addr    atomic.Pointer[string]
	cut     atomic.Bool
	ledger  atomic.Pointer[Ledger]
	machine atomic.Pointer[list]
	stop    func()
	// route, if set, says which member this one reaches when it dials another.
	route func(to int) int
	// knownEra, if set, is the newest that it has heard of.
	knownEra atomic.Pointer[Era]
}

func (m *member) node() *engine { return m.ledger.Load().chain.Load().engine.Load() }

func newCouncil(t testing.TB, size int) *council {
	c := &council{t: t, loopback: fakeclock.Loopback(), size: size, every: 20}
	c.era.Store(&Era{Chain: "test"})
	for i := range 8 {
		c.members = append(c.members, &member{key: i, dir: t.TempDir(), stop: func() {}})
		c.members[i].tray.member = c.members[i]
		if err := Found(c.members[i].dir, nil); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { c.stop(0, 1, 2, 3, 4, 5, 6, 7) })
	return c
}

func (c *council) all() (all []int) {
	for i := range c.size {
		all = append(all, i)
	}
	return all
}

func (c *council) start(which ...int) {
	for _, i := range which {
		m := c.members[i]
		ln, err := c.loopback.Listen("")
		if err != nil {
			c.t.Fatal(err)
		}
		machine := &list{size: c.size, lax: m.lax, old: m.old, disk: c.disk}
		machine.Load(strings.NewReader(""))
		var wrapped Machine = machine
		if m.wrap != nil {
			wrapped = m.wrap(machine)
		}
		l, err := New(Config{
			Dir: m.dir, Key: testKey(m.key), Machine: wrapped, Bundler: &m.tray, snapshotBlocks: c.every, TooOld: m.tooOld,
			Era: func() Era { return *cmp.Or(m.knownEra.Load(), c.era.Load()) },
			Peers: func() (peers []Peer) {
				keys := machine.peers()
				if early := c.early.Load(); early != nil {
					keys = *early
				}
				for _, key := range keys {
					peers = append(peers, Peer{key, fmt.Sprint(slices.Index(publicKeys(), key))})
				}
				return peers
			},
			Former:  func(key Key) string { return fmt.Sprint(slices.Index(publicKeys(), key)) },
			Outside: func(_, _ bool) error { return *cmp.Or(c.outside.Load(), new(error)) },
			Note:    func() []byte { return nil },
			Host: &host.Host{Meter: &m.meter, DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
				return c.dial(ctx, m, int(addr[0]-'0'))
			}},
			Log: slog.New(slog.NewTextHandler(logWatcher{c}, &slog.HandlerOptions{Level: slog.LevelDebug})).With("member", i),
		})
		if err != nil {
			c.t.Fatal(err)
		}
		m.addr.Store(new(ln.Addr().String()))
		m.ledger.Store(l)
		m.machine.Store(machine)
		ctx, cancel := context.WithCancel(context.Background())
		var wg sync.WaitGroup
		wg.Go(func() { l.Run(ctx, ln) })
		m.stop = func() { m.addr.Store(nil); cancel(); wg.Wait() }
	}
}

type logWatcher struct{ *council }

func (w logWatcher) Write(line []byte) (int, error) {
	debug := bytes.Contains(line, []byte("level=DEBUG"))
	if bytes.Contains(line, []byte("conflicting votes")) {
		w.twice.Add(1)
		if !debug {
			w.warned.Add(1)
		}
		return len(line), nil
	}
	if debug {
		return len(line), nil
	}
	return w.t.Output().Write(line)
}

func (c *council) stop(which ...int) {
	var wg sync.WaitGroup
	for _, i := range which {
		wg.Go(c.members[i].stop)
	}
	wg.Wait()
}

func (c *council) dial(ctx context.Context, from *member, index int) (net.Conn, error) {
	if from.route != nil {
		index = from.route(index)
	}
	to := c.members[index]
	addr := to.addr.Load()
	if addr == nil || from.cut.Load() || to.cut.Load() {
		return nil, errors.New("unreachable")
	}
	far, err := c.loopback.Dial(ctx, *addr)
	if err != nil {
		return nil, err
	}
	ours, theirs := net.Pipe()
	cut := func() bool { return from.cut.Load() || to.cut.Load() }
	go carry(far, theirs, c.delay, cut)
	go carry(theirs, slowLine{far, &from.rate}, c.delay, cut)
	return ours, nil
}

// carry copies with a delay, and swallows everything once it has been cut.
func carry(dst, src net.Conn, delay time.Duration, cut func() bool) {
	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, 4096)
	defer close(line)
	go func() {
		defer dst.Close()
		lost := false
		for p := range line {
			time.Sleep(time.Until(p.due))
			if lost = lost || cut(); !lost {
				dst.Write(p.data)
			}
		}
	}()
	buf := make([]byte, 64<<10)
	for {
		n, err := src.Read(buf)
		if err != nil {
			return
		}
		line <- packet{time.Now().Add(delay), bytes.Clone(buf[:n])}
	}
}

func (c *council) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(60 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for i, m := range c.members {
				if l := m.ledger.Load(); l != nil {
					c.t.Logf("member %d: %+v", i, l.Status())
					if n := m.node(); n != nil {
						rs := n.consensus.GetRoundState()
						c.t.Logf("at %d/%d/%v, locked %d\n%v", rs.Height, rs.Round, rs.Step, rs.LockedRound, rs.Votes)
					}
				}
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// decide submits an entry through one member until that member has applied it.
func (c *council) decide(via int, entry string) {
	c.t.Helper()
	m, data := c.members[via], []byte(entry)
	c.await(fmt.Sprintf("%.40s is decided", entry), func() bool {
		m.ledger.Load().Submit(data)
		return m.machine.Load().holds(entry)
	})
	c.saved.Store(entry, true)
}

// advance decides n new entries, each in a block of its own.
func (c *council) advance(via, n int) {
	c.t.Helper()
	for range n {
		c.decide(via, fmt.Sprint("entry ", c.count.Add(1)))
	}
}

// load submits entries through every member that will take them, until the
// result is called, and notes those that a member confirmed.
func (c *council) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, m := range c.members[:c.size] {
		wg.Go(func() {
			for host.Sleep(ctx, 20*time.Millisecond) {
				m.ledger.Load().Submit(fmt.Append(nil, "load ", c.count.Add(1)))
				if entries := m.machine.Load().entries(); len(entries) > 0 {
					c.saved.Store(entries[len(entries)-1], true)
				}
			}
		})
	}
	stop = func() { cancel(); wg.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// agree checks that some members are ready, on one history that has every
// entry ever confirmed.
func (c *council) agree(which ...int) {
	c.t.Helper()
	last := fmt.Sprint("last ", c.count.Add(1))
	c.decide(which[0], last)
	var want []string
	for _, i := range which {
		m := c.members[i]
		c.await(fmt.Sprint("member ", i, " has caught up"), func() bool {
			return m.ledger.Load().Ready() && m.machine.Load().holds(last)
		})
		got := m.machine.Load().entries()
		got = got[:slices.Index(got, last)]
		if want == nil {
			want = got
		}
		if !slices.Equal(got, want) {
			c.t.Fatalf("member %d has another history", i)
		}
		for entry := range c.saved.Range {
			if !m.machine.Load().holds(entry.(string)) {
				c.t.Fatalf("member %d lost %q", i, entry)
			}
		}
	}
}

func (c *council) honest() {
	c.t.Helper()
	if c.twice.Load() > 0 {
		c.t.Error("an honest member signed twice")
	}
}

// setDisk replaces a stopped member's disk with a copy of another, or with nothing.
func (c *council) setDisk(i int, from string) {
	dir := c.members[i].dir
	if err := os.RemoveAll(dir); err != nil {
		c.t.Fatal(err)
	}
	if from != "" {
		if err := os.CopyFS(dir, os.DirFS(from)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *council) copyDisk(i int) string {
	dir := c.t.TempDir()
	if err := os.MkdirAll(c.members[i].dir, 0o700); err != nil { // One that was wiped may not have run for long enough to make it.
		c.t.Fatal(err)
	}
	err := os.CopyFS(dir, os.DirFS(c.members[i].dir))
	if running := c.members[i].addr.Load() != nil; running && errors.Is(err, os.ErrNotExist) {
		return c.copyDisk(i) // a temporary file was renamed meanwhile
	} else if err != nil {
		c.t.Fatal(err)
	}
	return dir
}
