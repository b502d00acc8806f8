package user

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proxy/pt"
	"example.com/hopscotch/internal/update"
)

// A client beats whenever it can say how it is. A relay beats only while it has a portal or rests, since nobody may be watching it.
const (
	clientPatience, clientProbation = 30 * time.Second, 5 * time.Minute
	relayPatience, relayProbation   = 5 * time.Minute, time.Hour
)

// wasConnected is nil unless this version has taken over from one that has failed.
var wasConnected *bool

// HandOver is the [cli.Program.HandOver] of the users' program. It does not repeat a command that has panicked, which may be half done.
func HandOver(ctx context.Context, dir string) (status int, done bool) {
	successor := self.Successor()
	if dir != "" && !self.OnTrial() && !cli.DirInUse(dir) { // A client that runs has its wallet in memory. No error is worth refusing the command.
		if successor != "" {
			prepare(dir)
		} else {
			recoverWallet(dir)
		}
	}
	if successor == "" {
		return 0, false
	}
	status, done = cli.HandOver(ctx, successor, self.Path)
	if status == update.ExitPanic {
		self.Crashed()
		fmt.Fprintln(os.Stderr, "hopscotch:", cmp.Or(self.Setback(), errors.New("the new version has crashed; the old one is beside it")))
	}
	return status, done
}

// Keep is the [cli.Program.Keep] of the users' program.
func Keep(ctx context.Context, role string, fs *cli.Flags, own func() int) (status int) {
	dir, underTor := fs.Lookup("dir").Value.String(), pt.Managed(os.Getenv)
	if underTor && dir == cli.DefaultDir(role) {
		dir = filepath.Join(os.Getenv("TOR_PT_STATE_LOCATION"), pt.Method)
	}
	if self.TakesReleases() != nil || self.OnTrial() {
		return own()
	}
	k, v := keeperOf(role, dir, fs), update.Verdict{Unkept: true}
	if !cli.DirInUse(dir) { // Otherwise it will only open the page, or be refused.
		v = self.Keep(ctx, k)
	}
	switch {
	case v.Unkept:
		status, done := HandOver(ctx, dir)
		if done {
			return status
		}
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
	report, _ := progress.ReadReport(dir)
	if v.Ran {
		wasConnected = &report.Running
	}
	if !v.Doubtful {
		return own()
	}
	pardon := sync.OnceFunc(self.Pardon)
	waiting := time.AfterFunc(k.Patience, func() {
		if !update.HasLived() {
			pardon()
		}
	})
	status = own()
	if waiting.Stop() && (status != 0 || !update.HasLived()) {
		pardon()
	}
	return status
}

func keeperOf(role, dir string, fs *cli.Flags) update.Keeper {
	k := update.Keeper{
		Patience: clientPatience, Probation: clientProbation, IsRelay: role == "relay",
		Prepare: func() error { return prepare(dir) }, Start: cli.StartChild, Stop: cli.StopChild,
		// Another copy may have been opened at the same moment, and have got the folder.
		Clean: func(ended *os.ProcessState) bool { return cli.AskedToEnd(ended) || cli.DirInUse(dir) },
	}
	if k.IsRelay { // A short spread shortens all waits.
		spread, _ := time.ParseDuration(fs.Lookup("auto-update-within").Value.String())
		k.Patience, k.Probation = min(relayPatience, max(clientPatience, spread/4)), min(relayProbation, spread/4)
	}
	return k
}

// beatForPage returns a function that notes how the page's client has ended, or with nil that one starts.
// A version that cannot run from its own wallet is as good as hung.
func beatForPage(ctx context.Context, dir string, page *panel.Panel) (ended func(panel.Choice, error)) {
	var broken atomic.Bool
	go update.Beat(ctx, func() bool {
		page.Settle()
		page.Page(phrase.English) // These return unless something has hung.
		return !broken.Load()
	})
	return func(choice panel.Choice, err error) {
		saved, _ := clientStore(dir).Load()
		broken.Store(err != nil && choice == panel.Choice{} && len(saved) > 0)
	}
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

// prepare readies a client's folder for the version on trial. The wallet's copy is durable when it returns nil, and is
// never replaced by one that this version cannot read.
func prepare(dir string) error {
	saved, usable, err := readWallet(clientStore(dir))
	if !usable {
		return err
	}
	lock, err := cli.LockDir(dir) // It also refuses root another user's folder.
	if err != nil {
		return err
	}
	defer lock.Close()
	progress.ReportStopped(dir) // So a report that says otherwise is that version's.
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
