package relay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unicode"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/uplink"
)

// A State says in one word what a relay is doing.
type State string

const (
	Connecting  State = "connecting"
	Unreachable State = "unreachable" // its port is closed to the outside
	Probation   State = "probation"
	Reserve     State = "reserve"
	Serving     State = "serving"
	Unlisted    State = "unlisted" // it would serve, but cannot register
	Blocked     State = "blocked"  // probably, since its people have paid to leave it
	Resting     State = "resting"  // its monthly cap is used up
	Stopped     State = "stopped"
)

func (s State) isSound() bool { return s == Probation || s == Reserve || s == Serving }

// Status is what a volunteer is told. It holds no address.
type Status struct {
	State          State     `json:"state"`
	Reason         string    `json:"reason"`
	Since          time.Time `json:"since"`
	Homes          int       `json:"homes"`           // that it serves now
	MonthMegabytes int64     `json:"month_megabytes"` // rounded up
	MonthBytes     int64     `json:"month_bytes"`
}

func (s Status) String() string { return s.In(phrase.English) }

// In returns what "hopscotch status" prints. The state is the word that the guide lists.
func (s Status) In(l phrase.Language) string {
	return l.Say("%s, since %s: %s\ncarried this month: %s", s.State, s.Since.Local().Format(time.DateTime), l.Repeat(s.Reason), statuspage.Bytes(s.MonthBytes))
}

func (s *Status) setCarried(bytes int64) { s.MonthBytes, s.MonthMegabytes = bytes, (bytes+1e6-1)/1e6 }

func statusPath(dir string) string { return filepath.Join(dir, "data", "status.json") }

// ReadStatus returns the last status of the relay that runs, or ran, in dir.
func ReadStatus(dir string) (Status, error) {
	var s Status
	text, err := os.ReadFile(statusPath(dir))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if u := readTally(dir); u.Month != "" || u.Bytes > 0 { // It is fresher.
		s.setCarried(u.Bytes - u.Unsent)
	}
	return s, err
}

// CheckStatus returns an error if the relay that runs in dir has not kept its status up to date, as
// when it is paused, or its disk is read-only or hangs. It should write that every minute.
func CheckStatus(dir string) error {
	info, err := os.Stat(statusPath(dir))
	if err == nil && time.Since(info.ModTime()) > 150*time.Second {
		return fmt.Errorf("the relay has not written its status since %s; is it paused, or is its disk read-only?", info.ModTime().Format(time.DateTime))
	}
	return err
}

const blockedReason = "people could not use this relay and have moved to others, so its address is probably blocked in their country, or its line is too poor; " +
	"it is now given to people only if no other is left, so give it a new public address if you can, as by restarting your router"

// describe puts a portal's status message into words.
func describe(status *uplink.Status, homes int, advice string) (State, string) {
	said := printable(status.Reason)
	switch {
	case status.Failing:
		return Unreachable, advice
	case homes > 0 || status.State == message.Serving:
		// A relay is seated before its home has anyone in it, and is not told who joins.
		return Serving, "the council has put this relay in service, and may give it to people at any time; keep it running at this address"
	case status.State == message.Probation:
		return Probation, cmp.Or(said, "a new relay must first show that it stays up")
	case status.State == message.Reserve:
		return Reserve, cmp.Or(said, "ready to replace a relay that is blocked or gone") + "; waiting is how it helps for now"
	}
	return Connecting, cmp.Or(said, "attached to a portal, and waiting for the council to enrol this relay")
}

func closedPortAdvice(kind kinds.Kind, port uint16) string {
	if kind == kinds.Web {
		return fmt.Sprintf("the portal cannot reach the relay through your web site, at port %d: check that the web server has a valid "+
			"certificate, and the lines that the relay printed when it started", port)
	}
	return fmt.Sprintf("the portal cannot reach %s port %d from outside: allow it in your firewall, and forward it to this machine "+
		"in your router; if the outside address or port differs, give it with --advertise", strings.ToUpper(kind.Network()), port)
}

