// Hopscotchd is for those who found and run a Hopscotch network. It has every
// command of hopscotch too, so that one program can run a whole network.
package main

import (
	"slices"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/cmd/internal/launcher"
	"example.com/hopscotch/cmd/internal/setup"
	"example.com/hopscotch/cmd/internal/user"
)

func main() {
	cli.Program{
		Name:  "hopscotchd",
		About: "Hopscotch gets people past a censor through volunteers' relays. This program runs its servers.",
		Commands: slices.Concat([]cli.Command{launcher.Demo, launcher.Standalone}, setup.Commands, []cli.Command{
			councilCommand, gatewayCommand, portalCommand, lifelineCommand, nodeCommand,
			keygenCommand, foundCommand, showCommand, linkCommand, fetchCommand, frontsCommand, amendCommand, approveCommand, restoreCommand, confirmTimeCommand, drainCommand,
			publishCommand, handoutCommand,
		}, user.Commands),
	}.Main()
}
