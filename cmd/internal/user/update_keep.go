package user

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy/pt"
	"example.com/hopscotch/internal/update"
)

// A client beats whenever it can say how it is. A relay beats only while it has a portal, since nobody may be watching it.
const (
	clientPatience, clientProbation = 30 * time.Second, 5 * time.Minute
	relayPatience, relayProbation   = 5 * time.Minute, time.Hour
)

// Successor is the [cli.Program.Successor] of the users' program.
func Successor() string { return self.Successor() }

// Keep is the [cli.Program.Keep] of the users' program.
func Keep(ctx context.Context, role string, fs *cli.Flags, own func() int) (status int) {
	dir, underTor := fs.Lookup("dir").Value.String(), pt.Managed(os.Getenv)
	if underTor && dir == cli.DefaultDir(role) {
		dir = filepath.Join(os.Getenv("TOR_PT_STATE_LOCATION"), pt.Method)
	}
	if self.TakesReleases() != nil || self.OnTrial() {
		return own()
	}
	v := update.Verdict{Unkept: self.Successor()}
	if !cli.DirInUse(dir) { // Otherwise it will only open the page, or be refused.
		v = self.Keep(ctx, keeperOf(role, dir, fs))
	}
	status, done := cli.HandOver(v.Unkept)
	switch {
	case done:
		return status
	case v.Ended != nil:
		return cli.EndLike(v.Ended, self.Path)
	case v.Proved != nil:
		os.RemoveAll(string(walletCopy(dir)))
		return cli.Follow(ctx, v.Proved, v.Done, self.Path)
	case v.Failure != nil:
		fmt.Fprintln(os.Stderr, "hopscotch:", v.Failure)
	}
	cli.ForgetChild()
	err := recoverWallet(dir)
	if err != nil {
		fmt.Fprintln(os.Stderr, "hopscotch: cannot put back the wallet from before the update:", err)
		return 1
	}
	if v.Ran && (ctx.Err() != nil || underTor) { // Tor takes one greeting from a process, and starts another.
		return 1
	}
	began := time.Now()
	status = own()
	if v.Ran && status != 0 && time.Since(began) < clientPatience {
		self.Pardon()
	}
	return status
}

func keeperOf(role, dir string, fs *cli.Flags) update.Keeper {
	k := update.Keeper{Patience: clientPatience, Probation: clientProbation, Prepare: func() error { return copyWallet(dir) }, Start: cli.StartChild, Clean: cli.AskedToEnd}
	if role == "relay" { // A short spread shortens all waits.
		spread, _ := time.ParseDuration(fs.Lookup("auto-update-within").Value.String())
		k.Patience, k.Probation = min(relayPatience, max(clientPatience, spread/4)), min(relayProbation, spread/4)
	}
	return k
}

// walletCopy has the wallet as it was when the version on trial was last started.
func walletCopy(dir string) client.Dir {
	return client.Dir(filepath.Join(dir, "data", "before-update"))
}

// readWallet returns a wallet, and whether it is one that this version can use.
func readWallet(s client.Store) (saved []byte, usable bool, err error) {
	saved, err = s.Load()
	return saved, err == nil && len(saved) > 0 && client.Reads(saved), err
}

// copyWallet is durable when it returns nil. It never replaces the copy by one that this version cannot read.
func copyWallet(dir string) error {
	saved, usable, err := readWallet(clientStore(dir))
	if !usable {
		return err
	}
	lock, err := cli.LockDir(dir) // It also refuses root another user's folder.
	if err != nil {
		return err
	}
	defer lock.Close()
	return walletCopy(dir).Save(saved)
}

// recoverWallet is for this version's own run. The wallet that a failed version leaves has the newest vouchers, so it stays
// if it can be read. Otherwise it is set aside, and the copy takes its place.
func recoverWallet(dir string) error {
	before, hasCopy, _ := readWallet(walletCopy(dir))
	if !hasCopy || cli.DirInUse(dir) {
		return nil
	}
	lock, err := cli.LockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	left, usable, err := readWallet(clientStore(dir))
	if err == nil && !usable && len(left) > 0 {
		err = host.WriteFile(filepath.Join(dir, "data", "wallet-of-failed-version"), left, 0o600)
	}
	if err == nil && !usable {
		err = clientStore(dir).Save(before)
	}
	if err == nil {
		os.RemoveAll(string(walletCopy(dir)))
	}
	return err
}