// printable removes control characters, so that a portal cannot send commands to the volunteer's terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return -1
	}, s)
}

// A reporter shows the status: in the log, in a file and in the health check.
type reporter struct {
	*relay

	mu       sync.Mutex
	status   Status
	state    State // as last set, with the reason and the homes
	reason   string
	homes    int
	noPortal *refusal  // it is shown in place of those
	unlisted bool      // it is shown so in place of Serving
	left     time.Time // when it learnt that people have paid to leave it, or zero
}

func newReporter(r *relay) *reporter {
	rep := &reporter{relay: r}
	r.Metrics.Check("relay", rep.health)
	r.Metrics.Check("disk", r.saved.disk.Check)
	r.Metrics.ExactFunc("relay_homes", "Homes that this relay serves.", func() float64 { return float64(rep.read().Homes) })
	rep.set(Connecting, "looking for a portal", 0)
	return rep
}

func (rep *reporter) read() Status {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	return rep.status
}

func (rep *reporter) health() error {
	s := rep.read()
	if s.State.isSound() {
		return nil
	}
	return fmt.Errorf("%s: %s", s.State, s.Reason)
}

func (rep *reporter) set(state State, reason string, homes int) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	rep.state, rep.reason, rep.homes, rep.noPortal = state, reason, homes, nil
	rep.show()
}

// setNoPortal says why the relay has none. That stands until the next set, or until nil says that the last has answered after all.
func (rep *reporter) setNoPortal(why *refusal) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	rep.noPortal = why
	rep.show()
}

// noteLeft counts from the next call of set.
func (rep *reporter) noteLeft(left bool) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	if !left {
		rep.left = time.Time{}
	} else if rep.left.IsZero() {
		rep.left = time.Now()
	}
}

// isDeserted reports whether people have paid to leave, and nobody has used the relay since, or for a day.
// One hostile user can be a quarter of a home, and a new address would cut off the rest.
func (rep *reporter) isDeserted() bool {
	if rep.left.IsZero() {
		return false
	}
	heard := rep.meter.history.heard.Load()
	return heard == nil || heard.Before(rep.left.Add(-timing.Settle)) || time.Since(*heard) > 24*time.Hour
}

const unlistedReason = "its registration has not been saved for over a minute, so people may not find it: the nodes or the council are down, " +
	"or out of its portal's reach; keep it running, and tell the portal's operator if this lasts"

func (rep *reporter) setUnlisted(unlisted bool) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	rep.unlisted = unlisted
	rep.show()
}

func (rep *reporter) show() {
	state, reason, homes := rep.state, rep.reason, rep.homes
	switch {
	case rep.noPortal != nil:
		state, reason, homes = rep.noPortal.state, rep.noPortal.reason, 0
	case state.isSound() && rep.isDeserted():
		state, reason = Blocked, blockedReason
	case state == Serving && rep.unlisted:
		state, reason = Unlisted, unlistedReason
	}
	s := &rep.status
	if s.State == state && s.Reason == reason && s.Homes == homes {
		return
	}
	if s.State != state {
		s.Since = rep.Host.Now()
	}
	s.State, s.Reason, s.Homes = state, reason, homes
	if state == Unreachable || state == Unlisted || state == Blocked {
		rep.Log.Warn(string(state) + ": " + reason)
	} else {
		rep.Log.Info(string(state) + ": " + reason)
	}
	rep.write()
	if rep.Hooks.Status != nil {
		rep.Hooks.Status(*s)
	}
}

func (rep *reporter) publish() {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	if !rep.left.IsZero() {
		rep.show()
	}
	rep.write()
}

func (rep *reporter) write() {
	rep.status.setCarried(rep.meter.carried())
	if rep.Dir == "" {
		return
	}
	status, path := rep.status, statusPath(rep.Dir)
	if err := rep.saved.disk.Try(func() error {
		err := host.WriteJSON(path, status, 0o600)
		if err != nil {
			os.Remove(path) // No status is better than an old one.
		}
		return err
	}); err != nil {
		rep.Log.Debug("cannot save the status", "err", err)
	}
}
