package main

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/server/releases"
	"example.com/hopscotch/internal/update"
)

// releaseKeyFlag declares --release-key, which replaces the keys that are built in.
func releaseKeyFlag(fs *cli.Flags, keys *update.Keys) {
	*keys = update.BuiltIn()
	fs.Func("release-key", "take releases that are signed by the SSH keys with these `FINGERPRINTS` (default those that it was built with)", func(s string) error {
		*keys = strings.Fields(strings.ReplaceAll(s, ",", " "))
		if slices.ContainsFunc(*keys, func(k string) bool { return !strings.HasPrefix(k, "SHA256:") }) {
			return errors.New(`write each as "ssh-keygen -l" does, with "SHA256:" at its start`)
		}
		return nil
	})
}

// releaseFlags declares those of a server that keeps a copy of the release. A door is one that strangers can ask.
func releaseFlags(fs *cli.Flags, cfg *releases.Config, door bool) {
	*cfg = releases.Defaults
	releaseKeyFlag(fs, &cfg.Keys)
	fs.Func("release-every", "ask the gateways for a newer release about once in this `TIME` (default 5m)", func(s string) (err error) {
		cfg.Every, err = time.ParseDuration(s)
		if err != nil || cfg.Every <= 0 {
			return errors.New("write a time above zero, such as 5m")
		}
		return nil
	})
	if door {
		fs.Size(&cfg.Daily, "release-daily", "spend at most `SIZE` a day on handing out releases, with 12KB for each request; \"none\" hands out none (default 20GB)")
	}
}

// openRelease reads and verifies a .update file.
func openRelease(ctx context.Context, keys update.Keys, path string) (*update.Fetcher, *update.Release, error) {
	if len(keys) == 0 {
		return nil, nil, cli.Usagef("this program was not built as a release, so say whose to take with --release-key")
	}
	f, err := update.FromFile(ctx, keys, path)
	if err != nil {
		return nil, nil, err
	}
	r, err := f.Newest(ctx, "", false)
	if r == nil {
		return nil, nil, fmt.Errorf("%s is no release that this program takes: %w", path, err)
	}
	return f, r, nil
}

// nameRelease has an amendment name the release in a file.
func nameRelease(ctx context.Context, n *record.Network, next *record.Roster, keys update.Keys, path string) error {
	_, r, err := openRelease(ctx, keys, path)
	if err != nil {
		return err
	}
	next.NameRelease(r.Version(), r.Index())
	if len(founding.Changes(n.Roster(), next)) == 0 {
		return founding.ErrUnchanged
	}
	return n.Follows(*next)
}

var publishCommand = cli.Command{
	Name:    "publish",
	Arg:     "FILE",
	Summary: "offer a release to all users and relays, through the network",
	Help: `Run this on one gateway, with a release's .update file. It needs no restart. The other
gateways, the lifelines and the portals check its signature and copy it, usually within an hour.
It cannot be taken back, but a newer version replaces it. If a server cannot copy it, run
this there too, with that server's --dir.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir := fs.String("dir", "/var/lib/hopscotch/gateway", "the server's `DIR`")
		var keys update.Keys
		releaseKeyFlag(fs, &keys)
		return func(ctx context.Context) error {
			f, r, err := openRelease(ctx, keys, fs.Arg(0))
			if err != nil {
				return err
			}
			_, err = os.Stat(cli.KeyFile(*dir))
			if err != nil {
				return fmt.Errorf("no server runs in %s; give a gateway's --dir: %w", *dir, err)
			}
			err = cli.BecomeOwner(*dir)
			if err == nil {
				err = releases.Publish(ctx, f, *dir)
			}
			switch {
			case err != nil:
				return err
			case cli.DirInUse(*dir):
				fmt.Printf("Published %s.\n", r.Version())
			default:
				fmt.Printf("Stored %s, but the server is not running. It will offer that once it is started.\n", r.Version())
			}
			fmt.Println(`Programs install it only once the council has named it. If it has not, run "hopscotchd amend --release FILE".`)
			return nil
		}
	},
}

var handoutCommand = cli.Command{
	Name:    "handout",
	Arg:     "FILE LINK OUT",
	Summary: "put your network's link in a release, so that a user only opens it",
	Help: `Writes one file for each system into the folder OUT, from a release's .update FILE and your
users' hopscotch:// LINK. Each is the signed program, followed by the link. Opening it connects,
unless the user has another network. It needs no release key, and keeps the link when it updates.

Whoever gets a file learns your network's name and the fronts in it, and that its holder wants
Hopscotch. So it has only half of the link's fronts, drawn at random: run this once for each
channel that you hand files out by. Whoever runs one learns the other public fronts, as any user does.`,
	Setup: func(fs *cli.Flags) cli.Action {
		fronts := fs.Int("fronts", 0, "put in `N` of the link's fronts (default half)")
		var keys update.Keys
		releaseKeyFlag(fs, &keys)
		return func(ctx context.Context) error {
			link, err := record.ParseLink(fs.Arg(1))
			if err != nil {
				return cli.Usagef("give the users' hopscotch:// link, since other kinds are secrets: %w", err)
			}
			all := len(link.Gateways)
			if *fronts < 0 || *fronts > all {
				return cli.Usagef("--fronts must be from 1 to %d for this link", all)
			} else if *fronts == 0 {
				*fronts = (all + 1) / 2
			}
			link.Gateways = someFronts(link.Gateways, *fronts)
			f, r, err := openRelease(ctx, keys, fs.Arg(0))
			if err == nil {
				err = handOut(ctx, f, r, link.String(), fs.Arg(2))
			}
			if err == nil {
				fmt.Printf("They name %d of the link's %d fronts.\n", *fronts, all)
			}
			return err
		}
	},
}

// someFronts draws n, from different gateways. A link does not say whose a front is, but has one of each gateway in turn.
func someFronts(fronts []record.Gateway, n int) []record.Gateway {
	var first, rest []record.Gateway
	start := rand.N(max(1, len(fronts)))
	for _, front := range slices.Concat(fronts[start:], fronts[:start]) {
		if slices.ContainsFunc(first, func(g record.Gateway) bool { return g.URL == front.URL }) {
			rest = append(rest, front)
		} else {
			first = append(first, front)
		}
	}
	return append(first, rest...)[:n]
}

func handOut(ctx context.Context, f *update.Fetcher, r *update.Release, link, out string) error {
	return f.EachProgram(ctx, r, func(b update.Build, file []byte) error {
		name := filepath.Join(out, strings.ReplaceAll(b.Name+"-"+b.System, "/", "-"))
		file = update.WithLink(file, link)
		if strings.HasPrefix(b.System, "windows/") {
			name += ".exe"
		} else {
			name, file = name+".zip", zipProgram(b.Name, file)
		}
		err := host.WriteFile(name, file, 0o644)
		if err == nil {
			fmt.Println(name)
		}
		return err
	})
}

// zipProgram keeps a program's right to run, which a bare file loses when it is sent. Nothing in it can fail, as it writes to memory.
func zipProgram(name string, program []byte) []byte {
	var b bytes.Buffer
	archive, header := zip.NewWriter(&b), &zip.FileHeader{Name: name, Method: zip.Deflate}
	header.SetMode(0o755)
	w, _ := archive.CreateHeader(header)
	w.Write(program)
	archive.Close()
	return b.Bytes()
}
