package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/standin"
)

// A waveServer is a member, a gateway or a portal, as a process of the shipped binary.
type waveServer struct {
	process
	role, dir string
	index     int
	args      []string
}

// newServer starts one. A member needs the council's first state.
func (w *wave) newServer(role string, i int, first []byte) *waveServer {
	s := &waveServer{role: role, index: i, dir: must(os.MkdirTemp("", "wave"))}
	seed, network := standin.Seed(role, i), filepath.Join(s.dir, "network")
	check(host.WriteFile(filepath.Join(s.dir, "key"), must(seed.MarshalText()), 0o600))
	check(os.WriteFile(network, w.network.File(), 0o600))
	s.args = []string{shipped(s.dir), role, "--dir", s.dir, "--network", network}
	switch role {
	case "council":
		check(council.AllowFounding(s.dir, first))
		check(council.NoteNewKey(s.dir, seed))
	case "portal":
		s.args = append(s.args, w.portalFlags(i, s.dir)...)
	default:
		s.args = append(s.args, "--listen", w.network.Roster().Gateways[i].Addr)
	}
	s.start()
	return s
}

func (s *waveServer) start() {
	s.Cmd = exec.Command(s.args[0], s.args[1:]...)
	s.Env = append(os.Environ(), fmt.Sprint("MEMBER=", s.index)) // for a build that profiles itself
	s.Stderr, s.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(s.Start())
}

func (s *waveServer) remove() { os.RemoveAll(s.dir) }

// playAll plays everyone on this machine.
func (w *wave) playAll(coresEach int, whenReady bool) bool {
	var servers []*waveServer
	first := w.firstState()
	for i := range w.members {
		servers = append(servers, w.newServer("council", i, first))
	}
	if w.through {
		for i := range w.network.Roster().Gateways {
			servers = append(servers, w.newServer("gateway", i, nil))
		}
	}
	for i := range w.portalHosts {
		servers = append(servers, w.newServer("portal", i, nil))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var failed atomic.Bool
	passed := w.load(0, 1, func() {
		var relays *volunteers
		if w.portalHosts != nil {
			relays = w.startVolunteers(context.Background(), len(w.relays), func(int) bool { return true })
		}
		for _, s := range servers[:len(w.members)] {
			if coresEach > 0 {
				confine(coresEach, s.process)
			}
		}
		if whenReady { // which leaves time to sign for everyone
			w.at = time.Now().Add(8*time.Second + time.Duration(w.people())*200*time.Microsecond/time.Duration(runtime.NumCPU()-coresEach*len(w.members)))
		}
		if relays != nil {
			watching.Go(func() { failed.CompareAndSwap(false, !relays.watch(ctx)) })
		}
		for _, s := range servers {
			watching.Go(func() { failed.CompareAndSwap(false, !w.watch(ctx, s)) })
		}
	}, func(people []*person) bool {
		cancel()
		watching.Wait()
		return !w.recalled || w.recall(servers, people)
	})
	cancel()
	watching.Wait()
	for _, s := range servers {
		s.remove()
	}
	return passed && !failed.Load()
}

// watch lets a server run until ctx ends or the wave is long over, and says what it used. It reports whether the server lasted.
func (w *wave) watch(ctx context.Context, s *waveServer) bool {
	defer func() { s.end() }()
	ctx, cancel := context.WithDeadline(ctx, w.at.Add(w.lasts()))
	defer cancel()
	host.Sleep(ctx, time.Until(w.at))
	if cores := w.starved[s.index]; cores > 0 && s.role == "council" {
		go starve(ctx, s, cores)
	}
	if !w.suffer(ctx, s) {
		return true
	}
	before, most, largest := s.cpu(), time.Duration(0), 0.0
	for was := before; host.Sleep(ctx, time.Second); was = s.cpu() {
		most, largest = max(most, s.cpu()-was), max(largest, s.mebibytes())
	}
	used := s.cpu() - before
	fmt.Printf("%s %d: %.1f s of processor, %.0f µs a person, at most %.1f cores and %.0f MiB\n",
		s.role, s.index, used.Seconds(), 1e6*used.Seconds()/float64(w.people()), most.Seconds(), largest)
	if s.mebibytes() == 0 {
		fmt.Println("FAILED:", s.role, s.index, "has stopped")
		return false
	}
	return true
}
