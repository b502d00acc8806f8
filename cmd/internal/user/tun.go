package user

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"time"

	"golang.org/x/term"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/device/capture"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/tunnel"
)

const wayBack = `run "sudo hopscotch connect --tun" again, or "sudo hopscotch tun-off" to go online without the tunnel`

var errKeptOffline = errors.New(`this machine is kept offline, so that nothing leaks, since "connect --tun" has ended, and not by Ctrl-C: ` + wayBack)

var errUnsealed = errors.New(`an interface lacks the filter of "connect --tun", so any guest that is bridged to it may be online WITHOUT the tunnel`)

var tunOffCommand = cli.Command{
	Name:    "tun-off",
	Summary: "get the network back after \"connect --tun\" was killed",
	Help: `If "hopscotch connect --tun" ends other than by Ctrl-C, the machine stays offline, so that
nothing leaks. This puts its routes and firewall back. Your provider then sees
what every program does. It needs root.`,
	Setup: func(*cli.Flags) cli.Action {
		return func(context.Context) error { return release() }
	},
}

var tunHoldCommand = cli.Command{
	Name:    "tun-hold",
	Summary: "stay offline until \"connect --tun\" or \"tun-off\"",
	Help: `systemd runs this when a machine restarts on which "hopscotch connect --tun" was
running or had been killed. It needs root.`,
	Setup: func(f *cli.Flags) cli.Action {
		follow := f.Bool("follow", false, "once the machine is offline, shut each new interface too, until it is let online")
		return func(ctx context.Context) error {
			if *follow {
				capture.Follow(ctx)
				return nil
			}
			if capture.Running() { // It has started the unit itself.
				return nil
			}
			err := capture.Hold(capture.ListedAtBoot())
			if err == nil {
				fmt.Println("Hopscotch:", errKeptOffline)
			}
			return err
		}
	},
}

func release() error {
	err := capture.Release()
	if err == nil {
		fmt.Println(phrase.OfTerminal().Say("Programs now go online without the tunnel."))
	}
	return err
}

// keptOffline says what is left of an earlier "connect --tun", if anything is.
func keptOffline() error {
	switch capture.Abandoned() {
	case capture.Firewall:
		return errKeptOffline
	case capture.Seals:
		return errors.New(`"connect --tun" did not stop cleanly, and another program has removed its firewall. The machine is still kept offline, unless it gains an interface: ` + wayBack)
	case capture.Routes:
		return errors.New(`DNS and some programs may be online WITHOUT the tunnel, since "connect --tun" did not stop cleanly, and only its routes are whole: ` + wayBack)
	case capture.Traces:
		return errors.New(`this machine may be online WITHOUT the tunnel, since "connect --tun" did not stop cleanly, and other programs have removed its firewall and routes: ` + wayBack)
	}
	return nil
}

// tunFault is keptOffline, but also says what is wrong with a "connect --tun" that is running.
func tunFault() error {
	if capture.Unsealed() {
		return errUnsealed
	}
	return keptOffline()
}

var pastTUN = &host.VPN{Protect: capture.Protect, NameServers: capture.NameServers}

// escapeTUN lets the client's own sockets past the TUN interface. It must come before h is used.
func (c *connection) escapeTUN(h *host.Host) error {
	if !c.tun {
		return stayOutOfTUN(h)
	}
	if h.Proxy != nil {
		if ip, _ := netip.ParseAddr(h.Proxy.Hostname()); ip.IsLoopback() || h.Proxy.Hostname() == "localhost" {
			return cli.Usagef("--tun would take the traffic of a --proxy on this machine too: give only one of them")
		}
	}
	h.VPN = pastTUN
	return c.refuseOpenRestart(capture.CanOutlastRestart())
}

// refuseOpenRestart makes a refusal of the reason why a restart would leave the machine open, unless the person has accepted that.
func (c *connection) refuseOpenRestart(why error) error {
	if why == nil || c.openAfterRestart {
		return nil
	}
	return fmt.Errorf("--tun has not started, since after a restart this machine would be online WITHOUT the tunnel: %w. "+
		"Set programs to use the proxy instead or, if you accept that, add --open-after-restart", why)
}

