package lifeline_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// A site is a running lifeline whose council is down. Portals 0 and 1 are siblings, 2 is another operator's, and 3 to 5 are a third's.
type site struct {
	cfg lifeline.Config
	*testing.T
	recordtest.Council
	listed  record.Lifeline
	metrics *metrics.Registry
	tasks   sync.WaitGroup
	brought atomic.Int64 // streams that reached a portal
}

func portalSeed(i int) record.Seed { return recordtest.Seed("portal %d", i) }

func portalNumber(i int) record.Portal {
	return record.Portal{Key: portalSeed(i).Signer().Key(), Operator: record.Key{"aabcccdd"[i]}}
}

func listen(t *testing.T) net.Listener {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return ln
}

func start(t *testing.T, cfg lifeline.Config) *site {
	t.Parallel()
	cfg.Dir = t.TempDir()
	seed, listeners := record.Seed{1}, map[string]net.Listener{"clients": listen(t), "portals": listen(t)}
	s := &site{T: t, metrics: metrics.New(), listed: record.Lifeline{
		Peer:  seed.Peer(listeners["portals"].Addr().String()),
		Front: record.Gateway{URL: "https://lifeline.example.org/", Addr: listeners["clients"].Addr().String(), Pin: frontdoor.Pin(seed)},
	}}
	roster := recordtest.Roster(4, time.Now())
	roster.Extension, roster.Lifelines = record.Rules, []record.Lifeline{s.listed}
	for i := range 6 {
		roster.Portals = append(roster.Portals, portalNumber(i))
	}
	s.Council = recordtest.New(roster)
	alone := &host.Host{
		ListenFunc: func(name string) (net.Listener, error) { return listeners[name], nil },
		DialFunc:   func(context.Context, string) (net.Conn, error) { return nil, errors.New("it is down") },
	}
	cfg.Seed, cfg.Network, cfg.Host, cfg.Metrics = seed, s.Network, alone, s.metrics
	cfg.Listen, cfg.PortalListen = "clients", "portals"
	s.run(cfg)
	return s
}

func (s *site) run(cfg lifeline.Config) {
	s.cfg = cfg
	s.Cleanup(s.tasks.Wait)
	s.tasks.Go(func() {
		if err := lifeline.Run(s.Context(), cfg); err != nil {
			s.Error(err)
		}
	})
}

// afterCrash starts the same lifeline on other ports, with one file of its data as it is at this moment.
func (s *site) afterCrash(file string) *site {
	cfg, listeners := s.cfg, map[string]net.Listener{"clients": listen(s.T), "portals": listen(s.T)}
	next := &site{T: s.T, Council: s.Council, metrics: metrics.New(), listed: s.listed}
	next.listed.Peer.Addr, next.listed.Front.Addr = listeners["portals"].Addr().String(), listeners["clients"].Addr().String()
	cfg.Dir, cfg.Metrics = s.TempDir(), next.metrics
	cfg.Host = &host.Host{ListenFunc: func(name string) (net.Listener, error) { return listeners[name], nil }, DialFunc: cfg.Host.DialFunc}
	kept, _ := os.ReadFile(filepath.Join(s.cfg.Dir, "data", file))
	if err := host.WriteFile(filepath.Join(cfg.Dir, "data", file), append(kept, "torn"...), 0o600); err != nil {
		s.Fatal(err)
	}
	next.run(cfg)
	return next
}

// dialAsPortal attaches one that sends its number on each stream, and then echoes it.
func (s *site) dialAsPortal(i int) *uplink.Uplink {
	signer := portalSeed(i).Signer()
	conn, err := uplink.Dial(s.Context(), new(host.Host), uplink.Enroller(s.ID(), s.listed.Key, s.listed.Addr), signer, time.Now())
	if err != nil {
		s.Fatal(err)
	}
	u, err := uplinkserver.PortalEndOf(uplink.OfLifeline, conn, uplink.Shape(signer), quota.NewPool(1<<30).Open(nil, func() {}))
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(u.Close)
	s.tasks.Go(func() {
		for stream, err := u.Accept(); err == nil; stream, err = u.Accept() {
			s.brought.Add(1)
			s.tasks.Go(func() {
				defer stream.Close()
				uplink.ReadPurpose(stream)
				uplink.ReadClientGroups(stream)
				stream.Write([]byte{byte(i)})
				io.Copy(stream, stream)
			})
		}
	})
	return u
}

func (s *site) attach(portals ...int) (uplinks []*uplink.Uplink) {
	for _, i := range portals {
		uplinks = append(uplinks, s.dialAsPortal(i))
	}
	s.shows("/metrics", fmt.Sprintf("hopscotch_lifeline_portals %d\n", len(portals)))
	return uplinks
}

// shows waits until one of the operator's pages has some text.
func (s *site) shows(path, text string) {
	s.Helper()
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		page := httptest.NewRecorder()
		if s.metrics.Handler().ServeHTTP(page, httptest.NewRequest("GET", path, nil)); strings.Contains(page.Body.String(), text) {
			return
		} else if time.Since(began) > 20*time.Second {
			s.Fatalf("%s lacks %q:\n%s", path, text, page.Body)
		}
	}
}

