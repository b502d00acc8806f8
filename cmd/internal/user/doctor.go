package user

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/progress"
)

var doctorCommand = cli.Command{
	Name:    "doctor",
	Arg:     "[LINK]",
	Summary: "find the step at which getting online fails",
	Help: `Tries each step that "hopscotch connect" takes, also while that is running, and says which
fails. It needs the link only if you have never connected, and none came with the program.
It solves no puzzle, and changes nothing. It exits with 1 if it found no way online.

What it prints has no address, name or secret, so you can send it to whoever helps you.
It does show that you use Hopscotch.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h := fs.Dir("client"), fs.ClientHost()
		link := fs.String("link", "", "the `LINK`, for a config file or the environment, where other users cannot see it")
		var overDNS dnsConsent
		overDNS.declare(fs)
		return func(ctx context.Context) (err error) {
			if err := useOwnLine(h); err != nil {
				return err
			}
			cfg := clientConfig(client.ReadOnly(clientStore(*dir)), h)
			cfg.Link = linkFor(*dir, cmp.Or(fs.Arg(0), *link))
			if cfg.OverDNS, err = overDNS.resolver(h); err != nil {
				return err
			}
			fmt.Println("hopscotch", cli.Version(), "on", runtime.GOOS)
			ok, err := client.Examine(ctx, cfg, func(f client.Finding) {
				if f.Fault == "" {
					fmt.Println("ok   ", f.Step)
				} else if ctx.Err() == nil {
					fmt.Printf("FAILS %s: %s\n", f.Step, f.Fault)
				}
			})
			if r, _ := progress.ReadReport(*dir); err == nil && ok && r.SitesSilent && cli.DirInUse(*dir) {
				fmt.Println("FAILS sites: hardly any that the running client has lately dialled has answered")
				return errors.New("your relay works, but either those sites or the portal behind it do not")
			}
			if err == nil && !ok {
				return errors.New("no way online was found: unless a step above says why, try another network or, if no gateway answers, a newer link")
			}
			return err
		}
	},
}
