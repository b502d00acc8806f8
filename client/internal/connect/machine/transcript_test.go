package machine_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/tunnel"
)

var update = flag.Bool("update", false, "rewrite what the transcripts say happened")

// TestTranscripts plays each file in testdata. A line that begins with a letter is a
// command, one with # is a comment, and an indented one is what happened, after the time
// in seconds. What the client did comes first on such a line; what befell it is indented further.
//
//	relay STATE [udp]    the client's home has one more relay, which the client knows
//	successor            it has one more, which the client does not know
//	set NAME STATE       a relay changes; see world_test.go for the states
//	next STATE...        what the relays of new homes, and successors, will do
//	watched NAME         another of the home has just paid to leave a relay
//	council WHAT         see world_test.go
//	line up|down, portals up|stalled, rtt D, delay D, behind D, puzzle D, vouchers N
//	private              the home is a private relay's
//	open                 the app is opened, on what it last saved
//	sleep, wake          the tunnel is closed for lack of use, or is wanted again
//	evict                the portal ends the session for lack of room
//	changed              the client is told that its network has changed
//	run D                time passes
//	hide PATTERN         leaves out the lines that match, from here on
//	want paid N, want online, want dials N (at most)
//
// The round trip is 160 ms, and nothing is lost. The -update flag does not touch a "want".
func TestTranscripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(want))
			if *update {
				os.WriteFile(file, []byte(got), 0o644)
			} else if got != string(want) {
				t.Errorf("it now goes:\n%s", got)
			}
		})
	}
}

func play(t *testing.T, script string) string {
	var out strings.Builder
	w, hidden := newWorld(1), regexp.MustCompile("^$")
	for text := range strings.Lines(script) {
		if strings.HasPrefix(text, " ") {
			continue
		}
		out.WriteString(text)
		if pattern, ok := strings.CutPrefix(text, "hide "); ok {
			hidden = regexp.MustCompile(strings.TrimSpace(pattern))
		} else if words := strings.Fields(text); len(words) > 0 && words[0] != "#" {
			w.command(t, words[0], words[1:])
		}
		for log := slices.DeleteFunc(w.log, hidden.MatchString); len(log) > 0; {
			n := 1
			for n < len(log) && log[n] == log[0] {
				n++
			}
			fmt.Fprintln(&out, " "+log[0]+map[bool]string{true: fmt.Sprintf(", %d times", n)}[n > 1])
			log = log[n:]
		}
		w.log = nil
	}
	return out.String()
}

func (w *world) command(t *testing.T, verb string, args []string) {
	args = append(args, "", "")
	duration, _ := time.ParseDuration(args[0])
	named := func() *relay { return w.relays[args[0][0]-'A'] }
	switch verb {
	case "relay":
		r := w.seat(map[string]kinds.Kind{"": kinds.TCP, "udp": kinds.UDP}[args[1]])
		r.state, w.saved.Relays = args[0], append([]wallet.Relay{r.Relay}, w.saved.Relays...)
	case "successor":
		w.seat(kinds.TCP)
	case "set":
		w.set(named(), args[1])
	case "next":
		w.fresh = args[:len(args)-2]
	case "watched":
		named().responsive, named().left = w.now, true
	case "council":
		w.council = args[0]
	case "line":
		w.offline = args[0] == "down"
	case "portals":
		w.stallPortals(args[0] == "stalled")
	case "rtt":
		w.rtt = duration
	case "delay":
		w.councilDelay = duration
	case "behind":
		w.clockBehind = duration
	case "puzzle":
		w.puzzle = duration
	case "vouchers":
		w.vouchers, _ = strconv.Atoi(args[0])
	case "private":
		w.private = true
	case "open":
		w.launch()
	case "sleep":
		w.conn, w.gatewayOpen = nil, false
		w.step(machine.Sleep{})
	case "evict":
		w.conn = nil
		w.step(machine.Tunnel{Answered: true, Full: tunnel.ErrPortalFull})
	case "wake":
		w.step(machine.Wake{})
	case "changed":
		w.conn, w.gatewayOpen = nil, false
		w.step(machine.NetworkChanged{})
	case "run":
		w.run(duration)
	case "want":
		n, _ := strconv.Atoi(args[1])
		if !map[string]bool{"paid": w.paid == n, "online": w.online(), "dials": w.dials <= n}[args[0]] {
			t.Errorf("at %v, want %s %s: paid %d, dials %d, online %v", w.now.Sub(epoch), args[0], args[1], w.paid, w.dials, w.online())
		}
	default:
		t.Fatalf("unknown command %q", verb)
	}
}

func (w *world) online() bool { return w.now.Sub(w.lastBytes) <= w.rtt }
