package testbed

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed/memnet"
)

// A Server is a machine that runs one role, relays included.
type Server struct {
	Name  string
	Index int // among those of its role
	Seed  record.Seed
	Addr  netip.AddrPort

	world   *World
	machine *memnet.Machine
	run     func(context.Context, Process) error
	root    string
	kills   int
	process Process                                   // the latest
	stop    func(cause error) (ended <-chan struct{}) // nil unless it is running
	running sync.WaitGroup
	router  atomic.Pointer[router] // of a relay behind NAT

	hasServed atomic.Bool // a relay, in any of its runs
}

// A Process is what one run of a Server's program is given.
type Process struct {
	Server  *Server
	First   bool // the Server has not run before
	Dir     string
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry

	serving, killed *atomic.Bool
}

// NewServers makes n machines for a role, and does not start them.
func (w *World) NewServers(role string, n int, run func(context.Context, Process) error) (all Servers) {
	for i := range n {
		s := w.newServerAt(role, i, netip.AddrPortFrom(w.newAddress(), 443))
		s.run, all = run, append(all, s)
	}
	return all
}

func (w *World) newServerAt(role string, i int, addr netip.AddrPort) *Server {
	name := fmt.Sprint(role, i)
	s := &Server{Name: name, Index: i, Seed: seedOf(name), Addr: addr, world: w, machine: w.Net.Machine(addr.Addr()), root: w.T.TempDir()}
	must(0, os.Mkdir(s.Dir(), 0o700))
	w.T.Cleanup(func() {
		s.abandon(s.machine.Kill)
		s.running.Wait()
	})
	return s
}

func (s *Server) String() string  { return s.Name }
func (s *Server) key() record.Key { return s.Seed.Signer().Key() }

// inner is a member's address for consensus, or a portal's ingress.
func (s *Server) inner() string { return netip.AddrPortFrom(s.Addr.Addr(), 8443).String() }

// Dir returns its data directory, whose name changes whenever it is killed.
func (s *Server) Dir() string { return filepath.Join(s.root, fmt.Sprint(s.kills)) }

// Start turns the machine on, and starts its program.
func (s *Server) Start() {
	t := s.world.T
	if t.Helper(); s.stop != nil {
		t.Fatalf("%s is running already", s)
	}
	s.machine.PowerOn()
	ctx, cancel := context.WithCancelCause(context.Background())
	killed := new(atomic.Bool)
	p := Process{s, s.process.Server == nil, s.Dir(), s.machine.Host(), s.world.logger(s.Name, killed.Load), metrics.New(), new(atomic.Bool), killed}
	if !p.First {
		s.world.logf("%s starts", s)
	}
	ended := make(chan struct{})
	s.process, s.stop = p, func(cause error) <-chan struct{} { s.stop = nil; cancel(cause); return ended }
	s.running.Go(func() {
		defer close(ended)
		if err := s.run(ctx, p); err != nil && !killed.Load() {
			t.Errorf("%s failed: %v", s, err)
		}
	})
}

// Stop asks the program to end, as SIGTERM does, and waits until it has.
func (s *Server) Stop() {
	if s.world.logf("%s is stopped", s); s.stop != nil {
		<-s.stop(nil)
	}
	s.machine.Kill()
}

// Kill ends the program at once. Its connections are closed, and its ports refuse.
func (s *Server) Kill() {
	s.world.logf("%s is killed", s)
	s.abandon(s.machine.Kill)
}

// PowerOff is a Kill after which the machine is silent. Writes that were not synced are kept.
func (s *Server) PowerOff() {
	s.world.logf("%s loses power", s)
	s.abandon(s.machine.PowerOff)
}

// abandon ends a program's sockets, and then its goroutines. The disk is moved from under them, so that
// they save nothing as they go. CometBFT would panic at that, so a member does close its files.
func (s *Server) abandon(endSockets func()) {
	if s.stop != nil {
		s.process.killed.Store(true)
	}
	endSockets()
	switch old := s.Dir(); {
	case s.stop == nil:
	case slices.Contains(s.world.Members, s):
		<-s.stop(relay.ErrVanish)
	default:
		s.kills++
		must(0, os.Rename(old, s.Dir()))
		s.stop(relay.ErrVanish)
	}
}

// Restart kills the program, and starts it again.
func (s *Server) Restart() {
	s.Kill()
	s.Start()
}

// LoseDisk kills the program, and erases all but its key.
func (s *Server) LoseDisk() {
	s.Kill()
	s.world.logf("%s loses its disk", s)
	must(0, os.RemoveAll(s.Dir()))
	must(0, os.Mkdir(s.Dir(), 0o700))
}

// SetClock puts the machine's wall clock ahead of the true time, or behind it.
func (s *Server) SetClock(ahead time.Duration) {
	s.world.logf("the clock of %s is off by %v", s, ahead)
	s.machine.SetClock(ahead)
}

// Serving reports whether a relay tells its volunteer that it serves a home.
func (s *Server) Serving() bool { return s.stop != nil && s.process.serving.Load() }

// Health returns what its operator reads at /healthz: "ok", or what is wrong.
func (s *Server) Health() string {
	if s.stop == nil {
		return "not running"
	}
	page := httptest.NewRecorder()
	s.process.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/healthz", nil))
	return strings.TrimSpace(page.Body.String())
}

// Figures returns what its operator reads at /metrics, by series.
func (s *Server) Figures() map[string]float64 {
	page, figures := httptest.NewRecorder(), map[string]float64{}
	s.process.Metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
	for _, line := range regexp.MustCompile(`(?m)^(\w.*) (\S+)$`).FindAllStringSubmatch(page.Body.String(), -1) {
		figures[line[1]] = must(strconv.ParseFloat(line[2], 64))
	}
	return figures
}

// Servers are several servers, to which things happen together.
type Servers []*Server

func (all Servers) Start()    { all.each((*Server).Start) }
func (all Servers) Stop()     { all.each((*Server).Stop) }
func (all Servers) Kill()     { all.each((*Server).Kill) }
func (all Servers) PowerOff() { all.each((*Server).PowerOff) }
func (all Servers) LoseDisk() { all.each((*Server).LoseDisk) }
func (all Servers) Restart()  { all.Kill(); all.Start() }

// But returns the others.
func (all Servers) But(some ...*Server) Servers {
	return slices.DeleteFunc(slices.Clone(all), func(s *Server) bool { return slices.Contains(some, s) })
}

func (all Servers) each(do func(*Server)) {
	for _, s := range all {
		do(s)
	}
}

func (all Servers) addrs() (addrs []string) {
	all.each(func(s *Server) { addrs = append(addrs, s.Addr.String()) })
	return addrs
}

// at returns the server at an address, or nil.
func (all Servers) at(addr string) *Server {
	if i := slices.Index(all.addrs(), addr); i >= 0 {
		return all[i]
	}
	return nil
}
