package user

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/phrase"
)

// askAboutPrivate warns of a private link before its relay is dialled. It waits only for someone who has just typed the command.
func askAboutPrivate(ctx context.Context, link string) error {
	if !panel.IsPrivate(link) || cli.Restarted() {
		return nil
	}
	l := phrase.OfTerminal()
	if fmt.Fprintln(os.Stderr, panel.RiskOfPrivate(l)); !isAttended() {
		return nil
	}
	fmt.Fprintln(os.Stderr, l.Say("Press Enter to go on, or Ctrl-C to stop."))
	answered := make(chan error, 1)
	go func() {
		_, err := bufio.NewReader(os.Stdin).ReadString('\n')
		answered <- err
	}()
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
