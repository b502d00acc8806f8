package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/testbed/tier"
)

// newFastHome has a relay that costs little. It returns the inlets of the router and of a phone.
func newFastHome(t *testing.T) (h *home, p *phone, own, its inlet) {
	c := newCountry(t)
	c.addSites("")
	c.addEchoAndSTUN()
	link := c.open()
	c.addRelays(1, "--carrier", "tcp", "--max-rate", "none", "--max-monthly", "none")
	h = c.newHome()
	h.connect(link)
	h.browses()
	p = h.addPhone("phone")
	inlets := p.inlets(link)
	own, its = h.inlets(link)[0], inlets[len(inlets)-1]
	own.name, its.name = "host", "phone"
	return h, p, own, its
}

// processorTime returns what the resident's client has used.
func (r *resident) processorTime() time.Duration {
	fields := strings.Fields(string(read(r.t, fmt.Sprintf("/proc/%d/stat", r.Process.Pid))))
	user, _ := strconv.Atoi(fields[13])
	system, _ := strconv.Atoi(fields[14])
	return time.Duration(user+system) * 10 * time.Millisecond
}

// peakMiB leaves out the pages of the program's file.
func (r *resident) peakMiB() int {
	status := read(r.t, fmt.Sprintf("/proc/%d/status", r.Process.Pid))
	kiB := func(field string) int {
		n, _ := strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]))
		return n
	}
	return (kiB("VmHWM") - kiB("RssFile") - kiB("RssShmem")) >> 10
}

// delay joins two machines by a further interface, which takes so long each way.
func (c *country) delay(a, b namespace, name string, each time.Duration) {
	near, far := c.lineEndOfKind(unix.IFF_TAP, a, name), c.lineEndOfKind(unix.IFF_TAP, b, name)
	go carryLate(near, far, each)
	go carryLate(far, near, each)
	for _, end := range []namespace{a, b} {
		c.shell(end, "ip link set "+name+" up mtu 1486") // carryLate takes 1,500 bytes, with Ethernet's header.
	}
}

// It prints the figures in docs/performance.md. TIMES says how often to measure each.
func TestTimeAHousehold(t *testing.T) {
	tier.Timed(t)
	times, _ := strconv.Atoi(os.Getenv("TIMES"))
	if times == 0 {
		t.Skip("a measurement: set TIMES")
	}
	h, p, own, its := newFastHome(t)
	measure := func(name string, job func(inlet) error, inlets ...inlet) {
		if !regexp.MustCompile(os.Getenv("JOBS")).MatchString(name) {
			return
		}
		took, cost := map[string][]time.Duration{}, map[string][]time.Duration{}
		for _, w := range slices.Repeat(inlets, times) {
			began, before := time.Now(), h.processorTime()
			if err := job(w); err != nil {
				t.Errorf("%s, %s: %.300v", w.name, name, err)
			}
			took[w.name], cost[w.name] = append(took[w.name], time.Since(began).Round(10*time.Millisecond)), append(cost[w.name], h.processorTime()-before)
		}
		for _, w := range inlets {
			t.Logf("%-5s %-45s took %v, and of the client's processors %v", w.name, name, took[w.name], cost[w.name])
		}
		t.Logf("the client's peak is now %d MiB", h.peakMiB())
	}
	measure("1,000 connections in turn, of 1 KB", func(w inlet) error { return w.crowd(1, 1000, 1e3) }, own, its)
	measure("1,000 of 100 KB, 50 at a time", func(w inlet) error { return w.crowd(50, 20, 1e5) }, own, its)
	measure("300 MB down", func(w inlet) error { return w.transfer(1, 0, 3e8) }, own, its)
	measure("300 MB up", func(w inlet) error { return w.transfer(1, 3e8, 0) }, own, its)
	measure("1,000 datagrams, echoed in turn", func(w inlet) error { return w.echo(1000, 100) }, own, its)
	h.shell(h.border, "tc qdisc add dev inside root tbf rate 40mbit burst 16k latency 50ms")
	measure("15 MB down, on a line of 40 Mbit/s", func(w inlet) error { return w.transfer(1, 0, 15e6) }, own, its)
	h.shell(h.border, "tc qdisc del dev inside root")
	h.delay(h.inside, p.inside, "air", 3*time.Millisecond)
	h.shell(h.inside, "ip link set air master wifi; tc qdisc add dev air root tbf rate 100mbit burst 64k latency 20ms")
	h.shell(p.inside, "ip link del wlan; ip address add "+p.address+"/24 dev air")
	measure("20 MB down, on wifi of 100 Mbit/s", func(w inlet) error { return w.transfer(1, 0, 2e7) }, its)
	h.shell(p.inside, `nft 'table ip air { chain in { type filter hook input priority 0; iifname "air" numgen random mod 100 0 drop; }; }'`)
	measure("20 MB down, on wifi that loses 1%", func(w inlet) error { return w.transfer(1, 0, 2e7) }, its)
	measure("100 of 100 KB in turn, on wifi that loses 1%", func(w inlet) error { return w.crowd(1, 100, 1e5) }, its)
}

// drain begins so many endless downloads, and returns their count of bytes.
func (w inlet) drain(t *testing.T, downloads int, read bool) (bytes *atomic.Int64, stop func()) {
	bytes = new(atomic.Int64)
	var conns []net.Conn
	for range downloads {
		conn, err := w.tcp()
		check(t, err)
		conn.(*net.TCPConn).SetReadBuffer(64 << 10) // One that is not read soon stalls.
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		io.WriteString(conn, "GET /bytes?n=100000000000 HTTP/1.0\r\n\r\n")
		go func() {
			for buf := make([]byte, 32<<10); read; {
				n, err := conn.Read(buf)
				if bytes.Add(int64(n)); err != nil {
					return
				}
			}
		}()
	}
	return bytes, func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

func TestAPhoneWithManyDownloadsStarvesNobody(t *testing.T) {
	tier.Timed(t)
	const rate, span = 2_000_000, 8 * time.Second
	h, _, own, greedy := newFastHome(t)
	inlets := h.addPhone("modest").inlets("")
	modest := inlets[len(inlets)-1]
	h.delay(h.border, h.inside, "far", 50*time.Millisecond)
	h.shell(h.inside, "ip route replace default via 10.0.0.1 dev far onlink src 10.0.0.2")
	h.shell(h.border, fmt.Sprintf("ip route add 10.0.0.2 dev far; tc qdisc add dev far root tbf rate %dbps burst 32k latency 100ms", rate))
	for _, reads := range []bool{true, false} {
		if !holdsWithin(patience, func() bool { return h.devices()[0].Connections == 0 }) {
			t.Fatal("connections that the phone has closed stay open")
		}
		its, stopGreedy := greedy.drain(t, 100, reads)
		time.Sleep(span / 2)
		hosts, stopHosts := own.drain(t, 1, true)
		others, stopOthers := modest.drain(t, 1, true)
		time.Sleep(span / 2)
		for _, count := range []*atomic.Int64{its, hosts, others} {
			count.Store(0)
		}
		time.Sleep(span)
		share := func(count *atomic.Int64) int { return int(100 * float64(count.Load()) / rate / span.Seconds()) }
		all := share(its) + share(hosts) + share(others)
		t.Logf("reads %v: the greedy phone had %d%% of the line, the host %d%%, and another phone %d%%; the peak is %d MiB", reads, share(its), share(hosts), share(others), h.peakMiB())
		if min(share(hosts), share(others)) <= all/6 || all < 25 {
			t.Error("that is under half of a fair share, or leaves most of the line idle")
		}
		stopGreedy()
		stopHosts()
		stopOthers()
	}
}
