package user

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/skip2/go-qrcode"
	"golang.org/x/term"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proto/ladder"
)

var inviteCommand = cli.Command{
	Name:    "invite",
	Summary: "give a friend one of your spare vouchers, so that they need no puzzle",
	Help: `Prints a link, and on a terminal its QR code, for "hopscotch connect". It works for
the first person who uses it, so send it privately. It lasts a week or more, unless the
network has shortened the life of vouchers. They get a relay of their own:
neither of you learns the other's. Unless your client is running and has earned a
spare since it started, this waits for a puzzle to be solved. Each run gives away
another voucher. If one is cut short, its puzzle begins again, and
--again shows the last link that was made, which may be an earlier run's.

If a flood of puzzles keeps newcomers waiting, try --effort 16, and then 64 or 256.
That can take hours, and counts towards the --puzzle-cap that you need if you are blocked.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h, show := fs.Dir("client"), fs.ClientHost(), linkPrinter(fs)
		effort := fs.Int("effort", 1, "give a voucher that is worth `N` ordinary puzzles: 1, 16, 64 or 256")
		puzzleCap := fs.Duration("puzzle-cap", ladder.DailyCap, "spend at most this `TIME` on puzzles in a day; a running client keeps to its own")
		// Recovers a link that was lost, without giving a second voucher. Off, since a link works for one person only; use it
		// after a run was cut short. Gain not measured; journal 515.
		again := fs.Bool("again", false, "give nothing away, and show the last link, if it was made within a day")
		return func(ctx context.Context) error {
			if *again {
				return showAgain(*dir, h, show)
			}
			if report, err := progress.ReadReport(*dir); err == nil && !report.Running {
				if err := pressConnect(*dir); err != nil {
					return err
				}
			}
			fmt.Fprintln(os.Stderr, "Taking a spare voucher. If there is no new one, a puzzle must be solved first.")
			invite := askRunningClient
			if !cli.DirInUse(*dir) {
				invite = func(ctx context.Context, dir string, effort int) (string, error) {
					return inviteAlone(ctx, dir, h, effort, *puzzleCap)
				}
			}
			link, err := invite(ctx, *dir, *effort)
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			return show(link)
		}
	},
}

// linkPrinter declares --png, and returns a function that shows a link.
func linkPrinter(fs *cli.Flags) func(link string) error {
	png := fs.String("png", "", "also write the QR code to `FILE`")
	return func(link string) error {
		if _, err := fmt.Println(link); err != nil {
			return fmt.Errorf("cannot print the link: %w", err)
		}
		code, err := qrcode.New(link, qrcode.Low)
		if err != nil {
			return fmt.Errorf("that works, but has no QR code: %w", err)
		}
		if width, _, err := term.GetSize(int(os.Stdout.Fd())); err == nil && width >= len(code.Bitmap()) {
			fmt.Print(code.ToSmallString(false))
		} else if err == nil {
			fmt.Fprintf(os.Stderr, "That works, but its QR code needs a window %d columns wide. Next time, --png can save it as a picture.\n", len(code.Bitmap()))
		}
		if *png == "" {
			return nil
		}
		picture, err := code.PNG(-6) // pixels to a module
		return errors.Join(err, writeSecret(*png, picture))
	}
}

// writeSecret also keeps others from reading a file that was there before. It can write to a pipe or a device.
func writeSecret(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		os.Chmod(path, 0o600) // Some file systems have no modes.
	}
	return os.WriteFile(path, data, 0o600)
}

func showAgain(dir string, h *host.Host, show func(link string) error) error {
	c, err := openClient(dir, clientConfig(client.ReadOnly(clientStore(dir)), h))
	if err != nil {
		return err
	}
	defer c.Close()
	link := c.LastInvitation()
	if link == "" {
		return errors.New("no invitation has been made in the last day")
	}
	fmt.Fprintln(os.Stderr, "This is the last link that was made. If you have already sent it to someone, make another.")
	return show(link)
}

func inviteAlone(ctx context.Context, dir string, h *host.Host, effort int, puzzleCap time.Duration) (string, error) {
	// The client could not read a wallet of root's. It made the wallet's folder, but may not own dir.
	if err := cli.BecomeMaker(filepath.Join(dir, "data")); errors.Is(err, os.ErrNotExist) {
		return "", noIdentity(dir)
	} else if err != nil {
		return "", err
	}
	if err := useOwnLine(h); err != nil {
		return "", err
	}
	lock, err := cli.LockDir(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	progress.ReportStopped(dir)
	cfg := clientConfig(clientStore(dir), h)
	cfg.PuzzleCap = max(puzzleCap, time.Nanosecond) // Zero would mean the default.
	c, err := openClient(dir, cfg)
	if err != nil {
		return "", err
	}
	defer c.Close()
	return c.Invite(ctx, effort)
}

// Only a running client may change its wallet. So "invite" sends it the effort.
const inviteSocket = "invite"

type inviteReply struct{ Link, Error string }

func askRunningClient(ctx context.Context, dir string, effort int) (string, error) {
	reply, err := askClient[inviteReply](ctx, dir, inviteSocket, effort)
	if err == nil && reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply.Link, err
}

// serveInvitations answers askRunningClient until ctx ends. No voucher is taken for someone who has stopped waiting.
func serveInvitations(ctx context.Context, p cli.Process, c *client.Client) {
	serveRequests(ctx, p, inviteSocket, func(ctx context.Context, effort int) inviteReply {
		link, err := c.Invite(ctx, effort)
		if err != nil {
			return inviteReply{Error: err.Error()}
		}
		return inviteReply{Link: link}
	})
}
