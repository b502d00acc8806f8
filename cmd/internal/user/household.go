package user

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/household"
	"example.com/hopscotch/internal/phrase"
)

var householdCommand = cli.Command{
	Name:    "household",
	Arg:     "[add|renew|remove|confirm NAME]...",
	Summary: "carry your family's phones, through WireGuard's app",
	Help: `While "hopscotch connect" runs, it carries the devices that you have added. They must
be on this machine's own wifi or network. It has not been tried with a real phone.

  hopscotch household               lists them, with what each has used
  hopscotch household add NAME      prints a device's settings, and on a terminal their
                                    QR code, for WireGuard's app to scan
  hopscotch household renew NAME    gives it new ones, and the old stop working
  hopscotch household remove NAME   cuts it off at once
  hopscotch household confirm NAME  lets it in, after the list has come from a backup

The settings are shown only once, and are for one device. Switch WireGuard off on
a phone BEFORE it leaves home: a provider can easily recognise its attempts to connect.
What it prints follows $LANG: English, Persian, Russian or Chinese.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, show := fs.Dir("client"), linkPrinter(fs)
		at := fs.String("address", "", "this machine's `IP` on the devices' network, if it has several")
		file := fs.String("file", "", "also write the settings to `FILE`, such as home.conf")
		asJSON := fs.Bool("json", false, "print the list as JSON")
		return func(ctx context.Context) error {
			request, l := householdRequest{Verb: strings.ToLower(cmp.Or(fs.Arg(0), "list")), At: *at}, phrase.OfTerminal()
			request.Name = []byte(strings.Join(fs.Args()[min(1, fs.NArg()):], " "))
			if !slices.Contains([]string{"list", "add", "renew", "remove", "confirm"}, request.Verb) {
				return cli.Usagef("write add, renew, remove or confirm, and then the device's name")
			}
			reply, err := askHousehold(ctx, *dir, request)
			switch {
			case err != nil:
				return err
			case reply.Networks != nil:
				return cli.Usagef("%s\n  --address %s", household.AdviceOnNetworks(l), strings.Join(reply.Networks, "\n  --address "))
			case reply.Card != nil:
				fmt.Fprintln(os.Stderr, strings.Join(reply.Card.Advice(l), "\n"))
				err = show(reply.Card.Config)
				if *file != "" {
					err = errors.Join(err, writeSecret(*file, reply.Card.File()))
				}
			case request.Verb == "list" && *asJSON:
				err = json.NewEncoder(os.Stdout).Encode(reply.Devices)
			case request.Verb == "list":
				printDevices(l, reply)
			}
			if reply.Error != "" {
				err = errors.Join(err, errors.New(reply.Error))
			}
			if reply.Stopped && len(reply.Devices) > 0 {
				fmt.Fprintln(os.Stderr, l.Say("Hopscotch is not connected, so no device is carried now."))
			}
			return err
		}
	},
}

func printDevices(l phrase.Language, reply householdReply) {
	if len(reply.Devices) == 0 && reply.Error == "" {
		fmt.Println(l.Say("No device has been added."))
	}
	for _, d := range reply.Devices {
		fmt.Printf("%s\n  %s\n", d.Name, strings.Join(d.Describe(l, time.Now()), "\n  "))
		if d.Unconfirmed {
			fmt.Println("  hopscotch household confirm", d.Name)
		}
	}
}

type householdRequest struct {
	Verb, At string
	Name     []byte // JSON would hide that a string is not UTF-8
}

type householdReply struct {
	Card     *household.Card
	Networks []string // to choose among
	Devices  []household.Device
	Error    string
	Stopped  bool
}

func (r householdRequest) answer(house *household.House) (reply householdReply) {
	var card household.Card
	var err error
	switch r.Verb {
	case "add":
		card, err = house.Add(string(r.Name), r.At)
	case "renew":
		card, err = house.Renew(string(r.Name), r.At)
	case "remove":
		err = house.Remove(string(r.Name))
	case "confirm":
		err = house.Confirm(string(r.Name))
	}
	if card.Config != "" {
		reply.Card = &card
	}
	if which, ok := errors.AsType[*household.WhichNetwork](err); ok {
		for _, n := range which.Networks {
			reply.Networks = append(reply.Networks, fmt.Sprintf("%-15v  # %s", n.Own(), n.Interface))
		}
	}
	devices, trouble := house.List()
	if r.Verb != "remove" {
		err = cmp.Or(err, trouble)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	reply.Devices, reply.Stopped = devices, !house.Serving()
	return reply
}

const householdSocket = "household"

func devicesFile(dir string) string { return filepath.Join(dir, "data", "devices") }

// devicesLock is held by whoever has that open. The directory's lock would not do, since "invite" can hold it for hours.
func devicesLock(dir string) *flock.Flock { return cli.NewLock(devicesFile(dir) + "-lock") }

// askHousehold has the running client answer, or answers itself if there is none.
func askHousehold(ctx context.Context, dir string, request householdRequest) (reply householdReply, err error) {
	// The client could not read a file of root's.
	err = cli.BecomeMaker(filepath.Dir(devicesFile(dir)))
	if errors.Is(err, os.ErrNotExist) {
		return reply, noIdentity(dir)
	} else if err != nil {
		return reply, err
	}
	lock := devicesLock(dir)
	defer lock.Close()
	for range 100 { // Its holder may be another command, or a client that is starting or stopping.
		alone, unlockable := lock.TryLock()
		if unlockable != nil {
			return reply, unlockable
		} else if alone {
			return request.answer(household.Open(devicesFile(dir))), nil
		}
		reply, err = askClient[householdReply](ctx, dir, householdSocket, request)
		if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "dial" || !host.Sleep(ctx, 100*time.Millisecond) {
			break
		}
	}
	return reply, err
}

// keepHousehold opens the list of devices, and answers "hopscotch household", until stop is called.
// A fault of the household's never keeps the machine itself offline.
func keepHousehold(ctx context.Context, p cli.Process) (house *household.House, stop func()) {
	host.MakeDir(filepath.Dir(devicesFile(p.Dir))) // If this or the lock fails, no device can be saved either.
	lock := devicesLock(p.Dir)
	lock.TryLockContext(ctx, 10*time.Millisecond)
	house = household.Open(devicesFile(p.Dir))
	devices, err := house.List()
	if err != nil {
		p.Log.Error("no device of the household is carried", "err", err)
	}
	if slices.ContainsFunc(devices, isUnconfirmed) {
		p.Log.Warn(`the list of devices is a copy, so they are not carried until you confirm them: see "hopscotch household"`)
	}
	stopAnswering := background(ctx, func(ctx context.Context) {
		serveRequests(ctx, p, householdSocket, func(_ context.Context, r householdRequest) householdReply { return r.answer(house) })
	})
	return house, func() {
		stopAnswering()
		lock.Close()
	}
}

func isUnconfirmed(d household.Device) bool { return d.Unconfirmed }

// carryHousehold does that until stop is called.
func carryHousehold(ctx context.Context, p cli.Process, house *household.House, user *client.Client) (stop func()) {
	return background(ctx, func(ctx context.Context) {
		house.Serve(ctx, household.Config{
			Tunnel: user.DialContext, Listen: p.Host.Sockets().ListenUDP,
			LifelineLeft: func() int64 { return 1e6 * int64(user.Status().LifelineMB) },
		})
	})
}

// background starts run. Stop ends its context, and waits for it.
func background(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
