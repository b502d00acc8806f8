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
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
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
	Resting     State = "resting" // its monthly cap is used up
	Stopped     State = "stopped"
)

// Status is what a volunteer is told. It holds no address.
type Status struct {
	State  State     `json:"state"`
	Reason string    `json:"reason"`
	Since  time.Time `json:"since"`
	Homes  int       `json:"homes"` // that it serves now

	LastHour       *Summary `json:"last_hour,omitempty"`
	MonthMegabytes int64    `json:"month_megabytes"`
}

func (s Status) String() string {
	text := fmt.Sprintf("%s, since %s: %s\n", s.State, s.Since.Local().Format(time.DateTime), s.Reason)
	if s.LastHour != nil {
		text += s.LastHour.String() + "\n"
	}
	return text + fmt.Sprintf("carried this month: %d MB", s.MonthMegabytes)
}

// A Summary is what a relay did in an hour, rounded up.
type Summary struct {
	People    int64 `json:"people"`
	Megabytes int64 `json:"megabytes"`
}

func (s Summary) String() string {
	if s.People == 0 {
		return "in the last hour nobody needed this relay"
	}
	return fmt.Sprintf("in the last hour this relay helped up to %d people, and carried %d MB", s.People, s.Megabytes)
}

func statusPath(dir string) string { return filepath.Join(dir, "data", "status.json") }

// ReadStatus returns the last status of the relay that runs, or ran, in dir.
func ReadStatus(dir string) (Status, error) {
	var s Status
	text, err := os.ReadFile(statusPath(dir))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// describe puts a portal's status message into words.
func describe(b *uplink.Status, homes int, contact record.Contact) (State, string) {
	said := printable(b.Reason)
	switch {
	case b.Failing:
		return Unreachable, closedPort(contact)
	case homes > 0 || b.State == message.Serving:
		return Serving, "people have been given this relay; keep it running at this address"
	case b.State == message.Probation:
		return Probation, cmp.Or(said, "a new relay must first show that it stays up")
	case b.State == message.Reserve:
		return Reserve, cmp.Or(said, "ready to replace a relay that is blocked or gone") + "; waiting is how it helps for now"
	}
	return Connecting, cmp.Or(said, "attached to a portal, and waiting for the council to enrol this relay")
}

func closedPort(c record.Contact) string {
	kind := kinds.Kind(c.Carrier)
	if kind == kinds.Web {
		return fmt.Sprintf("the portal cannot reach the relay through https://%s:%d: check that the web server has a valid "+
			"certificate, and the lines that the relay printed when it started", c.Name, c.Addr.Port())
	}
	return fmt.Sprintf("the portal cannot reach %s port %d from outside: allow it in your firewall, and forward it to this machine "+
		"in your router; if the outside address or port differs, give it with --advertise", strings.ToUpper(kind.String()), c.Addr.Port())
}

// printable keeps another party's words from driving the volunteer's terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return -1
	}, s)
}

// A board shows the status: in the log, in a file and in the health check.
type board struct {
	*relay

	mu     sync.Mutex
	status Status
}

func newBoard(r *relay) *board {
	b := &board{relay: r}
	r.Metrics.Check("relay", b.health)
	r.Metrics.ExactFunc("relay_homes", "Homes that this relay serves.", func() float64 { return float64(b.read().Homes) })
	b.set(Connecting, "looking for a portal", 0)
	return b
}

func (b *board) read() Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.status
}

func (b *board) health() error {
	s := b.read()
	if s.State == Probation || s.State == Reserve || s.State == Serving {
		return nil
	}
	return fmt.Errorf("%s: %s", s.State, s.Reason)
}

func (b *board) set(state State, reason string, homes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.status
	if s.State == state && s.Reason == reason && s.Homes == homes {
		return
	}
	if s.State != state {
		s.Since = b.Host.Now()
	}
	s.State, s.Reason, s.Homes = state, reason, homes
	if state == Unreachable {
		b.Log.Warn(string(state) + ": " + reason)
	} else {
		b.Log.Info(string(state) + ": " + reason)
	}
	b.write()
	if b.Hooks.Status != nil {
		b.Hooks.Status(*s)
	}
}

func (b *board) stop() { b.set(Stopped, "the relay is not running", 0) }

func (b *board) summarise(hour Summary) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.status.LastHour = &hour
	b.Log.Info(hour.String(), "state", b.status.State)
}

func (b *board) publish() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.write()
}

func (b *board) write() {
	b.status.MonthMegabytes = megabytes(b.meter.monthBytes.Load())
	if b.Dir == "" {
		return
	}
	if err := host.WriteJSON(statusPath(b.Dir), b.status, 0o600); err != nil {
		b.Log.Debug("cannot save the status", "err", err)
	}
}
