package liveness_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
)

var update = flag.Bool("update", false, "rewrite the transcripts with what the Detector does")

// A transcript in testdata is commands, each followed by what the Detector did,
// indented. Whoever can answer does so after the delay.
//
//	relays NAME...     these exist, and answer pings and fresh connections
//	silent NAME...     these answer neither
//	no-uplink NAME...  these have no uplink, but answer fresh connections
//	flooded NAME...    these answer pings, but no fresh connection
//	ping NAME...       the uplink's own pace makes the portal ping these
//	complain NAME...   a client waits for a decision on these, so they are pinged
//	members N          so many of the 7 answer; the threshold is 5
//	delay D            answers take so long [100ms]
//	lag NAME D         a relay's own link has been so slow
//	pause D            time passes, and the portal does nothing
//	run D              time passes
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("no transcripts")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			p := &player{detector: liveness.New[string](rand.New(rand.NewPCG(1, 1))), members: members, delay: 100 * ms}
			for line := range strings.Lines(string(want)) {
				if !strings.HasPrefix(line, " ") {
					p.out.WriteString(line)
					p.obey(t, strings.Fields(line))
				}
			}
			if got := p.out.String(); *update {
				os.WriteFile(path, []byte(got), 0o644)
			} else if got != string(want) {
				t.Errorf("got:\n%s", got)
			}
		})
	}
}

type actor struct {
	liveness.Relay[string]
	pongs, answers bool
	owes           bool
	owed           time.Time // since when
}

type player struct {
	detector   *liveness.Detector[string]
	now, delay time.Duration
	members    int
	stalled    bool
	relays     []*actor
	answers    []event
	out        strings.Builder
}

func (p *player) relay(name string) *actor {
	i := slices.IndexFunc(p.relays, func(a *actor) bool { return a.Key == name })
	if i < 0 {
		i, p.relays = len(p.relays), append(p.relays, &actor{Relay: liveness.Relay[string]{Key: name, Heard: zero, Lag: 100 * ms}})
	}
	return p.relays[i]
}

func (p *player) obey(t *testing.T, words []string) {
	if len(words) == 0 || words[0] == "#" {
		return
	}
	d, _ := time.ParseDuration(words[len(words)-1])
	switch verb := words[0]; verb {
	case "relays", "silent", "no-uplink", "flooded":
		for _, name := range words[1:] {
			a := p.relay(name)
			a.pongs, a.answers = verb == "relays" || verb == "flooded", verb == "relays" || verb == "no-uplink"
			switch {
			case verb == "no-uplink":
				a.owes, a.owed = true, time.Time{}
			case a.pongs && a.owes:
				a.owes, a.Heard = false, zero.Add(p.now)
			}
		}
	case "ping", "complain":
		for _, name := range words[1:] {
			p.relay(name).Urgent = verb == "complain"
			p.ping(p.relay(name))
		}
	case "members":
		p.members, _ = strconv.Atoi(words[1])
	case "delay":
		p.delay = d
	case "lag":
		p.relay(words[1]).Lag = d
	case "pause":
		p.now += d
	case "run":
		for range d / step {
			p.step()
		}
	default:
		t.Fatalf("no such command: %s", verb)
	}
}

func (p *player) ping(a *actor) {
	if a.owes {
		return
	}
	a.owes, a.owed = true, zero.Add(p.now)
	if a.pongs {
		p.answers = append(p.answers, event{p.now + p.delay, func() { a.owes, a.Urgent, a.Heard = false, false, zero.Add(p.now) }})
	}
}

func (p *player) step() {
	p.now += step
	for ; len(p.answers) > 0 && p.answers[0].at <= p.now; p.answers = p.answers[1:] {
		p.answers[0].do()
	}
	var list []liveness.Relay[string]
	for _, a := range p.relays {
		a.Silence = 0
		if now := zero.Add(p.now); a.owes {
			a.Silence = min(now.Sub(a.owed), now.Sub(a.Heard))
		}
		list = append(list, a.Relay)
	}
	do := p.detector.Step(zero.Add(p.now), list, threshold)
	answer := func(can bool, do func()) {
		if can {
			p.answers = append(p.answers, event{p.now + p.delay, do})
		}
	}
	for _, name := range do.Ping {
		p.ping(p.relay(name))
	}
	for _, name := range do.Suspects {
		a := p.relay(name)
		answer(a.answers, func() { a.Heard = zero.Add(p.now) })
	}
	for _, name := range do.Controls {
		answer(p.relay(name).answers, func() { p.detector.ControlAnswered(do.Round, name) })
	}
	for range p.members {
		answer(do.Begins, func() { p.detector.MemberAnswered(do.Round) })
	}
	p.relays = slices.DeleteFunc(p.relays, func(a *actor) bool { return slices.Contains(do.Gone, a.Key) })
	p.describe(do)
}

func (p *player) describe(do liveness.Actions[string]) {
	var said []string
	if do.Stalled != p.stalled {
		said, p.stalled = append(said, fmt.Sprint("stalled: ", do.Stalled)), do.Stalled
	}
	if len(do.Gone) > 0 {
		said = append(said, "GONE "+strings.Join(do.Gone, " "))
	}
	if len(do.Ping) > 0 {
		said = append(said, "ping "+strings.Join(do.Ping, " "))
	}
	if len(do.Suspects) > 0 {
		said = append(said, "ask "+strings.Join(do.Suspects, " "))
	}
	if do.Begins {
		controls := append(slices.Sorted(slices.Values(do.Controls)), "council")
		said = append(said, fmt.Sprintf("round %d: controls %s", do.Round, strings.Join(controls, " ")))
	}
	if len(said) > 0 {
		fmt.Fprintf(&p.out, "    %5.2fs  %s\n", p.now.Seconds(), strings.Join(said, "; "))
	}
}