// shutUnattended keeps the machine offline after --tun has failed to start, unless a person is there to read why.
// Whoever put it in a script expects that nothing goes without the tunnel.
func (c *connection) shutUnattended(ctx context.Context, failure error) error {
	if failure == nil || !c.tun || ctx.Err() != nil {
		return failure
	}
	if isAttended() || errors.Is(failure, os.ErrPermission) || capture.Abandoned() != capture.Nothing {
		return failure
	}
	capture.Hold(c.direct.Networks()) // Some of it may work, though what has stopped --tun stops the rest.
	return errors.Join(failure, keptOffline())
}

// isAttended is false for a boot script, which may have the console for its input but does not control it.
func isAttended() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	terminal.Close()
	return term.IsTerminal(int(os.Stdin.Fd()))
}

// stayOutOfTUN keeps h from dialling through another client's tunnel, now or later. A portal's egress would connect to the relay.
func stayOutOfTUN(h *host.Host) error {
	if h.Veto == nil { // The page uses h again for each connection.
		h.Veto = host.RefuseCapture
	}
	return cmp.Or(host.RefuseCapture(), keptOffline())
}

// yieldToTUN fails once another client has the machine's traffic. That is long before this one could blame its relay, and pay to leave it.
func yieldToTUN(ctx context.Context) (err error) {
	for err == nil && host.Sleep(ctx, 250*time.Millisecond) {
		err = host.RefuseCapture()
	}
	return err
}

// useOwnLine puts h's sockets on the line that the client's are on. Inside its tunnel,
// every gateway would seem open while that works, and blocked while it does not.
func useOwnLine(h *host.Host) error {
	if !capture.Running() {
		return stayOutOfTUN(h)
	}
	if os.Geteuid() != 0 {
		return errors.New(`while "connect --tun" is running, only root can reach the line beneath it: run this with sudo`)
	}
	h.VPN = pastTUN
	return nil
}

// serveTUN carries the machine's traffic until ctx ends. It gives the network back only at Ctrl-C.
// Any other end may be a shutdown's, an update's or a service manager's, and not the person's wish to go without the tunnel.
func (c *connection) serveTUN(ctx context.Context, p cli.Process, dial proxy.DialFunc, refused func(tunnel.Refusal)) error {
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt)
	defer signal.Stop(interrupted)
	if ctx.Err() != nil {
		return nil
	}
	wasOpen := capture.Abandoned() == capture.Nothing
	tun, err := capture.Start(c.direct.Networks(), func(why error) { p.Log.Error(errUnsealed.Error(), "err", why) })
	if err != nil {
		return err
	}
	l := phrase.OfTerminal()
	staysOffline := l.Say("If this is killed, and after a restart, the machine stays offline")
	if err := capture.OutlastRestart(c.direct.Networks()); err != nil {
		if refusal := c.refuseOpenRestart(err); refusal != nil {
			tun.Close()
			if wasOpen && isAttended() {
				return errors.Join(refusal, capture.Release())
			}
			return errors.Join(refusal, errKeptOffline)
		}
		staysOffline = l.Say("If this is killed, the machine stays offline")
		fmt.Println(l.Say("If this machine restarts, it will be online without the tunnel: %s.", l.Repeat(err.Error())))
	} else if err := capture.OutlastKill(); err != nil {
		p.Log.Warn("systemd did not start the unit hopscotch-offline, so an interface that is added after a kill will have no filter", "err", err)
	}
	fmt.Println(l.Say("Every program on this machine now goes through the tunnel. Ctrl-C puts the network back."))
	fmt.Println(staysOffline + ": " + l.Repeat(wayBack) + ".")
	err = device.Serve(ctx, tun, device.Config{
		Tunnel: dial, Direct: &c.direct, Host: p.Host, NameServers: capture.NameServers, Refused: refused,
	})
	signal.Stop(interrupted) // A signal that has ended ctx is in the channel once this returns.
	if err != nil || len(interrupted) == 0 {
		p.Log.Error(errKeptOffline.Error())
		return err
	}
	return release()
}
