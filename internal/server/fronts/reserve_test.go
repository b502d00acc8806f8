package fronts

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
)

const pace = 5 * time.Minute

// A site is a gateway with the fronts a.abroad and b.abroad. Every domain leads to it, but for sold.abroad, which only answers like one.
type site struct {
	t       *testing.T
	cfg     ReserveConfig
	entry   record.Gateway
	reserve atomic.Pointer[Reserve]
	stop    func()
}

func newSite(t *testing.T, reserve string) *site {
	s, h := &site{t: t, stop: func() {}}, memnet.New(time.Millisecond).Host("192.0.2.9")
	ln, err := h.Listen("192.0.2.9:443")
	s.check(err)
	server := &httptest.Server{Listener: ln, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host != "sold.abroad" {
			s.reserve.Load().Heard(r.URL.Query())
		}
		w.Write(wire.Marshal(new(message.Answer(nil))))
	})}}
	server.StartTLS()
	t.Cleanup(server.Close)
	dir := t.TempDir() // which is removed after the reserve has stopped writing to it
	t.Cleanup(func() { s.stop() })
	s.cfg = ReserveConfig{Dir: dir, Pace: pace, Signer: record.Seed{1}.Signer(), Log: slog.New(slog.DiscardHandler), Host: &host.Host{
		DialFunc: func(ctx context.Context, _ string) (net.Conn, error) { return h.Dial(ctx, "192.0.2.9:443") },
		LookupFunc: func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.9")}, nil
		},
	}}
	s.entry = record.Gateway{URL: "https://a.abroad/", Key: s.cfg.Signer.Key(), Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}
	s.write("reserve", reserve)
	s.start()
	s.sign()
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) write(name, text string) {
	s.check(os.WriteFile(filepath.Join(s.cfg.Dir, name), []byte(text), 0o600))
}

// start knows only the roster, and what is on the disk.
func (s *site) start() {
	s.stop()
	roster := recordtest.Roster(1, time.UnixMilli(1_800_000_000_000))
	roster.Gateways = []record.Gateway{s.entry}
	s.cfg.Network = recordtest.New(roster).Network
	r, err := OpenReserve(s.cfg)
	s.check(err)
	s.reserve.Store(r)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
}

// sign does as the operator's command does.
func (s *site) sign() {
	a, b := s.entry.AsFront(), s.entry.AsFront()
	a.Zone.Name, b.URL = "z.abroad", "https://b.abroad/"
	signed, err := s.cfg.Network.SignFronts(s.cfg.Signer, []record.Gateway{a, b}, time.Now())
	s.check(errors.Join(err, Save(s.cfg.Dir, signed)))
	time.Sleep(2 * loadEvery)
}

// report has so many clients get in by one front, after any others have failed.
func (s *site) report(times, worked int, failed ...int) {
	fronts := s.cfg.Network.FrontsOf(s.entry)
	query := url.Values{gatewayhttp.Worked: {schedule.Way{Front: fronts[worked]}.ID()}}
	for _, i := range failed {
		query.Add(gatewayhttp.Failed, schedule.Way{Front: fronts[i]}.ID())
	}
	for range times {
		s.reserve.Load().Heard(query)
	}
}

func (s *site) want(when, names string) {
	s.t.Helper()
	time.Sleep(5 * loadEvery)
	var got []string
	fronts := s.cfg.Network.FrontsOf(s.entry)
	for _, f := range fronts {
		got = append(got, strings.TrimSuffix(f.ServerName(), ".abroad"))
	}
	if err := s.reserve.Load().Check(); strings.Join(got, " ") != names || fronts[0].Zone.Name != "z.abroad" || err != nil {
		s.t.Fatalf("%s, the fronts are %v, not %s, with the zone %q: %v", when, got, names, fronts[0].Zone.Name, err)
	}
}