func (s *site) passOf(person int) *pass.Held {
	_, held := pass.Ask(s.ID(), recordtest.Seed("person %d", person), recordtest.Home(1), 0)
	held.Votes = s.Votes(held.Statement(s.ID()))
	return held
}

// call returns a stream, and the number of the portal that it leads to.
func (s *site) call(held *pass.Held, to record.Portal) (net.Conn, int, error) {
	sealed, key, _ := held.Call(s.ID(), s.listed.Box, to)
	front := gatewayhttp.New(s.listed.Front, new(host.Host).Dial)
	conn, err := lifelinehttp.Open(s.Context(), lifelinehttp.Tagging(front, key), sealed, nil)
	if err != nil {
		front.Close()
		return nil, -1, err
	}
	s.tasks.Go(func() { conn.Run(s.Context()) })
	number := make([]byte, 1)
	_, err = conn.Read(number)
	return conn, int(number[0]), err
}

// echo sends so many random bytes, and fails unless the same come back.
func echo(conn net.Conn, size int) (int, error) {
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	go conn.Write(sent)
	n, err := io.ReadFull(conn, got)
	if !bytes.Equal(got[:n], sent[:n]) {
		return n, errors.New("other bytes came back")
	}
	return n, err
}

func TestACallGoesToItsOwnPortalOrASiblingAndNoOther(t *testing.T) {
	s := start(t, lifeline.Config{})
	s.shows("/healthz", "no portal")
	uplinks := s.attach(0, 1, 2)
	s.shows("/healthz", "ok")
	for closed, want := range []int{0, 1, -1} {
		for range 4 {
			if _, got, err := s.call(s.passOf(0), portalNumber(0)); got != want || want < 0 && err != lifelinehttp.ErrNoPortal {
				t.Errorf("with %d portals gone it reached %d (%v), want %d", closed, got, err, want)
			}
		}
		uplinks[closed].Close()
		s.shows("/metrics", fmt.Sprintf("hopscotch_lifeline_portals %d\n", 2-closed))
	}
}

// Whoever could strain portals could otherwise steer calls.
func TestAPortalThatSaysItHasNoRoomKeepsItsCalls(t *testing.T) {
	s := start(t, lifeline.Config{})
	uplinks := s.attach(0, 1)
	for range 4 {
		if err := uplinks[0].Call(t.Context(), uplink.NoRoom, nil, nil); err != nil {
			t.Fatal(err)
		}
		if _, got, err := s.call(s.passOf(0), portalNumber(0)); got != 0 {
			t.Errorf("it reached %d (%v)", got, err)
		}
	}
}

func TestStrangersReachNoPortalAndCannotPoseAsOne(t *testing.T) {
	s := start(t, lifeline.Config{})
	s.attach(0)
	<-s.dialAsPortal(7).Done()
	forged := s.passOf(0)
	forged.Serial[0]++
	if _, _, err := s.call(forged, portalNumber(0)); err != lifelinehttp.ErrBadPass || s.brought.Load() > 0 {
		t.Errorf("a forged pass got %v, and %d streams", err, s.brought.Load())
	}
	s.shows("/metrics", `hopscotch_lifeline_calls_total{outcome="bad pass"} 8`)
	s.shows("/metrics", "hopscotch_lifeline_spent_today_bytes 0\n")
}

func TestAPassBuysOnlyItsAllowanceAndTheOperatorPaysOnlyTheBudget(t *testing.T) {
	s := start(t, lifeline.Config{Limits: lifeline.Limits{Allowance: 1e6, Daily: 5e6, RequestCost: 1, Rate: 1e9}})
	s.attach(0)
	use := func(person int) (int, error) {
		conn, _, err := s.call(s.passOf(person), portalNumber(0))
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		return echo(conn, 1e6)
	}
	total, _ := use(0)
	if _, err := use(0); total < 200e3 || total > 500e3 || err != lifelinehttp.ErrSpent {
		t.Errorf("a pass had %d bytes echoed, and then %v", total, err)
	}
	for person := 1; person < 300; person++ {
		n, _ := use(person)
		total += n
	}
	use(300)
	if _, err := use(300); 2*total > 5e6 || err != lifelinehttp.ErrBudget {
		t.Errorf("all had %d bytes echoed, and then %v", total, err)
	}
	s.shows("/healthz", "budget is spent")
}

func TestAPassIsHeldToItsRate(t *testing.T) {
	s := start(t, lifeline.Config{Limits: lifeline.Limits{Rate: 1e6}})
	s.attach(0)
	conn, _, err := s.call(s.passOf(0), portalNumber(0))
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	if _, err := echo(conn, 1e6); err != nil || time.Since(began) < 1700*time.Millisecond {
		t.Errorf("2 MB took %v: %v", time.Since(began), err)
	}
}
