package user

import (
	"context"
	"errors"
	"fmt"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/household"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/update"
)

var pageCommand = cli.Command{
	Name:    "page",
	Summary: "open a page in your browser, to connect, browse and invite a friend",
	Help: `This is what "hopscotch" does with no command. It stays disconnected until you press
Connect, and then runs as "hopscotch connect" does. One that was handed out with a link asks only
the first time. If a client is already running in --dir, its page is opened instead.

The page's address is a secret: whoever on this machine has it can press the buttons.`,
	Setup: func(fs *cli.Flags) cli.Action {
		run := fs.Process("client", declareConnection(fs).runPanel)
		return func(ctx context.Context) error {
			dir := fs.Lookup("dir").Value.String()
			if !cli.DirInUse(dir) || statuspage.URL(dir) == "" {
				return run(ctx)
			}
			if !couldDoBetter(dir) {
				showPage(ctx, dir)
				return nil
			}
			if err := takeOver(ctx, dir); err != nil {
				return err
			}
			return run(ctx)
		}
	},
}

func (c *connection) runPanel(ctx context.Context, p cli.Process) error {
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	var closeHouse func()
	c.house, closeHouse = keepHousehold(ctx, p)
	defer closeHouse()
	controls := &panel.Panel{Quit: quit, Now: p.Host.Now, Lasting: []panel.Part{household.NewPart(c.house)}}
	controls.Origin = func() panel.Origin { return originOf(p.Dir) }
	controls.Run = func(ctx context.Context, choice panel.Choice, started func(panel.Client, string, ...panel.Part)) error {
		defer progress.ReportStopped(p.Dir)
		chosen := *c
		chosen.link, chosen.overDNS = choice.Link, c.overDNS || dnsConsent(choice.OverDNS)
		chosen.started, chosen.withoutTLS = started, c.withoutTLS || choice.WithoutTLS
		return chosen.run(ctx, p)
	}
	progress.ReportStopped(p.Dir)
	noteRunningLink(p.Dir)
	defer controls.Close()
	defer statuspage.Serve(p.Dir, controls.Page, controls.Press)()
	if statuspage.URL(p.Dir) == "" {
		return errors.New(`there is no page to open; "hopscotch connect LINK" needs none`)
	}
	go update.Beat(ctx, func() bool {
		controls.Page(phrase.English) // It returns unless the page or its client has hung.
		return true
	})
	connectAtOnce(p.Dir, controls.Press)
	showPage(ctx, p.Dir)
	<-ctx.Done()
	return nil
}

func showPage(ctx context.Context, dir string) {
	fmt.Printf("Hopscotch's page is at %s\nRun \"hopscotch help\" for its commands.\n", statuspage.URL(dir))
	if err := statuspage.Open(ctx, dir); err != nil {
		fmt.Printf("Open that address in your browser, which could not be started: %v\n", err)
	}
}
