package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"example.com/hopscotch/client"
	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/tunnel"
)

// A demo is a running "hopscotchd demo": every member a process of its own.
type demo struct {
	dir     string
	cmd     *exec.Cmd
	members []member
	state   saved // its client's
}

type member struct {
	Role, Dir string
	PID       int
	Addrs     map[string]string
}

// startDemo runs the binary that HOPSCOTCH names, or else builds this tree's.
func startDemo() *demo {
	d := &demo{dir: must(os.MkdirTemp("", "bench"))}
	d.cmd = exec.Command(shipped(d.dir), "demo", "--dir", d.dir, "--socks", "127.0.0.1:0")
	d.cmd.Env = append(d.cmd.Environ(), "HOPSCOTCH_ALLOWANCE=1B") // It is relays that are measured, and not the lifeline.
	d.cmd.Stderr = os.Stderr
	lines := bufio.NewScanner(must(d.cmd.StdoutPipe()))
	check(d.cmd.Start())
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "ready") {
	}
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(d.dir, "members.json"))), &d.members))
	until(func() error {
		d.state = must(client.Dir(filepath.Join(d.all("client")[0].Dir, "data")).Load())
		if len(must(clienttest.DecodeWallet(d.state)).Relays) == 0 {
			return io.EOF
		}
		return nil
	})
	return d
}

func (d *demo) stop() {
	d.cmd.Process.Signal(syscall.SIGTERM)
	d.cmd.Wait()
	os.RemoveAll(d.dir)
}

func (d *demo) all(role string) (members []member) {
	for _, m := range d.members {
		if m.Role == role {
			members = append(members, m)
		}
	}
	return members
}

// route leads through the client's relay.
func (d *demo) route() tunnel.Route {
	r := must(clienttest.DecodeWallet(d.state)).Relays[0]
	return tunnel.RouteTo(r.Contact, r.Operator)
}

func (d *demo) session(over link) *tunnel.Client {
	return tunnel.Over(must(tunnel.Dial(context.Background(), relayDialer(over.dial), d.route(), nil)))
}

// mebibytes returns a field of /proc/PID/status: the sum over a role's members, and the largest.
func (d *demo) mebibytes(role, field string) (sum, most float64) {
	for _, m := range d.all(role) {
		status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", m.PID)))
		kB := must(strconv.ParseFloat(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]), 64))
		sum, most = sum+kB/1024, max(most, kB/1024)
	}
	return sum, most
}
