package user

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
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

// connectAtOnce presses the page's Connect, for a program that was handed out or has just updated itself.
func connectAtOnce(dir string, press func(url.Values)) {
	if ownLink(dir) != "" || cli.Restarted() {
		press(url.Values{"do": {"connect"}, "text": {handedLink(dir)}})
	}
}
