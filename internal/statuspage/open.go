package statuspage

import (
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/pkg/browser"
)

// browserStart is how long a slow machine may take to start its browser.
const browserStart = 30 * time.Second

// Open shows the page of the process that runs in dir, in the user's browser. It returns once that has had time to start.
//
// Other users could read the page's secret in the browser's arguments. So the browser is given a private file that leads
// to the page. That is in the home directory, since a browser in a sandbox may read no hidden or temporary one.
func Open(ctx context.Context, dir string) error {
	home, _ := os.UserHomeDir() // Without one, the temporary directory is used.
	file, err := os.CreateTemp(home, "page-*.html")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = fmt.Fprintf(file, `<!doctype html><meta http-equiv="refresh" content="0;url=%s">`, html.EscapeString(URL(dir)))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() { // It may return at once, or only when the browser is closed.
		browser.Stdout, browser.Stderr = nil, nil
		if err := browser.OpenFile(file.Name()); err != nil {
			failed <- err
		}
	}()
	select {
	case err = <-failed:
	case <-time.After(browserStart):
	case <-ctx.Done():
	}
	return err
}

// Press presses a button on the page of the process that runs in dir. The caller must see for itself whether that has worked.
func Press(ctx context.Context, dir, button string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, URL(dir), strings.NewReader(url.Values{"do": {button}}.Encode()))
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if answer, err := new(http.Transport).RoundTrip(request); err == nil { // It heeds no proxy.
		answer.Body.Close()
	}
}
