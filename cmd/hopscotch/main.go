// Hopscotch gets people past a censor through volunteers' relays, while
// limiting how many of those relays the censor can learn. This program is for
// users and volunteers. It links none of the servers, which are in hopscotchd.
package main

import (
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/cmd/internal/user"
)

func main() {
	cli.Program{
		Name:      "hopscotch",
		About:     "Hopscotch gets people past a censor through volunteers' relays.\nServers, and the demo, are in the program hopscotchd.",
		Commands:  user.Commands,
		Default:   "page",
		Successor: user.Successor,
		Keep:      user.Keep,
	}.Main()
}
