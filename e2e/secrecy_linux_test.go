package e2e

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// TestAddressesStayHidden searches all that each member sent, received, wrote
// and logged. Traffic is encrypted, so it searches the member's memory too.
func TestAddressesStayHidden(t *testing.T) {
	n, tap := newNetwork(t), newWiretap(t)
	n.env = []string{"HOPSCOTCH_PROXY=" + tap.url, "HOPSCOTCH_LOG_LEVEL=debug"}
	n.start()
	dead := n.relay() // Go through a refill too.
	n.kill(dead)
	n.browse(n.client)
	entry, _ := n.registration()
	region := entry.Grant().Region

	relays, ingresses, clients := n.addresses("relay", "listen"), n.addresses("portal", "ingress"), n.addresses("client", "metrics")
	hidden := map[string][]netip.AddrPort{
		"node":    slices.Concat(relays, ingresses, clients),
		"gateway": slices.Concat(relays, ingresses),
		"council": slices.Concat(relays, clients),
		"client":  ingresses,
	}
	for _, m := range n.members {
		if m == dead {
			continue
		}
		if secrets := hidden[m.Role]; secrets != nil {
			for where, evidence := range map[string][]byte{"traffic": tap.seenBy(m), "disk": diskOf(t, m), "memory": memoryOf(t, m)} {
				if found := search(evidence, secrets); found.IsValid() {
					t.Errorf("%v is in the %s of %s", found, where, filepath.Base(m.Dir))
				}
			}
		}
		metrics, err := get("", "http://"+m.Addrs["metrics"]+"/metrics")
		check(t, err)
		// In the demo, the client's local proxy shares its outside address.
		told := bytes.ReplaceAll(append(read(t, m.Dir, m.Role+".log"), metrics...), []byte("proxy on "+n.client.Addrs["socks"]), nil)
		if search(told, slices.Concat(relays, ingresses, clients)).IsValid() || bytes.Contains(told, hex.AppendEncode(nil, region[:8])) {
			t.Errorf("an address or a region is in the log or metrics of %s", filepath.Base(m.Dir))
		}
	}

	// The search must find them where they belong.
	portal := n.all("portal")[0]
	for where, evidence := range map[string][]byte{
		"a portal's traffic": tap.seenBy(portal), "a portal's memory": memoryOf(t, portal), "the client's disk": diskOf(t, n.client),
	} {
		if len(evidence) > 0 && !search(evidence, relays).IsValid() {
			t.Errorf("no relay's address was found in %s", where)
		}
	}
}

func (n *network) addresses(role, name string) (addrs []netip.AddrPort) {
	for _, m := range n.all(role) {
		addrs = append(addrs, netip.MustParseAddrPort(m.Addrs[name]))
	}
	return addrs
}

// search returns one of addrs that is in evidence: as text, in the protocol's encoding, or
// as a netip.Addr lies in memory. A bare four bytes would turn up by chance.
func search(evidence []byte, addrs []netip.AddrPort) netip.AddrPort {
	// All of a demo's addresses begin alike, so one pass finds where they could be.
	var suspects []byte
	ip := addrs[0].Addr().As4()
	for _, start := range [][]byte{ip[:2], fmt.Appendf(nil, "%d.%d.", ip[0], ip[1]), inMemory(addrs[0])[2:]} {
		for at := 0; ; at++ {
			i := bytes.Index(evidence[at:], start)
			if i < 0 {
				break
			}
			at += i
			suspects = append(suspects, evidence[max(at-2, 0):min(at+16, len(evidence))]...)
		}
	}
	for _, addr := range addrs {
		coded := wire.Marshal(wire.Func(func(c *wire.Codec) { record.CodeAddr(c, &addr) }))
		for _, form := range [][]byte{[]byte(addr.Addr().String()), coded[10:16], coded[12:], inMemory(addr)} {
			if bytes.Contains(suspects, form) {
				return addr
			}
		}
	}
	return netip.AddrPort{}
}

// inMemory returns the word in which a netip.Addr holds an IPv4 address, on a little-endian machine.
func inMemory(addr netip.AddrPort) []byte {
	ip := addr.Addr().As4()
	return []byte{ip[3], ip[2], ip[1], ip[0], 0xff, 0xff, 0, 0}
}

// seenBy returns the content of m's connections, and its peers' addresses.
func (w *wiretap) seenBy(m *member) (seen []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var own []netip.Addr
	for name := range m.Addrs {
		own = append(own, m.ip(name))
	}
	for _, f := range w.flows {
		if slices.Contains(own, f.from) || slices.Contains(own, f.to) {
			seen = fmt.Appendf(seen, "%v %v %s %s ", f.from, f.to, &f.up, &f.down)
		}
	}
	return seen
}

func diskOf(t *testing.T, m *member) (disk []byte) {
	check(t, fs.WalkDir(os.DirFS(m.Dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			content, _ := os.ReadFile(filepath.Join(m.Dir, path)) // It may just have been replaced.
			disk = append(disk, content...)
		}
		return nil
	}))
	return disk
}

// memoryOf returns what a process can write, but for mappings too large to be
// its heap. It returns nothing where the system forbids reading that.
func memoryOf(t *testing.T, m *member) (memory []byte) {
	mem, err := os.Open(fmt.Sprintf("/proc/%d/mem", m.PID))
	if err != nil {
		t.Logf("not searching memory: %v", err)
		return nil
	}
	defer mem.Close()
	for line := range strings.Lines(string(read(t, fmt.Sprintf("/proc/%d/maps", m.PID)))) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw", &start, &end); err == nil && end-start < 256<<20 {
			mapping := make([]byte, end-start)
			mem.ReadAt(mapping, start)
			memory = append(memory, bytes.TrimRight(mapping, "\x00")...)
		}
	}
	return memory
}
