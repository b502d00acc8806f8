package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// A network is a running demo, seen from outside.
type network struct {
	t       *testing.T
	dir     string
	env     []string
	flags   []string
	program string // that runs the demo, if not this tree's hopscotchd
	demo    *process
	members []*member
	client  *member
}

// A member is an entry of members.json.
type member struct {
	Role  string
	PID   int
	Dir   string
	Addrs map[string]string
	Args  []string

	program string // that runs it, if not one of this tree
}

// A process is a child of the test.
type process struct {
	*exec.Cmd
	exited chan struct{}
}

// spawn starts a program that is killed when the test ends, however it ends.
func spawn(t *testing.T, log string, env []string, program string, args ...string) *process {
	t.Helper()
	check(t, os.MkdirAll(filepath.Dir(log), 0o700))
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(t, err)
	defer out.Close()
	p := &process{exec.Command(program, args...), make(chan struct{})}
	p.Env, p.Stdout, p.Stderr = append(os.Environ(), env...), out, out
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(t, p.Start())
	go func() {
		p.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		ended := p.Process.Kill() != nil
		if <-p.exited; ended && t.Failed() {
			t.Logf("the writer of %s had ended: %v", log, p.ProcessState)
		}
	})
	return p
}

// networks bounds how many run at once, since each has over forty processes.
var networks = make(chan struct{}, max(2, runtime.NumCPU()/2))

// startDemo runs the test in parallel with others, on a network that is ready.
func startDemo(t *testing.T, flags ...string) *network {
	n := newNetwork(t, flags...)
	n.start()
	return n
}

// newNetwork is startDemo for a test that sets env first, and then calls start.
func newNetwork(t *testing.T, flags ...string) *network {
	if t.Name() != "TestDemo" { // which a plain "go test" runs too
		tier.Slow(t)
	}
	t.Parallel()
	networks <- struct{}{}
	t.Cleanup(func() { <-networks })
	n := &network{t: t, dir: t.TempDir(), flags: flags}
	t.Cleanup(n.inspectLogs)
	return n
}

// start runs the demo, or runs it again after stop.
func (n *network) start() {
	t, log := n.t, filepath.Join(n.dir, "demo.log")
	t.Helper()
	os.Remove(log)
	env := append([]string{"XDG_CONFIG_HOME=" + n.dir}, n.env...) // The demo links to its client from there.
	n.demo = spawn(t, log, env, cmp.Or(n.program, binary(t, "demo")), append([]string{"demo", "--dir", n.dir, "--socks", "127.0.0.1:0"}, n.flags...)...)
	t.Cleanup(n.stop)
	eventually(t, "the demo is ready", func() error {
		select {
		case <-n.demo.exited:
			t.Fatalf("the demo stopped: %s", read(t, log))
		default:
		}
		if !bytes.Contains(read(t, log), []byte("\nready")) {
			return errors.New("it has not said so")
		}
		return nil
	})
	n.members = nil
	check(t, json.Unmarshal(read(t, n.dir, "members.json"), &n.members))
	n.client = n.all("client")[0]
}

// stop ends the demo, and the members that it started.
func (n *network) stop() {
	n.demo.Process.Signal(syscall.SIGTERM)
	<-n.demo.exited
}

// inspectLogs fails a test in which a member crashed, and explains any failure.
func (n *network) inspectLogs() {
	logs, _ := filepath.Glob(filepath.Join(n.dir, "*", "*.log"))
	crash := regexp.MustCompile(`(?ms)^(panic:|fatal error:|WARNING: DATA RACE).{0,1000}.{0,1000}.{0,1000}`)
	for _, log := range logs {
		if found := crash.Find(read(n.t, log)); found != nil {
			n.t.Errorf("%s: %s", log, found)
		}
	}
	if !n.t.Failed() {
		return
	}
	if kept, err := os.MkdirTemp("", "hopscotch-failed-"); err == nil {
		for _, log := range logs {
			os.WriteFile(filepath.Join(kept, filepath.Base(filepath.Dir(log))+".log"), read(n.t, log), 0o600)
		}
		n.t.Logf("the members' logs are in %s", kept)
	}
	said, _ := os.ReadFile(filepath.Join(n.dir, "client", "client.log"))
	n.t.Logf("the client said:\n%s", said[max(0, len(said)-3000):])
}

// all returns the members that have one of the roles.
func (n *network) all(roles ...string) []*member {
	return slices.DeleteFunc(slices.Clone(n.members), func(m *member) bool { return !slices.Contains(roles, m.Role) })
}

// at returns the member that listens on addr.
func (n *network) at(addr string) *member {
	n.t.Helper()
	i := slices.IndexFunc(n.members, func(m *member) bool { return m.Addrs["listen"] == addr })
	if i < 0 {
		n.t.Fatalf("no member listens on %s", addr)
	}
	return n.members[i]
}

func (m *member) ip(name string) netip.Addr { return netip.MustParseAddrPort(m.Addrs[name]).Addr() }

func (m *member) gone() error {
	if syscall.Kill(m.PID, 0) == nil {
		return fmt.Errorf("%s is running", filepath.Base(m.Dir))
	}
	return nil
}

// kill is kill -9, for members that are running.
func (n *network) kill(members ...*member) { n.end(syscall.SIGKILL, members...) }

func (n *network) end(signal syscall.Signal, members ...*member) {
	n.t.Helper()
	for _, m := range members {
		check(n.t, syscall.Kill(m.PID, signal))
	}
	for _, m := range members {
		eventually(n.t, "a member has ended", m.gone)
	}
}

// run starts members that are not running.
func (n *network) run(members ...*member) {
	for _, m := range members {
		m.PID = spawn(n.t, filepath.Join(m.Dir, m.Role+".log"), n.env, cmp.Or(m.program, binary(n.t, m.Args[0])), m.Args...).Process.Pid
	}
}

func (n *network) file() string { return filepath.Join(n.dir, "network.json") }

func (n *network) rosters() *record.Network {
	rosters, err := record.ParseNetwork(read(n.t, n.file()))
	check(n.t, err)
	return rosters
}

func (n *network) link() string {
	out, err := hopscotch(n.t, "link", "--network", n.file())
	check(n.t, err)
	return strings.TrimSpace(string(out))
}

// lookup runs "hopscotch lookup" for the demo's client.
func (n *network) lookup() (region client.Region, err error) {
	out, err := hopscotch(n.t, "lookup", "--dir", n.client.Dir, "--json")
	if len(out) > 0 {
		check(n.t, json.Unmarshal(out, &region))
	}
	return region, err
}

// relay returns the only relay of the demo's client.
func (n *network) relay() (relay *member) {
	n.t.Helper()
	eventually(n.t, "the client has one relay", func() error {
		region, err := n.lookup()
		if err != nil || len(region.Relays) != 1 {
			return fmt.Errorf("found %v: %v", region.Relays, err)
		}
		relay = n.at(region.Relays[0].Address.String())
		return nil
	})
	return relay
}

// finds makes one lookup, which must return the relay, and returns its epoch.
func (n *network) finds(relay *member) uint32 {
	n.t.Helper()
	region, err := n.lookup()
	if err != nil || !slices.ContainsFunc(region.Relays, func(r client.Relay) bool { return r.Address.String() == relay.Addrs["listen"] }) {
		n.t.Fatalf("a lookup missed the relay: %+v, %v", region, err)
	}
	return region.Epoch
}
