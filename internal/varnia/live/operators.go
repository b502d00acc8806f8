package live

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A restore is a time at which the plan leaves no running council member with a
// current disk. Varnia then plays the operators, by "Restore the council" in docs/operating.md.
type restore struct {
	at time.Duration
	// swapped is sent to by each member, once it has the disk that the plan leaves it.
	swapped chan struct{}
	// declared has a channel for each member, closed once its operator is done.
	declared map[*plan.Member]chan struct{}
}

// planRestores finds the restores, whichever events make them.
func (c *country) planRestores() (restores []*restore) {
	members := c.Members(scenario.Council)
	var times []time.Duration
	for _, m := range members {
		for _, f := range m.Faults {
			if f.Kind == scenario.RestartOld {
				times = append(times, f.From)
			}
		}
	}
	slices.Sort(times)
	for _, t := range slices.Compact(times) {
		if slices.ContainsFunc(members, func(m *plan.Member) bool { return keepsUp(m, t) }) {
			continue
		}
		r := &restore{at: t, swapped: make(chan struct{}, len(members)), declared: map[*plan.Member]chan struct{}{}}
		for _, m := range members {
			if !killed(m, t) {
				r.declared[m] = make(chan struct{})
			}
		}
		restores = append(restores, r)
	}
	return restores
}

// keepsUp reports whether a member has, at t, a disk with all that the council has decided.
func keepsUp(m *plan.Member, t time.Duration) bool {
	return !killed(m, t) && !slices.ContainsFunc(m.Faults, func(f plan.Fault) bool {
		wiped := f.Kind == scenario.RestartOld || f.Kind == scenario.RestartEmpty
		return t < f.Until && (wiped && f.From <= t || f.Kind == scenario.Restart && f.From < t)
	})
}

func killed(m *plan.Member, t time.Duration) bool {
	return slices.ContainsFunc(m.Faults, func(f plan.Fault) bool { return f.Kind == scenario.Kill && f.From <= t })
}

// awaitOperator keeps a member stopped until its operator has declared any restore that is due at t.
func (l *life) awaitOperator(t time.Duration) {
	for _, r := range l.restores {
		if declared := r.declared[l.member]; r.at == t && declared != nil {
			r.swapped <- struct{}{}
			<-declared
		}
	}
}

// vouchForDisk plays a member's operator by "After a restart" in docs/operating.md. If a portal is lost
// for good, and the member comes back at t on its own disk or from a restore, it is told not to wait for that portal.
func (l *life) vouchForDisk(t time.Duration) {
	ownDisk := func(f plan.Fault) bool { return f.Kind == scenario.Restart && f.Until == t }
	lost := func(portal *plan.Member) bool { return killed(portal, t) }
	restored := func(f plan.Fault) bool {
		return f.Until == t && slices.ContainsFunc(l.restores, func(r *restore) bool { return f.From <= r.at && r.at <= t })
	}
	known := slices.ContainsFunc(l.member.Faults, ownDisk) || slices.ContainsFunc(l.member.Faults, restored)
	if l.member.Role == scenario.Council && known && slices.ContainsFunc(l.Members(scenario.Portal), lost) {
		_ = os.WriteFile(filepath.Join(l.dirOf(l.member), "go-ahead"), nil, 0o600) // the disk may be full
	}
}

// operate has the operator with the newest disk declare a restore, and then the others.
func (m *machine) operate(ctx context.Context, r *restore) {
	first, origin, err := m.declareFirst(ctx, r)
	if err != nil && ctx.Err() == nil {
		m.void("The council could not be restored: %v", err)
	}
	var operators sync.WaitGroup
	for member, done := range r.declared {
		operators.Go(func() {
			defer close(done)
			if err == nil && member != first {
				m.declare(ctx, member, origin)
			}
		})
	}
	operators.Wait()
}

func (m *machine) declareFirst(ctx context.Context, r *restore) (first *plan.Member, origin string, err error) {
	for member := range r.declared {
		if member.Machine != m.Machine {
			return nil, "", errors.New("its members are on several machines, and varnia carries no files between them")
		}
		select {
		case <-r.swapped:
		case <-ctx.Done():
			return nil, "", ctx.Err()
		}
	}
	var backup string
	var height uint64
	for member := range r.declared {
		copied := filepath.Join(m.State, "old", fmt.Sprintf("%s-backup-%v", member.Name(), r.at))
		if err := copyDir(copied, filepath.Join(m.dirOf(member), "data")); err != nil {
			return nil, "", err
		}
		s, err := recovery.ReadBackup(copied, m.rostersIn(copied))
		if err != nil {
			continue // it has no data
		}
		if first == nil || s.Height() > height {
			first, backup, height = member, copied, s.Height()
		}
	}
	if first == nil {
		return nil, "", errors.New("no member has a copy")
	}
	m.declare(ctx, first, backup)
	return first, filepath.Join(m.dirOf(first), "origin"), ctx.Err()
}

// rostersIn returns the network as a copy of a member's data knew it. After an earlier
// restore, the founding roster does not name the copy's era.
func (m *machine) rostersIn(data string) *record.Network {
	file, _ := os.ReadFile(filepath.Join(data, "network.json"))
	if n, err := record.ParseNetwork(file); err == nil {
		return n
	}
	return m.Network
}

// declare runs "hopscotchd restore" until it works, or is too late. It waits for every
// gateway that is honest and will return.
func (m *machine) declare(ctx context.Context, member *plan.Member, backup string) {
	var again []string
	for ctx.Err() == nil {
		args := slices.Concat([]string{"restore", "--bind", member.Source.String()}, m.commonFlags(member), again)
		for i, g := range m.Members(scenario.Gateway) {
			if g.Hostile || killed(g, m.now()) {
				args = append(args, "--without", m.Network.Roster().Gateways[i].URL)
			}
		}
		said, err := exec.CommandContext(ctx, m.cfg.Hopscotch, append(args, backup)...).CombinedOutput()
		if log, err := os.OpenFile(m.logOf(member), os.O_APPEND|os.O_WRONLY, 0); err == nil {
			log.Write(said)
			log.Close()
		}
		if err == nil || strings.Contains(string(said), "passed already") {
			return
		}
		if strings.Contains(string(said), "add --again") { // The plan has left no copy of the newest era.
			again = append(again, "--again")
		}
		if strings.Contains(string(said), "add --newest") { // A gateway is hostile or lost.
			again = append(again, "--newest")
		}
		if strings.Contains(string(said), "add --lossy") && !m.awaitsWitness(string(said)) {
			again = append(again, "--lossy")
		}
		m.sleepUntil(ctx, m.now()+time.Second)
	}
}

// awaitsWitness reports whether a refusal is for want of witnesses, and one that is honest is out of action only for now.
// Portals take some seconds to call, once they or a gateway are back.
func (m *machine) awaitsWitness(refusal string) bool {
	if !strings.Contains(refusal, recovery.ErrUnheard.Error()) {
		return false
	}
	lost := func(w *plan.Member) bool { return w.Hostile || killed(w, m.now()) }
	away := func(w *plan.Member) bool {
		return !lost(w) && slices.ContainsFunc(w.Faults, func(f plan.Fault) bool { return f.From <= m.now() && m.now() < f.Until+refusalAge })
	}
	portals := m.Members(scenario.Portal)
	return !slices.ContainsFunc(portals, lost) || slices.ContainsFunc(slices.Concat(portals, m.Members(scenario.Gateway)), away)
}

// refusalAge is how long before a refusal the witness that it names may have been asked.
const refusalAge = 20 * time.Second
