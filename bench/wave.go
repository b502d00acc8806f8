package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/varnia/genesis"
	"example.com/hopscotch/internal/varnia/standin"
)

// A wave is the council's side of one: everyone whose relay has just died or been blocked asks. The members are the
// shipped binary, and so may the gateways and portals be. This program plays the rest: see wave_people.go and wave_portals.go.
// It fails if anyone is left without a relay, any answer is wrong, or it could not keep to its own times.
//
// On several machines, give each the same flags, and its own -play.
type wave struct {
	at                      time.Time
	begun                   atomic.Bool // at is fixed, and has come
	crowds                  []crowd
	patience, settle        time.Duration
	portals, gateways       int
	through                 bool // the shipped gateways
	port                    int
	portalHosts, volunteers []netip.Addr  // if those are real: see wave_relays.go
	faults                  []memberFault // see wave_faults.go
	recalled                bool
	starved                 map[int]float64 // cores, by member

	network    *record.Network
	genesis    *genesis.Genesis
	councilKey bls.Key
	members    []record.Signer
	relays     map[record.Key]record.Signer
	settled    map[record.Key]bool // the relays that people have at first
	dead       map[record.Key]bool
	struck     []int // the identities that ask, in order
}

// A crowd is people who come at an even rate.
type crowd struct {
	people int
	over   time.Duration
}

func councilWave() {
	w := &wave{crowds: make([]crowd, 1), relays: map[record.Key]record.Signer{}, settled: map[record.Key]bool{}, dead: map[record.Key]bool{}}
	flags := flag.NewFlagSet("wave", flag.ExitOnError)
	flags.IntVar(&w.crowds[0].people, "n", 120_000, "people")
	flags.DurationVar(&w.crowds[0].over, "over", time.Second, "how long they take to come")
	flags.Func("then", "a further crowd, as `people/duration`; may be repeated", func(text string) error {
		people, over, _ := strings.Cut(text, "/")
		n, badCount := strconv.Atoi(people)
		d, badTime := time.ParseDuration(over)
		w.crowds = append(w.crowds, crowd{n, d})
		return cmp.Or(badCount, badTime)
	})
	flags.DurationVar(&w.patience, "patience", time.Minute, "how long a person goes on asking")
	flags.DurationVar(&w.settle, "settle", timing.Settle, "how long a person lets a fault pass, before it moves")
	blocked := flags.Bool("blocked", false, "block the half of the relays that would have died, so that everyone moves")
	identities := flags.Int("identities", 10_000_000, "in the country, each with an armed spare")
	relays := flags.Int("relays", 100_000, "in the country")
	perPortal := flags.Int("per-portal", 2500, "relays of each portal that this program plays")
	flags.IntVar(&w.gateways, "gateways", 16, "which this program plays, two to a core")
	through := flags.String("through", "", "the `hosts` of shipped gateways to use instead, with commas")
	hosts := flags.String("members", "127.98.0.1,127.98.0.2,127.98.0.3,127.98.0.4,127.98.0.5,127.98.0.6,127.98.0.7", "the members' `hosts`, with commas")
	cores := flags.Int("cores", 0, "how many each member has to itself, on one machine; by default all are shared")
	flags.Func("fault", "`when kind member lasts`, like \"6s wipe 0 2s\": the kind is kill, wipe, old or pause, the member may be all, and 0 lasts for good; may be repeated", w.addFault)
	w.starved = map[int]float64{}
	flags.Func("starve", "`member/cores`, like 3/0.2: all that it gets from the wave on; may be repeated", func(text string) error {
		var member int
		var cores float64
		_, err := fmt.Sscanf(text, "%d/%f", &member, &cores)
		w.starved[member] = cores
		return err
	})
	flags.BoolVar(&w.recalled, "recall", false, "on one machine, then restart every server, and ask each member about everyone who moved")
	portals := flags.String("portals", "", "the `hosts` of shipped portals to use instead, with commas; one may be named several times")
	volunteers := flags.String("volunteers", "127.96.0.1,127.96.1.1,127.96.2.1,127.96.3.1", "with -portals, the `hosts` of the relays and nodes")
	flags.IntVar(&w.port, "port", 4000+os.Getpid()%4000*3, "the first of three, or with -portals of many")
	at := flags.Int64("at", 0, "when the wave comes, in seconds since 1970; on one machine, by default when all is ready")
	play := flags.String("play", "", `"member I", "gateway I", "portal I", "volunteers I" or "load I of N", counting from 0; by default everything`)
	check(flags.Parse(os.Args[2:]))
	if *at == 0 && *play != "" {
		log.Fatal("-play needs -at")
	}
	w.at, w.portals, w.through = time.Unix(cmp.Or(*at, time.Now().Unix()), 0), max(2, *relays / *perPortal), *through != ""
	if *portals != "" {
		if !*blocked {
			log.Fatal("-portals needs -blocked")
		}
		w.portalHosts, w.volunteers = addresses(*portals), addresses(*volunteers)
		w.portals = len(w.portalHosts)
	}
	w.list(strings.Split(*hosts, ","), strings.Split(*through, ","), w.port)

	var role string
	var i, of int
	_, _ = fmt.Sscanf(*play, "%s %d of %d", &role, &i, &of) // Most have fewer words.
	ctx, cancel := context.WithDeadline(context.Background(), w.at.Add(w.lasts()))
	defer cancel()
	var passed bool
	switch role {
	case "gateway", "portal":
		s := w.newServer(role, i, nil)
		passed = w.watch(ctx, s)
		s.remove()
	case "volunteers":
		passed = w.startVolunteers(context.Background(), *relays, func(host int) bool { return host == i }).watch(ctx)
	case "member":
		w.found(*identities, *relays, *blocked)
		s := w.newServer("council", i, w.firstState())
		w.genesis = nil
		debug.FreeOSMemory()
		passed = w.watch(ctx, s)
		s.remove()
	case "load":
		w.found(*identities, *relays, *blocked)
		passed = w.load(i, of, nil, nil)
	case "":
		w.found(*identities, *relays, *blocked)
		passed = w.playAll(*cores, *at == 0)
	default:
		log.Fatal("-play has no such part")
	}
	if !passed {
		os.Exit(1)
	}
}

