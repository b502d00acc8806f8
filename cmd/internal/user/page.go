package user

import (
	"fmt"
	"os"

	"golang.org/x/term"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/statuspage"
)

func pageFlag(fs *cli.Flags) *bool {
	return fs.Bool("page", true, "serve a status page to this machine alone; \"hopscotch status\" prints its address")
}

// servePage serves a status page, if it is wanted, until stop is called. The process carries on without one.
func servePage(p cli.Process, wanted bool, current func() statuspage.Page) (stop func()) {
	if !wanted {
		statuspage.Forget(p.Dir)
		return func() {}
	}
	server, err := statuspage.Serve(p.Dir, current)
	if err != nil {
		p.Log.Warn("cannot serve the status page", "err", err)
		return func() {}
	}
	if term.IsTerminal(int(os.Stdout.Fd())) { // The address is a secret, so it stays out of logs.
		fmt.Println("Status page:", statuspage.URL(p.Dir))
	}
	return func() { server.Close() }
}
