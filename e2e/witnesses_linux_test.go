package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestOneDeadGatewayOrPortalHoldsUpNothing(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	council, roster := n.all("council"), n.rosters().Roster()
	for i, dead := range []*member{n.all("gateway")[0], n.all("portal")[0]} {
		n.kill(append(council, dead)...)
		n.run(council...)
		n.healthy(council...)
		n.browse(n.newcomer(n.link()))
		furthest := roster.Params.EpochAt(time.Now()) + roster.Params.Ahead + 1
		eventually(t, "the furthest directory is issued", func() error {
			return n.ask(roster.Members[0].Peer, &control.AskDirectory{Epoch: furthest}).Decode(new(placement.Directory))
		})
		n.amend(n.link(), council, "--client-effort", fmt.Sprint(roster.Params.ClientEffort+uint32(1+i)))
		n.run(dead)
		n.healthy(dead)
	}
}

// Otherwise that portal could hide a rollback. The other is dead, and the gateways cannot save.
func TestNoHomeIsGivenOnOnePortalsWord(t *testing.T) {
	tier.Slow(t)
	n := startDemo(t)
	other := n.all("portal")[0]
	n.kill(other)
	for _, g := range n.all("gateway") {
		n.kill(g)
		for _, m := range n.rosters().Roster().Members {
			file := filepath.Join(g.Dir, "data", fmt.Sprint("deposit-", m.ID))
			check(t, errors.Join(os.RemoveAll(file), os.MkdirAll(filepath.Join(file, "in the way"), 0o700)))
		}
		n.run(g)
	}
	newcomer := n.newcomer(n.link())
	eventually(t, "a member says what it waits for", func() error {
		return contains([]byte(healthOf(n.all("council")[0])), "save its checkpoints")
	})
	if onlineWithin(5*time.Second, newcomer) {
		t.Fatal("a home was given that only one portal had saved")
	}
	if n.run(other); onlineWithin(10*time.Second, newcomer) {
		t.Fatal("a home was given that only two of four witnesses had saved")
	}
	for _, m := range n.rosters().Roster().Members {
		check(t, os.RemoveAll(filepath.Join(n.all("gateway")[0].Dir, "data", fmt.Sprint("deposit-", m.ID))))
	}
	n.browse(newcomer)
}

// The first server of two goes back to when it was alone, and serves until the other is back. Its data is then removed, as its health advises.
func TestAFounderThatRanAloneRejoinsACouncilOfTwo(t *testing.T) {
	s := startOneServer(t)
	founder, own := s.all("council")[0], s.all("council", "gateway", "portal")
	restartAfter := func(script string, members ...*member) {
		s.stop()
		for _, m := range members {
			check(t, exec.Command("sh", "-c", script, m.Dir).Run())
		}
		s.start()
	}
	restartAfter(`mv "$0" "$0.snapshot" && cp -a "$0.snapshot" "$0" && touch "$0/go-ahead"`, own...)
	second, descriptor := s.candidate()
	s.amend(s.users, own[:1], "--add", descriptor)
	s.healthy(second)
	s.kill(second)

	restartAfter(`rm -r "$0" && mv "$0.snapshot" "$0"`, own...)
	for range 12 { // so that it passes the height of the other
		s.browse(s.newcomer(s.users))
	}
	s.run(second)
	eventually(t, "the founder stops", func() error { return contains([]byte(healthOf(founder)), "before the council grew") })
	restartAfter(`rm -r "$0/data"`, founder)
	s.healthy(founder, second)
	s.browse(s.newcomer(s.users))
}