func (s *site) wantWarning(text string) {
	s.t.Helper()
	if err := s.reserve.Load().Warn(); err == nil || !strings.Contains(err.Error(), text) || strings.Contains(err.Error(), "abroad") {
		s.t.Errorf("the warning is %v, not %q", err, text)
	}
}

const threeDomains = "# bought in May\nhttps://c.abroad/\n\nhttps://d.abroad/ # another CDN\nhttps://e.abroad/\n"

func TestAReserveIsGivenOutNoFasterThanItsPace(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.want("at first", "a b")
		s.report(20, 1, 0)
		s.want("once a is blocked", "c b")
		if !s.cfg.Network.FrontsOf(s.entry)[0].IP.IsValid() {
			t.Error("the new front has no address")
		}
		s.start()
		s.want("after a restart", "c b")
		s.sign()
		s.want("after the operator has signed the old list again", "c b")
		for range 3 {
			s.report(20, 1, 0)
			time.Sleep(pace / 4)
			s.want("within the pace", "c b")
		}
		time.Sleep(pace / 4)
		s.report(20, 1, 0)
		s.want("after the pace", "d b")
		s.write("reserve", "https://d.abroad/\n")
		s.want("with the blocked one taken out of the file", "d b")
		s.wantWarning("used up")
		s.write("reserve", "")
		s.sign()
		s.want("once the operator has undone it", "a b")
	})
}

func TestAFrontThatWorksForManyIsKept(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(leastFailures-1, 1, 0)
		s.want("after a few failures", "a b")
		s.report(20, 0)
		s.report(50, 1, 0)
		s.want("while it works for a quarter", "a b")
		time.Sleep(silentFor)
		s.want("after a silence in a small network", "a b")
	})
}

func TestOneFrontIsReplacedWhenAllFallSilent(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(busyDials, 0)
		time.Sleep(silentFor)
		s.want("after the silence", "c b")
		time.Sleep(silentFor + pace)
		s.want("while that lasts", "c b")
	})
}

func TestADomainThatLeadsElsewhereIsNotGivenOut(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, "https://sold.abroad/\nsecret.abroad\nhttps://b.abroad/\nhttps://c.abroad/")
		s.report(20, 1, 0)
		s.want("once a is blocked", "c b")
		s.wantWarning("line 2")
		s.wantWarning("1 domains of its reserve do not lead")
		s.write(swapsName, "{")
		if _, err := OpenReserve(s.cfg); err == nil {
			t.Error("it would go back to the blocked front in silence")
		}
	})
}

// borrow makes a.abroad's front a popular name, which a censor would not dare to block.
func (s *site) borrow(fronts int) {
	all := []record.Gateway{s.entry.AsFront()}
	all[0].Front, all[0].Zone.Name = "popular.abroad", "z.abroad"
	for i := 1; i < fronts; i++ {
		all = append(all, s.entry.AsFront())
		all[i].Front = fmt.Sprint(i, ".abroad")
	}
	signed, err := s.cfg.Network.SignFronts(s.cfg.Signer, all, time.Now())
	s.check(errors.Join(err, Save(s.cfg.Dir, signed)))
	time.Sleep(2 * loadEvery)
}

func TestNoReportTakesABorrowedFrontAway(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.borrow(2)
		s.report(20, 1, 0)
		s.want("once it is said to be blocked", "popular 1 c")
		s.start()
		time.Sleep(pace)
		s.report(20, 1, 0)
		s.want("when that is said again", "popular 1 c")
		s.report(20, 1, 0, 2)
		s.want("once the domain is blocked too", "popular 1 d")
	})
}

func TestNoDomainIsSpentWhereThereIsNoRoomForIt(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.borrow(record.MaxFronts)
		s.report(20, 1, 0)
		s.want("with a full list", "popular 1 2 3 4 5 6 7")
		if left := s.reserve.Load().Left(); left != 3 {
			t.Errorf("%v are left", left)
		}
	})
}

