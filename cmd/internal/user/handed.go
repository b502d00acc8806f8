package user

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/update"
)

// ownLink returns the one that "hopscotchd handout" has put in this program, unless the person in dir has chosen otherwise.
func ownLink(dir string) string {
	link, _ := update.LinkIn(self.Path)
	if link == "" || !client.Suits(link, clientStore(dir)) {
		return ""
	}
	return link
}

func usedLinkFile(dir string) string { return filepath.Join(dir, "data", "handed-link") }

// handedLink is ownLink, until that has once led to a connection. The client then has newer fronts, and the link's may have been sold.
func handedLink(dir string) string {
	link := ownLink(dir)
	used, _ := os.ReadFile(usedLinkFile(dir))
	saved, _ := clientStore(dir).Load()
	if string(used) == link && len(saved) > 0 {
		return ""
	}
	return link
}

// noteHandedLink waits for a client to connect, and then notes that the program's link has done its work.
func (c *connection) noteHandedLink(ctx context.Context, dir string, user *client.Client) error {
	link := ownLink(dir)
	for link != "" && link == c.link && host.Sleep(ctx, time.Second) {
		if user.Status().Phase == client.Connected {
			host.WriteFile(usedLinkFile(dir), []byte(link), 0o600) // If that fails, it is used again.
			break
		}
	}
	return nil
}

// linkFor returns the link that a command goes by: the one that it was given, or else the program's own.
func linkFor(dir, given string) string { return cmp.Or(given, handedLink(dir)) }

// originOf says which network the page's Connect would lead to, and how to leave a private relay.
func originOf(dir string) panel.Origin {
	network, private, _ := client.Joined(clientStore(dir))
	origin := panel.Origin{Network: network}
	link, _ := update.LinkIn(self.Path)
	switch handed, err := record.ParseLink(link); {
	case err != nil:
	case network == "":
		origin.Network, origin.Handed = handed.Network.String(), true
	case private && network == handed.Network.String():
		origin.PublicLink = link
	}
	return origin
}

// connectAtOnce presses the page's Connect, for a program that was handed out or has just updated itself.
// Anyone can put a link after the program, so a network that the person has never reached waits for their own press.
func connectAtOnce(dir string, press func(url.Values)) {
	if !originOf(dir).Handed && (ownLink(dir) != "" || cli.Restarted()) {
		press(url.Values{"do": {"connect"}})
	}
}

// runningLinkFile tells a program that is opened later whether the running one has its link.
func runningLinkFile(dir string) string { return filepath.Join(dir, "data", "running-link") }

func noteRunningLink(dir string) {
	os.Remove(runningLinkFile(dir))
	if link := ownLink(dir); link != "" {
		host.WriteFile(runningLinkFile(dir), []byte(link), 0o600) // If that fails, opening the program again restarts it.
	}
}

// couldDoBetter reports whether this program has a link that the running one lacks, and that one is getting nowhere.
func couldDoBetter(dir string) bool {
	link := handedLink(dir)
	its, _ := os.ReadFile(runningLinkFile(dir))
	report, err := progress.ReadReport(dir)
	return link != "" && link != string(its) && err == nil && report.Phase != client.Connected && report.Phase != client.Solving
}

// takeOver has the running page quit, and waits for that.
func takeOver(ctx context.Context, dir string) error {
	statuspage.Press(ctx, dir, "quit")
	for range 100 {
		if !cli.DirInUse(dir) {
			return nil
		}
		host.Sleep(ctx, 100*time.Millisecond)
	}
	return errors.New("another copy of Hopscotch is running, and lacks this one's link: end it, and open this one again")
}
