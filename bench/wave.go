package main

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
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

// A wave is the council's side of one: everyone whose relay has just died or been blocked asks.
// The members are the shipped binary. This program plays the clients, their gateways and the portals.
//
// On several machines, give each the same flags, and its own -play.
type wave struct {
	at                time.Time
	crowds            []crowd
	patience          time.Duration
	portals, gateways int

	network *record.Network
	genesis *genesis.Genesis
	members []record.Signer
	relays  map[record.Key]record.Signer
	dead    map[record.Key]bool
	struck  []int // the identities that ask, in order
}

// A crowd is people who come at an even rate.
type crowd struct {
	people int
	over   time.Duration
}

// Of every hundred homes, the relays of waveStrikes die, and as many again are blocked.
const waveStrikes = 16

func councilWave() {
	w := &wave{crowds: make([]crowd, 1), relays: map[record.Key]record.Signer{}, dead: map[record.Key]bool{}}
	flags := flag.NewFlagSet("wave", flag.ExitOnError)
	n := flags.Int("n", 100_000, "people")
	over := flags.Duration("over", time.Second, "how long they take to come")
	flags.Func("then", "a further crowd, as `people/duration`; may be repeated", func(text string) error {
		people, over, _ := strings.Cut(text, "/")
		n, badCount := strconv.Atoi(people)
		d, badTime := time.ParseDuration(over)
		w.crowds = append(w.crowds, crowd{n, d})
		return cmp.Or(badCount, badTime)
	})
	flags.DurationVar(&w.patience, "patience", 25*time.Second, "how long a person goes on asking")
	identities := flags.Int("identities", 2_000_000, "in the country")
	relays := flags.Int("relays", 40_000, "in the country, with a portal for every 2,500")
	flags.IntVar(&w.gateways, "gateways", 16, "each of which holds 4,096 requests at once")
	hosts := flags.String("members", "", "the members' `hosts`, with commas; by default seven loopback addresses")
	port := flags.Int("port", 4000+os.Getpid()%4000*2, "the first of each member's two ports")
	at := flags.Int64("at", time.Now().Unix()+60, "when the wave comes, in seconds since 1970")
	play := flags.String("play", "", `"member I" or "load I of N", counting from 0; by default everything`)
	blocked := flags.Bool("blocked", false, "block the relays that would have died, so that everyone moves")
	check(flags.Parse(os.Args[2:]))
	names := strings.Split(cmp.Or(*hosts, "127.98.0.1,127.98.0.2,127.98.0.3,127.98.0.4,127.98.0.5,127.98.0.6,127.98.0.7"), ",")
	w.at, w.crowds[0], w.portals = time.Unix(*at, 0), crowd{*n, *over}, max(2, *relays/2500)
	w.found(*identities, *relays, names, *port)
	if *blocked {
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

// end is when the last person gives up.
func (w *wave) end() time.Time {
	end := w.at.Add(w.patience)
	for _, c := range w.crowds {
		end = end.Add(c.over)
	}
	return end
}

func (w *wave) found(identities, relays int, hosts []string, port int) {
	roster := record.Roster{Params: record.DefaultParams(w.at.Add(-time.Hour)), Threshold: record.Threshold(len(hosts)), Extension: record.Rules}
	roster.Gateways = []record.Gateway{{URL: "https://gateway.example/"}}
	for i, name := range hosts {
		seed := standin.Seed("council", i)
		roster.Members = append(roster.Members, council.NewMember(seed, uint16(i+1), fmt.Sprint(name, ":", port), fmt.Sprint(name, ":", port+1)))
		w.members = append(w.members, seed.Signer())
	}
	for i := range w.portals {
		roster.Portals = append(roster.Portals, record.Portal{Key: standin.Seed("portal", i).Signer().Key(), Operator: standin.Seed("operator", i/4).Signer().Key()})
	}
	w.network = must(record.NewNetwork(roster))

	f := genesis.Founding{Settings: state.Settings(roster.Params), Secret: standin.Seed("secret", 0), Portals: roster.Portals}
	for i := range 100 {
		f.Nodes = append(f.Nodes, standin.Seed("node", i).Peer(fmt.Sprintf("127.97.%d.1:1", i)))
	}
	for i, relay := range inParallel(relays, func(i int) record.Signer { return standin.Seed("relay", i).Signer() }) {
		tag := record.Hash(relay.Key())
		w.relays[relay.Key()] = relay
		f.Relays = append(f.Relays, genesis.Relay{Portal: roster.Portals[i%w.portals].Key, Relay: relay.Key(), Tags: control.Tags{Address: tag, Prefix: tag, WidePrefix: tag}})
	}
	// Homes go by an identity's place in the list. So a first founding shows who is struck, and only those need real keys.
	f.Identities = inParallel(identities, func(i int) record.Key { return sha256.Sum256(strconv.AppendInt(nil, int64(i), 10)) })
	w.strike(must(genesis.Found(f)).Homes)
	inParallel(len(w.struck), func(i int) bool {
		f.Identities[w.struck[i]] = standin.Seed("identity", w.struck[i]).Signer().Key()
		return true
	})
	w.genesis = must(genesis.Found(f))
	for home, relay := range w.genesis.Relays {
		w.dead[relay] = home%100 < waveStrikes
	}
}

// strike picks those who are online in the homes that are struck.
func (w *wave) strike(homes []uint64) {
	for i, home := range homes {
		if home%100 < 2*waveStrikes {
			w.struck = append(w.struck, i)
		}
	}
	people := 0
	for _, c := range w.crowds {
		people += c.people
	}
	if people > len(w.struck) {
		log.Fatalf("only %d people are in the homes that are struck: give more -identities", len(w.struck))
	}
	shuffle(w.struck)
	w.struck = w.struck[:people]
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
	before, most := member.cpu(), time.Duration(0)
	for running := true; running && time.Now().Before(w.end()); {
		was := member.cpu()
		select {
		case <-time.After(time.Second):
			most = max(most, member.cpu()-was)
		case <-stop:
			running = false
		}
	}
	used := member.cpu() - before
	fmt.Printf("member %d: %.1f s of processor, %.2f ms a person, at most %.1f cores; %.0f MiB\n",
		i, used.Seconds(), 1000*used.Seconds()/float64(len(w.struck)), most.Seconds(), member.mebibytes())
}
