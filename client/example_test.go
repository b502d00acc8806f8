package client_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"

	"example.com/hopscotch/client"
)

// Fetch a page through a Hopscotch network.
func Example() {
	c, err := client.New(client.Config{
		Link:     os.Getenv("HOPSCOTCH_LINK"),
		Store:    client.Dir("hopscotch-state"),
		OnStatus: func(s client.Status) { fmt.Fprintln(os.Stderr, s.Phase, s.Reason) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	web := &http.Client{Transport: &http.Transport{DialContext: c.DialContext}}
	page, err := web.Get("https://example.com/")
	if err != nil {
		log.Fatal(err)
	}
	defer page.Body.Close()
	io.Copy(os.Stdout, page.Body)
}
