package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/genesis"
	"example.com/hopscotch/internal/varnia/standin"
)

// A wave is the council's side of one: everyone whose relay has just died or been blocked
// asks within a second. The members are the shipped binary, and hold a country in
// Varnia's proportions. This program plays the clients, their gateways and the portals.
//
// On several machines, give each the same -members and -at, and its own -play.
type wave struct {
	at      time.Time
	over    time.Duration
	people  int
	network *record.Network
	genesis *genesis.Genesis
	members []record.Signer
	relays  map[record.Key]record.Signer
	dead    map[record.Key]bool
}

const (
	wavePortals  = 16
	waveGateways = 16
	// Of every hundred homes, the relays of this many die, and as many again are blocked.
	waveStrikes = 16
	// waveLife is how long after the wave the members are kept.
	waveLife = 30 * time.Second
)

func councilWave() {
	flags := flag.NewFlagSet("wave", flag.ExitOnError)
	n := flags.Int("n", 100_000, "people; the country has twenty times as many identities")
	hosts := flags.String("members", "", "the members' `hosts`, with commas; by default seven loopback addresses")
	port := flags.Int("port", 4000+os.Getpid()%4000*2, "the first of each member's two ports")
	at := flags.Int64("at", time.Now().Unix()+60, "when the wave comes, in seconds since 1970")
	play := flags.String("play", "", `"member I" or "load I of N", counting from 0; by default everything`)
	over := flags.Duration("over", time.Second, "how long they take to come")
	blocked := flags.Bool("blocked", false, "block the relays that would have died, so that everyone moves")
	check(flags.Parse(os.Args[2:]))
	names := strings.Split(cmp.Or(*hosts, "127.98.0.1,127.98.0.2,127.98.0.3,127.98.0.4,127.98.0.5,127.98.0.6,127.98.0.7"), ",")
	w := newWave(time.Unix(*at, 0), *n, names, *port)
	if w.over = *over; *blocked {
		clear(w.dead)
	}

	var i, of int
	switch {
	case *play == "":
		var members sync.WaitGroup
		defer members.Wait()
		loaded := make(chan struct{})
		defer close(loaded)
		for i := range names {
			members.Go(func() { w.runMember(i, loaded) })
		}
		w.load(0, 1)
	case strings.HasPrefix(*play, "member"):
		must(fmt.Sscanf(*play, "member %d", &i))
		w.runMember(i, nil)
	default:
		must(fmt.Sscanf(*play, "load %d of %d", &i, &of))
		w.load(i, of)
	}
}

// inParallel returns f of every number below n.
func inParallel[T any](n int, f func(int) T) []T {
	all, workers := make([]T, n), runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				all[i] = f(i)
			}
		})
	}
	wg.Wait()
	return all
}

func newWave(at time.Time, people int, hosts []string, port int) *wave {
	w := &wave{at: at, people: people, relays: map[record.Key]record.Signer{}, dead: map[record.Key]bool{}}
	roster := record.Roster{Params: record.DefaultParams(at.Add(-time.Hour)), Threshold: record.Threshold(len(hosts)), Extension: record.Rules}
	roster.Gateways = []record.Gateway{{URL: "https://gateway.example/"}}
	for i, name := range hosts {
		seed := standin.Seed("council", i)
		roster.Members = append(roster.Members, council.NewMember(seed, uint16(i+1), fmt.Sprint(name, ":", port), fmt.Sprint(name, ":", port+1)))
		w.members = append(w.members, seed.Signer())
	}
	for i := range wavePortals {
		roster.Portals = append(roster.Portals, record.Portal{Key: standin.Seed("portal", i).Signer().Key(), Operator: standin.Seed("operator", i/4).Signer().Key()})
	}
	w.network = must(record.NewNetwork(roster))

	f := genesis.Founding{Settings: state.Settings(roster.Params), Secret: standin.Seed("secret", 0), Portals: roster.Portals}
	for i := range 100 {
		f.Nodes = append(f.Nodes, standin.Seed("node", i).Peer(fmt.Sprintf("127.97.%d.1:1", i)))
	}
	for i, relay := range inParallel(people*2/5, func(i int) record.Signer { return standin.Seed("relay", i).Signer() }) {
		tag := record.Hash(relay.Key())
		w.relays[relay.Key()] = relay
		f.Relays = append(f.Relays, genesis.Relay{Portal: roster.Portals[i%wavePortals].Key, Relay: relay.Key(), Tags: control.Tags{Address: tag, Prefix: tag, WidePrefix: tag}})
	}
	f.Identities = inParallel(20*people, func(i int) record.Key { return standin.Seed("identity", i).Signer().Key() })
	w.genesis = must(genesis.Found(f))
	for home, relay := range w.genesis.Relays {
		w.dead[relay] = home%100 < waveStrikes
	}
	return w
}

// struck returns those who are online in the homes that are struck: half in each kind.
func (w *wave) struck() (identities []int) {
	var dead, blocked []int
	for i, home := range w.genesis.Homes {
		if home%100 < waveStrikes {
			dead = append(dead, i)
		} else if home%100 < 2*waveStrikes {
			blocked = append(blocked, i)
		}
	}
	for _, struck := range [][]int{dead, blocked} {
		shuffle(struck)
		identities = append(identities, struck[:w.people/2]...)
	}
	shuffle(identities)
	return identities
}

// runMember runs a member until stop is closed or the wave is long over, and says what it used.
func (w *wave) runMember(i int, stop <-chan struct{}) {
	dir := must(os.MkdirTemp("", "wave"))
	defer os.RemoveAll(dir)
	var seeds []record.Seed
	for i := range w.members {
		seeds = append(seeds, standin.Seed("council", i))
	}
	check(council.AllowFounding(dir, must(w.genesis.Saved(w.network, seeds))))
	check(council.NoteNewKey(dir, seeds[i]))
	check(host.WriteFile(filepath.Join(dir, "key"), must(seeds[i].MarshalText()), 0o600))
	network := filepath.Join(dir, "network")
	check(os.WriteFile(network, w.network.File(), 0o600))
	member := spawn(shipped(dir), "council", "--dir", dir, "--network", network)
	defer member.end()

	time.Sleep(time.Until(w.at))
	before := member.cpu()
	var busy []string
	for second := 1; second <= int((w.over+waveLife)/time.Second); second++ {
		was := member.cpu()
		select {
		case <-time.After(time.Until(w.at.Add(time.Duration(second) * time.Second))):
			busy = append(busy, fmt.Sprintf("%.1f", (member.cpu()-was).Seconds()))
		case <-stop:
			second = int((w.over + waveLife) / time.Second)
		}
	}
	fmt.Printf("member %d: %.1f s of processor, %.0f MiB; cores busy in each second: %s\n",
		i, (member.cpu() - before).Seconds(), member.mebibytes(), strings.Join(slices.Clip(busy[:min(len(busy), 16)]), " "))
}