// An amendment voids the fronts that the operator had signed.
func TestNoDomainIsSpentThatCannotBePublished(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.entry.Zone.Name = "z.abroad"
		s.start()
		s.report(busyDials, 0)
		time.Sleep(silentFor + pace)
		if left := s.reserve.Load().Left(); left != 3 || s.reserve.Load().Check() == nil {
			t.Errorf("%v are left, and its health is %v", left, s.reserve.Load().Check())
		}
	})
}

// Bug 2426.
func TestLostDataBringsNoBlockedDomainBack(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(20, 1, 0)
		s.want("once a is blocked", "c b")
		s.stop()
		s.check(os.MkdirAll(filepath.Join(s.cfg.Dir, "data"), 0o700))
		s.check(os.Rename(filepath.Join(s.cfg.Dir, swapsName), filepath.Join(s.cfg.Dir, "data", swapsName)))
		s.start()
		s.want("with the file where revision 4 kept it", "c b")
		s.stop()
		s.check(os.RemoveAll(filepath.Join(s.cfg.Dir, "data")))
		s.start()
		s.want("without its data", "c b")
	})
}

// Bug 2426. The backup is from before any swap, and the operator signs the old fronts again.
func TestARebuiltGatewayLearnsFromTheCouncilWhatItHasSpent(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(20, 1, 0)
		s.want("once a is blocked", "c b")
		time.Sleep(pace)
		s.report(20, 1, 0)
		s.want("once c is too", "d b")
		agreed := recordtest.Council{Network: s.cfg.Network}.Countersign()
		s.stop()
		s.check(os.Remove(filepath.Join(s.cfg.Dir, swapsName)))
		s.start()
		s.sign()
		r, stale := s.reserve.Load(), s.cfg.Network.Fronts()[0]
		s.cfg.Network.AddCountersigned(agreed)
		if r.vouchesFor(stale) {
			t.Error("it would have the council forget its swaps")
		}
		s.want("once it has heard the council", "d b")
		if r.vouchesFor(stale) || !r.vouchesFor(s.cfg.Network.Fronts()[0]) || r.Left() != 1 {
			t.Errorf("it offers the wrong fronts, or has %v domains left", r.Left())
		}
		time.Sleep(pace)
		s.report(20, 1, 0)
		s.want("once d is blocked", "e b")
	})
}

func TestAStrangerCannotKeepABlockedFrontInUse(t *testing.T) {
	knownbug.Open(t, 2428, "the fronts are [a b]")
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(100, 1, 0)
		s.report(30, 0) // These are one stranger's.
		s.want("once a is blocked", "c b")
	})
}

// Bug 4152.
func TestAReserveThatIsSavedOtherwiseUndoesNothing(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("https://c.abroad/\r\n")
	for name, c := range map[string]struct{ text, warning string }{
		"a byte-order mark": {"\ufeffhttps://c.abroad/\r\nhttps://d.abroad/\r\n", ""},
		"UTF-16":            {utf16, "used up"},
		"a slip":            {"htps://c.abroad/\nhttps://d.abroad/\n", "line 1"},
		"too long":          {strings.Repeat("#\n", maxReserve), "too long"},
	} {
		fakeclock.Run(t, func(t *testing.T) {
			s := newSite(t, threeDomains)
			s.report(20, 1, 0)
			s.want("once a is blocked", "c b")
			s.write("reserve", c.text)
			s.want("with "+name, "c b")
			s.start()
			s.want("after a restart with "+name, "c b")
			if c.warning != "" {
				s.wantWarning(c.warning)
			} else {
				s.check(s.reserve.Load().Warn())
			}
		})
	}
}

func TestAFaultyReserveBringsNoDomainBackThatWasTakenOut(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		s := newSite(t, threeDomains)
		s.report(20, 1, 0)
		s.want("once a is blocked", "c b")
		s.write("reserve", "https://d.abroad/\n")
		s.sign()
		s.write("reserve", "a slip\n")
		s.start()
		s.want("after it was undone", "a b")
	})
}