// inParallel returns f of every number below n.
func inParallel[T any](n int, f func(int) T) []T {
	all, workers := make([]T, n), runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for worker := range workers {
		wg.Go(func() {
			for i := worker * n / workers; i < (worker+1)*n/workers; i++ {
				all[i] = f(i)
			}
		})
	}
	wg.Wait()
	return all
}

// lasts is how long it is from the first person's coming until the last gives up.
func (w *wave) lasts() time.Duration {
	lasts := w.patience
	for _, c := range w.crowds {
		lasts += c.over
	}
	return lasts
}

func (w *wave) people() (people int) {
	for _, c := range w.crowds {
		people += c.people
	}
	return people
}

// list makes the roster. If no gateway is shipped, the one that is listed refuses connections.
func (w *wave) list(members, gateways []string, port int) {
	roster := record.Roster{Params: record.DefaultParams(w.at.Add(-time.Hour)), Threshold: record.Threshold(len(members)), Extension: record.Rules}
	for i, name := range members {
		seed := standin.Seed("council", i)
		roster.Members = append(roster.Members, council.NewMember(seed, uint16(i+1), fmt.Sprint(name, ":", port), fmt.Sprint(name, ":", port+1)))
		w.members = append(w.members, seed.Signer())
	}
	for i, name := range gateways {
		addr := fmt.Sprint(cmp.Or(name, "127.0.0.1"), ":", port+2)
		roster.Gateways = append(roster.Gateways, record.Gateway{URL: fmt.Sprintf("https://gateway%d.example/", i), Addr: addr, Pin: frontdoor.Pin(standin.Seed("gateway", i))})
	}
	for i := range w.portals {
		roster.Portals = append(roster.Portals, record.Portal{Key: standin.Seed("portal", i).Signer().Key(), Operator: operatorOf(i).Signer().Key()})
	}
	if p := &roster.Params; w.portalHosts != nil {
		p.SharedHosts, p.Prefix4, p.Prefix6, p.NodesPerPrefix = true, 32, 128, keyspace.MaxNodes
		p.PuzzleKiB, p.ClientEffort, p.NodeEffort = puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort, puzzle.Cheap.Effort
	}
	w.network = must(record.NewNetwork(roster))
}

