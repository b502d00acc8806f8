package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/genesis"
	"example.com/hopscotch/internal/varnia/standin"
)

// With -portals nothing is played but the people. Portals are the shipped binary, and every relay and
// node runs the shipped code, many to a process. So facts, grants, registrations and saved blocks are all real.

const (
	waveNodes = 100
	// Ports are counted from the wave's first.
	portalPorts, nodePorts, relayPorts = 10, 200, 400
	// Relays start so far apart, or else within startWithin, since a portal gives its founders a minute.
	startEvery, startWithin = 5 * time.Millisecond, 30 * time.Second
)

// addresses returns those of some hosts, given with commas.
func addresses(hosts string) (list []netip.Addr) {
	for name := range strings.FieldsFuncSeq(hosts, func(r rune) bool { return r == ',' }) {
		list = append(list, must(net.DefaultResolver.LookupNetIP(context.Background(), "ip4", name))[0].Unmap())
	}
	return list
}

// volunteerAddr deals the ith relay or node to a host. One that is named several times has a process for each, since each relay needs a few files.
func (w *wave) volunteerAddr(firstPort, i int) netip.AddrPort {
	addr, before, all := w.volunteers[i%len(w.volunteers)], 0, 0
	for place, other := range w.volunteers {
		if place == i%len(w.volunteers) {
			before = all
		}
		if other == addr {
			all++
		}
	}
	return netip.AddrPortFrom(addr, uint16(w.port+firstPort+i/len(w.volunteers)*all+before))
}

func (w *wave) enrollerAddr(portal int) netip.AddrPort {
	return netip.AddrPortFrom(w.portalHosts[portal], uint16(w.port+portalPorts+2*portal))
}

func operatorOf(portal int) record.Seed { return standin.Seed("operator", portal/4) }

func (w *wave) portalFlags(i int, dir string) []string {
	enroller, operator := w.enrollerAddr(i), filepath.Join(dir, "operator")
	check(host.WriteFile(operator, must(operatorOf(i).MarshalText()), 0o600))
	return []string{
		"--enroller", enroller.String(), "--ingress", netip.AddrPortFrom(enroller.Addr(), enroller.Port()+1).String(),
		"--egress", enroller.Addr().String(), "--operator-key", operator, "--control-site", "none",
	}
}

// founder returns the ith relay as its portal would have enrolled it.
func (w *wave) founder(i int) genesis.Relay {
	params, portal := w.network.Params(), i%w.portals
	id := relay.NewIdentity(standin.Seed("relay", i), w.volunteerAddr(relayPorts, i), kinds.TCP, "")
	tags := enrolment.Tags(standin.Seed("portal", portal), params, id.Contact.Addr, record.Digest(enrolment.Host(params, id.Contact.Addr)))
	return genesis.Relay{
		Portal: w.network.Roster().Portals[portal].Key, Relay: id.Signer.Key(), Commitment: id.Contact.Commitment(),
		Tags: tags, Carrier: reach.WayOf(id.Contact.Carrier, id.Contact.Addr.Port()),
	}
}

// volunteers are the relays and nodes in this process.
type volunteers struct {
	*wave
	dir     string
	started int

	mu       sync.Mutex
	attached map[int]bool
	sent     map[int]time.Time // when each relay first sent a registration
	saved    map[int]time.Time // and when a majority of its nodes had one
}

// startVolunteers returns once it has started those of some hosts, which run until ctx ends.
func (w *wave) startVolunteers(ctx context.Context, relays int, own func(host int) bool) *volunteers {
	v := &volunteers{wave: w, dir: must(os.MkdirTemp("", "wave")), attached: map[int]bool{}, sent: map[int]time.Time{}, saved: map[int]time.Time{}}
	quiet := slog.New(slog.DiscardHandler)
	for i := range waveNodes {
		if addr := w.volunteerAddr(nodePorts, i); own(i % len(w.volunteers)) {
			go node.Run(ctx, node.Config{
				Dir: filepath.Join(v.dir, fmt.Sprint(i)), Seed: standin.Seed("node", i), NewKey: true, Network: must(record.NewNetwork(*w.network.Roster())),
				Host: &host.Host{Bind: addr.Addr()}, Log: quiet, Listen: addr.String(),
			})
		}
	}
	var list []int
	for i := range relays {
		if own(i % len(w.volunteers)) {
			list = append(list, i)
		}
	}
	for _, i := range list {
		go relay.Run(ctx, v.config(i, quiet))
		for v.started++; v.started == 1 && v.count(func() int { return len(v.attached) }) == 0; { // until the servers are up
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(min(startEvery, startWithin/time.Duration(len(list))))
	}
	return v
}

func (v *volunteers) count(f func() int) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return f()
}

func (v *volunteers) config(i int, log *slog.Logger) relay.Config {
	addr, portal := v.volunteerAddr(relayPorts, i), i%v.portals
	enroller := v.enrollerAddr(portal).String()
	return relay.Config{
		Seed: standin.Seed("relay", i), Carrier: kinds.TCP, Listen: addr.String(), Advertise: addr, Host: &host.Host{Bind: addr.Addr()}, Log: log,
		Enroller: enroller, Link: uplink.Link{Network: v.network.ID(), Operator: v.network.Roster().Portals[portal].Operator, Enrollers: []string{enroller}},
		Hooks: relay.Hooks{
			Status: func(s relay.Status) {
				v.mu.Lock()
				defer v.mu.Unlock()
				delete(v.attached, i)
				if s.State == relay.Probation || s.State == relay.Reserve || s.State == relay.Serving {
					v.attached[i] = true
				}
			},
			Write: func(write relay.Write) {
				v.mu.Lock()
				defer v.mu.Unlock()
				if v.sent[i].IsZero() {
					v.sent[i] = time.Now()
				}
				if write.Saved && v.saved[i].IsZero() {
					v.saved[i] = time.Now()
				}
			},
		},
	}
}

// watch says how fast the new homes' relays registered, once ctx ends. It reports whether all relays were ready for the wave, and all of those were saved.
func (v *volunteers) watch(ctx context.Context) bool {
	defer os.RemoveAll(v.dir)
	host.Sleep(ctx, time.Until(v.at))
	ready := v.count(func() int { return len(v.attached) })
	<-ctx.Done()
	v.mu.Lock()
	defer v.mu.Unlock()
	var took waits
	var rates []int
	unsaved := 0
	for i, sent := range v.sent {
		switch saved := v.saved[i]; {
		case saved.IsZero() && time.Since(sent) > timing.Settle:
			unsaved++
		case !saved.IsZero() && sent.After(v.at):
			second := int(saved.Sub(v.at).Seconds())
			took, rates = append(took, saved.Sub(sent)), append(rates, make([]int, max(0, second+1-len(rates)))...)
			rates[second]++
		}
	}
	fmt.Printf("%d of %d relays were ready; %d registered in the wave, which took %v; in each second: %v\n", ready, v.started, len(took), took, rates)
	if ready < v.started || unsaved > 0 {
		fmt.Printf("FAILED: %d relays were not ready, and %d registrations were never saved\n", v.started-ready, unsaved)
	}
	return ready == v.started && unsaved == 0
}
