package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/hosttest"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

func edge() {
	withEdge(func(e edgeServers) {
		fmt.Printf("relay, no clients       %s\n", e.volunteer.memory())
		edgeClients(e.route, e.portal, e.volunteer)
		edgeRelays(e.invitation, e.portal)
	})
}

type edgeServers struct {
	portal, volunteer process
	invitation        uplink.Link
	route             tunnel.Route
	ingress           uplink.Endpoint
}

// withEdge runs no council, so its relays attach and forward but have no seats.
func withEdge(use func(edgeServers)) {
	dir := must(os.MkdirTemp("", "edge"))
	defer os.RemoveAll(dir)
	binary := shipped(dir)

	roster := recordtest.Roster(1, time.Now())
	roster.Members[0].Addr, roster.Gateways[0].Addr = freeAddr(), freeAddr()
	roster.Params.PuzzleKiB, roster.Params.ClientEffort = puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort
	e := startPortal(dir, binary, recordtest.New(roster).Network)
	defer e.portal.end()
	door := freeAddr()
	e.volunteer = spawn(binary, "relay", "--dir", dir+"/relay", "--listen", door, "--carrier", "tcp", "--max-rate", "none", "--max-monthly", "none", e.invitation.String())
	defer e.volunteer.end()

	contact := relay.NewIdentity(recordtest.Seed("relay"), netip.MustParseAddrPort(door), kinds.TCP, "").Contact
	e.route = tunnel.RouteTo(contact, e.invitation.Operator)
	until(func() error { return tunnelserver.Probe(context.Background(), relayDialer(link{}.dial), e.route) })
	time.Sleep(3 * time.Second) // until the portal has given up on the council
	use(e)
}

// startPortal writes the keys of package recordtest under dir, and returns once a portal listens.
func startPortal(dir, binary string, network *record.Network) edgeServers {
	put := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		check(host.WriteFile(path, content, 0o600))
		return path
	}
	for _, role := range []string{"portal", "relay", "operator"} {
		put(role+"/key", must(recordtest.Seed("%s", role).MarshalText()))
	}
	enroller, ingress := freeAddr(), freeAddr()
	portal := spawn(binary, "portal", "--dir", dir+"/portal", "--network", put("network", network.File()), "--enroller", enroller,
		"--ingress", ingress, "--egress", "127.0.0.1", "--operator-key", dir+"/operator/key", "--allow", "127.0.0.0/8")
	until(func() error {
		conn, err := net.Dial("tcp", ingress)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return edgeServers{
		portal: portal, ingress: uplinkserver.Ingress(recordtest.Seed("portal"), ingress),
		invitation: uplink.Link{Network: network.ID(), Operator: network.Roster().Portals[0].Operator, Enrollers: []string{enroller}},
	}
}

func edgeClients(route tunnel.Route, portal, volunteer process) {
	target := serve(fountain)
	connect := func() *tunnel.Client {
		return tunnel.Over(must(tunnel.Dial(context.Background(), relayDialer(link{}.dial), route, nil)))
	}
	download := func(s *tunnel.Client) float64 {
		stream := must(s.Open(context.Background(), target))
		defer stream.Abort()
		ask(stream)
		return rate(stream, 3*time.Second)
	}
	sessions := []*tunnel.Client{connect()}
	plain, through := smuxRate(3*time.Second), download(sessions[0])
	fmt.Printf("one download            %6.0f Mbit/s, %.2f of TLS with smux\n", through, through/plain)

	for len(sessions) < 100 {
		sessions = append(sessions, connect())
	}
	fmt.Printf("relay, 100 idle clients %s\n", volunteer.memory())
	var downloads sync.WaitGroup
	for _, s := range sessions {
		downloads.Go(func() { download(s) })
	}
	downloads.Wait()
	fmt.Printf("relay, 100 downloading  %s\n", volunteer.memory())

	const more = 2000
	time.Sleep(time.Second)
	before := portal.mebibytes()
	for range more {
		sessions = append(sessions, connect())
	}
	time.Sleep(time.Second)
	fmt.Printf("portal, an idle session %6.0f KiB\n", (portal.mebibytes()-before)*1024/more)
	for _, s := range sessions {
		s.Close()
	}
}

func edgeRelays(invitation uplink.Link, portal process) {
	const relays, idle = 4000, 4 * time.Second
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(relay.ErrVanish)
	var attached sync.WaitGroup
	began, heap := time.Now(), liveBytes()
	for i := range relays {
		attached.Add(1)
		done := sync.OnceFunc(attached.Done)
		go relay.Run(ctx, relay.Config{
			Carrier: kinds.TCP,
			Seed:    record.NewSeed(), Link: invitation, Listen: fmt.Sprintf("127.40.%d.%d:0", i/250, i%250+1),
			Hooks: relay.Hooks{Status: func(s relay.Status) {
				if strings.HasPrefix(s.Reason, "attached") {
					done()
				}
			}},
		})
	}
	attached.Wait()
	fmt.Printf("%d relays attached in %6.1f s\n", relays, time.Since(began).Seconds())
	time.Sleep(idle)
	used := portal.cpu()
	time.Sleep(idle)
	fmt.Printf("portal with them, idle  %6.0f MiB, %.2f cores\n", portal.mebibytes(), float64(portal.cpu()-used)/float64(idle))
	fmt.Printf("one of those relays     %6d KiB of heap and stack\n", (liveBytes()-heap)/relays>>10)
}

func freeAddr() string {
	ln := must(net.Listen("tcp", hosttest.Loopback()+":0"))
	defer ln.Close()
	return ln.Addr().String()
}

type process struct{ *exec.Cmd }

func spawn(binary string, args ...string) process {
	cmd := exec.Command(binary, args...)
	check(cmd.Start())
	return process{cmd}
}

func (p process) end() {
	p.Process.Kill()
	p.Wait()
}

// field reads one number from a file of the process under /proc.
func (p process) field(file string, i int) int64 {
	var text []byte
	until(func() (err error) { // A flood may be using every descriptor.
		text, err = os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Process.Pid, file))
		return err
	})
	return must(strconv.ParseInt(strings.Fields(string(text))[i], 10, 64))
}

// mebibytes is the resident size, the pages of the binary included.
func (p process) mebibytes() float64 {
	return float64(p.field("statm", 1)*int64(os.Getpagesize())) / (1 << 20)
}

func (p process) memory() string {
	shared := float64(p.field("statm", 2)*int64(os.Getpagesize())) / (1 << 20)
	return fmt.Sprintf("%6.1f MiB, of which %.1f are pages of the binary", p.mebibytes(), shared)
}

func (p process) cpu() time.Duration {
	const tick = 10 * time.Millisecond
	return time.Duration(p.field("stat", 13)+p.field("stat", 14)) * tick
}
