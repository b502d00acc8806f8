package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
)

// idle enrols relays at one portal of the demo, whose council is real, and then
// measures that portal while nobody uses them. The relays run in this process.
func idle() {
	// Every relay is sent a new status while it settles, and so learns of the portal's size.
	const relays, settle, measured = 2500, 5 * time.Minute, 2 * time.Minute
	d := startDemo()
	defer d.stop()
	first := d.all("portal")[0]
	portal := process{&exec.Cmd{Process: must(os.FindProcess(first.PID))}}
	link := d.volunteersLink()
	link.Enrollers = []string{first.Addrs["enroller"]}

	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(relay.ErrVanish)
	var enrolled sync.WaitGroup
	for i := range relays {
		enrolled.Add(1)
		done := sync.OnceFunc(enrolled.Done)
		// The council takes only so many relays from one /16.
		listen := fmt.Sprintf("127.%d.%d.1:0", 100+i%100, 100+i/100)
		go relay.Run(ctx, relay.Config{Seed: record.NewSeed(), Link: link, Listen: listen, Hooks: relay.Hooks{Status: func(s relay.Status) {
			if s.State == relay.Reserve || s.State == relay.Serving {
				done()
			}
		}}})
		time.Sleep(10 * time.Millisecond)
	}
	enrolled.Wait()
	time.Sleep(settle)

	fmt.Printf("portal %d has %d relays; measuring for %v\n", first.PID, relays, measured)
	before := portal.cpu()
	time.Sleep(measured)
	used := portal.cpu() - before
	fmt.Printf("%.1f CPU seconds, %.3f cores, %.0f MiB\n", used.Seconds(), float64(used)/float64(measured), portal.mebibytes())
}

// volunteersLink returns the link that the demo's own relays were started with.
func (d *demo) volunteersLink() uplink.Link {
	cmdline := must(os.ReadFile(filepath.Join("/proc", fmt.Sprint(d.all("relay")[0].PID), "cmdline")))
	args := strings.Split(string(cmdline), "\x00")
	isLink := func(arg string) bool { return strings.HasPrefix(arg, "hopscotch-relay://") }
	return must(uplink.ParseLink(args[slices.IndexFunc(args, isLink)]))
}
