package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/server/founding"
)

func TestAnInterruptedApprovalCastsNoVote(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "network.json")
	seed, err := cli.EnsureKey(cli.KeyFile(dir))
	roster := recordtest.Roster(1, time.Now())
	roster.Members[0], roster.Extension = council.NewMember(seed, 1, "member.example:1", "member.example:2"), record.Rules
	fs := &cli.Flags{FlagSet: flag.NewFlagSet("approve", flag.ContinueOnError)}
	approve, added := approveCommand.Setup(fs), founding.Descriptor{Portal: &record.Portal{Key: record.Key{9}}}
	if err := errors.Join(err, os.WriteFile(file, recordtest.New(roster).File(), 0o600), fs.Parse([]string{"--dir", dir, "--network", file, "--yes", "--add", added.Text()})); err != nil {
		t.Fatal(err)
	}
	voted := func() bool {
		_, err := os.Stat(filepath.Join(dir, "amendment.json"))
		return err == nil
	}
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	if approve(interrupted) == nil || voted() {
		t.Error("it voted")
	}
	if err := approve(t.Context()); err != nil || !voted() {
		t.Error("left alone, it did not vote:", err)
	}
}
