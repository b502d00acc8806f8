package user

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/uplink"
)

// If root replaced the file, a relay that runs as its own user could not read the
// new secret, and would go on serving the old link.
func TestRevokingKeepsTheKeyFileAndSoItsOwner(t *testing.T) {
	dir := t.TempDir()
	file := privateKeyFile(dir)
	old, err := cli.EnsureKey(file)
	if err != nil {
		t.Fatal(err)
	}
	before, _ := os.Stat(file)

	run(t.Context(), shareCommand, "--dir", dir, "--revoke") // It has no link to print, since this relay has never run.

	if secret, err := cli.ReadKey(file); err != nil || secret == old {
		t.Fatalf("the secret was not replaced: %v", err)
	}
	if after, _ := os.Stat(file); !os.SameFile(before, after) {
		t.Error("the file was replaced by one that belongs to whoever ran the command")
	}
}

func TestAnInterruptedInviteSaysSo(t *testing.T) {
	dir := t.TempDir()
	lock, err := cli.LockDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	os.Mkdir(filepath.Join(dir, "data"), 0o700)
	socket, done := controlSocket(dir, inviteSocket)
	defer done()
	ln, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			interrupt()
			<-t.Context().Done()
		}
	}()
	if err := run(ctx, inviteCommand, "--dir", dir); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestARefusedCommandMakesNoRelayPrivate(t *testing.T) {
	dir, link := t.TempDir(), uplink.Link{Enrollers: []string{"127.0.0.1:1"}}
	if err := run(t.Context(), relayCommand, "--dir", dir, "--private", "--carrier", "punch", link.String()); !strings.Contains(fmt.Sprint(err), "open port") {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(privateKeyFile(dir)); err == nil {
		t.Error("the relay is private from now on")
	}
}