// filler returns a key that nobody needs to sign with.
func filler(role string, i int) record.Key {
	return sha256.Sum256(strconv.AppendInt(append(make([]byte, 0, 32), role...), int64(i), 10))
}

func (w *wave) found(identities, relays int, blocked bool) {
	roster := w.network.Roster()
	f := genesis.Founding{Settings: state.Settings(roster.Params), Secret: standin.Seed("secret", 0), Portals: roster.Portals}
	for i := range waveNodes {
		addr := fmt.Sprintf("127.97.%d.1:1", i)
		if w.portalHosts != nil {
			addr = w.volunteerAddr(nodePorts, i).String()
		}
		f.Nodes = append(f.Nodes, standin.Seed("node", i).Peer(addr))
	}
	for i, relay := range inParallel(relays, func(i int) record.Signer { return standin.Seed("relay", i).Signer() }) {
		tag := record.Hash(relay.Key())
		w.relays[relay.Key()] = relay
		f.Relays = append(f.Relays, genesis.Relay{Portal: roster.Portals[i%w.portals].Key, Relay: relay.Key(), Tags: control.Tags{Address: tag, Prefix: tag, WidePrefix: tag}})
	}
	if w.portalHosts != nil {
		f.Relays = inParallel(relays, w.founder)
	}
	// Homes go by an identity's place in the list. So a first founding shows who is struck, and only those need real keys.
	f.Identities = inParallel(identities, func(i int) record.Key { return filler("identity", i) })
	w.strike(must(genesis.Found(f)).Homes)
	inParallel(len(w.struck), func(i int) bool {
		f.Identities[w.struck[i]] = standin.Seed("identity", w.struck[i]).Signer().Key()
		return true
	})
	f.Armed = inParallel(identities, func(i int) genesis.Armed {
		return genesis.Armed{Spare: filler("spare", i), From: f.Identities[i], Effort: roster.Params.ClientEffort}
	})
	w.genesis = must(genesis.Found(f))
	w.councilKey = w.genesis.Key()
	for _, home := range slices.Compact(slices.Sorted(slices.Values(w.genesis.Homes))) {
		relay := w.genesis.Relays[home]
		w.settled[relay], w.dead[relay] = true, !blocked && relay[0]%2 == 0
	}
}

// strike picks those who are online in the homes that are struck. That is a fifth of a home on average, but a tenth of homes
// have two fifths of them, and a third have almost nobody. Homes are struck one after another, each within a second.
func (w *wave) strike(homeOf []uint64) {
	homes, rng := map[uint64][]int{}, rand.New(rand.NewPCG(1, 2))
	var order []uint64
	for i, home := range homeOf {
		if homes[home] == nil {
			order = append(order, home)
		}
		homes[home] = append(homes[home], i)
	}
	skew := max(0, min(4, float64(len(homeOf))/(1.1*float64(w.people()))-1))
	for i := 0; i < len(order) && len(w.struck) < w.people(); i++ {
		residents := homes[order[i]]
		w.struck = append(w.struck, residents[:int(math.Ceil(math.Pow(rng.Float64(), skew)*float64(len(residents))))]...)
	}
	if len(w.struck) < w.people() {
		log.Fatalf("only %d people can be struck: give more -identities", len(w.struck))
	}
	w.struck = w.struck[:w.people()]
	rest := w.struck
	for _, c := range w.crowds {
		for second := range slices.Chunk(rest[:c.people], max(1, int(float64(c.people)/max(1, c.over.Seconds())))) {
			rng.Shuffle(len(second), func(i, j int) { second[i], second[j] = second[j], second[i] })
		}
		rest = rest[c.people:]
	}
}

// comes returns when the person in some place first asks, and in which crowd.
func (w *wave) comes(place int) (due time.Time, crowd int) {
	due = w.at
	for ; place >= w.crowds[crowd].people; crowd++ {
		place, due = place-w.crowds[crowd].people, due.Add(w.crowds[crowd].over)
	}
	return due.Add(w.crowds[crowd].over * time.Duration(place) / time.Duration(w.crowds[crowd].people)), crowd
}

func (w *wave) firstState() []byte {
	var seeds []record.Seed
	for i := range w.members {
		seeds = append(seeds, standin.Seed("council", i))
	}
	return must(w.genesis.Saved(w.network, seeds))
}
