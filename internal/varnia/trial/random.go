package trial

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"example.com/hopscotch/internal/varnia/scenario"
)

// The faults of a random schedule end this long before its run does, so that
// a system that does not recover is caught.
const (
	randomSeconds = 130
	calmSeconds   = 40
	longestFault  = 25 // longer than a lease
	lastStart     = randomSeconds - calmSeconds - longestFault
)

const randomWorld = `# Drawn at random from its seed.
mode = "live"
seed = %d
duration = "%ds"
epoch = "40s"
lease = "20s"

event = [
  { at = "0s", do = "crowd", count = 60, lasts = "%[2]ds", newcomers = 0.5 },
%[3]s]

[population]
nodes = 21
relays = 30
clients = 1_000
tls = %[5]v
relay_nat = %[6]v
client_hard_nat = 0.2

[churn]
part_time = %[7]v
shift = "100s"
shift_every = "160s"

[demand]
rate = 5
online = %[8]v

[censor]
identities = 5
strategies = ["harvest", "race", "time_shift", "cry_wolf", "scan"]
block_delay = "wave"
lifelines = %[9]d
%[4]s`

// Random returns a scenario of 6 to 12 faults on any roles, which may overlap.
// Some also have a one-way partition of whole sites, partial cuts, a restore, slow lines, a
// lost carrier, frozen lines, a held council or a failing lifeline. Some have relays on tls, behind NAT
// or on short shifts, people who stay online, or a lifeline that the censor runs.
func Random(seed int64) []byte {
	rng := rand.New(rand.NewPCG(uint64(seed), 0))
	var events strings.Builder
	// The rarer troubles have a stream of their own, so that adding one changes no other draw.
	rare := rand.New(rand.NewPCG(uint64(seed), 1))
	if rare.IntN(3) == 0 {
		events.WriteString(randomSites(rare))
	}
	restored := rare.IntN(4) == 0
	if restored {
		events.WriteString(randomRestore(rare))
	}
	lines := ""
	if rare.IntN(4) == 0 {
		lines = randomLines(rare)
	}
	if rare.IntN(3) == 0 {
		events.WriteString(randomFilter(rare, scenario.BlockCarrier))
	}
	// On a slow line the page that is fetched in a freeze may take a minute by itself.
	if rare.IntN(3) == 0 && lines == "" {
		events.WriteString(randomFilter(rare, scenario.Freeze))
	}
	// Whoever restores a council checks their clock first.
	if rare.IntN(4) == 0 && !restored {
		events.WriteString(randomJump(rare))
	}
	for cuts := rand.New(rand.NewPCG(uint64(seed), 2)); cuts.IntN(2) == 0; {
		events.WriteString(randomCut(cuts))
	}
	for lifelines := rand.New(rand.NewPCG(uint64(seed), 3)); lifelines.IntN(2) == 0; {
		events.WriteString(randomLifelineFault(lifelines))
	}
	irreplaceable := restored
	for range 6 + rng.IntN(7) {
		role := pick(rng, scenario.Node, scenario.Node, scenario.Node, scenario.Relay, scenario.Relay,
			scenario.Gateway, scenario.Portal, scenario.Council, scenario.Client)
		kinds := []scenario.Kind{
			scenario.Kill, scenario.Pause, scenario.Restart, scenario.RestartEmpty, scenario.RestartOld, scenario.DiskFull,
			scenario.Partition, scenario.PartitionIn, scenario.PartitionOut, scenario.Degrade, scenario.ClockSkew,
		}
		if role == scenario.Relay {
			kinds = append(kinds, scenario.DieOff, scenario.Withdraw, scenario.Readdress)
		}
		kind, who := pick(rng, kinds...), randomVictims(rng, role)
		switch kind {
		case scenario.Kill, scenario.DieOff, scenario.Withdraw, scenario.Readdress:
			who = "count = 1"
			// A restore needs every member: one that is away may know better than the copy.
			if role == scenario.Council && restored {
				kind = scenario.Restart
			}
		case scenario.RestartEmpty, scenario.RestartOld:
			who = strings.Replace(who, "count = 4", "count = 5", 1) // Four stop a shard, but it takes five to lose a write.
			// No design keeps what a quorum of the council has lost.
			if role == scenario.Council {
				if irreplaceable {
					kind = scenario.Restart
				}
				who, irreplaceable = "count = 1", true
			}
		}
		fmt.Fprintf(&events, `  { at = "%dms", do = %q, role = %q, %s, lasts = "%ds"%s },`+"\n",
			rng.IntN(1000*lastStart), kind, role, who, 1+rng.IntN(longestFault), randomOffset(rng, kind, role))
	}
	world := rand.New(rand.NewPCG(uint64(seed), 4))
	tls, behindNAT, partTime := pick(world, 0, 0.667, 1), pick(world, 0, 0, 0.3, 0.6), pick(world, 0, 0, 0.2)
	online, hostileLifelines := pick(world, 0, 0.03), pick(world, 0, 0, 1)
	if lines != "" { // They might not all connect in the warm-up, which voids a run.
		online = 0
	}
	return fmt.Appendf(nil, randomWorld, seed, randomSeconds, events.String(), lines, tls, behindNAT, partTime, online, hostileLifelines)
}

func randomLifelineFault(rng *rand.Rand) string {
	kind := pick(rng, scenario.Kill, scenario.Pause, scenario.Restart, scenario.RestartEmpty, scenario.DiskFull,
		scenario.Partition, scenario.PartitionIn, scenario.PartitionOut, scenario.Degrade, scenario.ClockSkew)
	return fmt.Sprintf(`  { at = "%dms", do = %q, role = "lifeline", share = 1, lasts = "%ds"%s },`+"\n",
		rng.IntN(1000*lastStart), kind, 1+rng.IntN(longestFault), randomOffset(rng, kind, scenario.Lifeline))
}

// randomSites mutes or deafens the largest hosting sites.
func randomSites(rng *rand.Rand) string {
	at := rng.IntN(lastStart)
	return fmt.Sprintf(`  { at = "%ds", do = %q, role = "servers", pick = "site", share = %v, lasts = "%ds" },`+"\n",
		at, pick(rng, scenario.PartitionIn, scenario.PartitionOut), pick(rng, 0.15, 0.3, 0.5), 1+rng.IntN(randomSeconds-calmSeconds-at))
}

// randomCut takes some of one server's links to another role, in one direction or both.
func randomCut(rng *rand.Rand) string {
	ends := pick(rng, [][2]scenario.Role{
		{scenario.Portal, scenario.Relay}, {scenario.Portal, scenario.Relay}, {scenario.Portal, scenario.Council},
		{scenario.Portal, scenario.Node}, {scenario.Gateway, scenario.Node}, {scenario.Gateway, scenario.Council},
	}...)
	return fmt.Sprintf(`  { at = "%ds", do = "sever", role = %q, count = 1, from = %q, from_share = %v, lasts = "%ds"%s },`+"\n",
		rng.IntN(lastStart), ends[0], ends[1], pick(rng, 0.3, 0.6, 0.9), 1+rng.IntN(longestFault), pick(rng, "", `, way = "in"`, `, way = "out"`))
}

// randomFilter has the largest ISPs block a carrier, or freeze connections.
func randomFilter(rng *rand.Rand, kind scenario.Kind) string {
	at := rng.IntN(lastStart)
	return fmt.Sprintf(`  { at = "%ds", do = %q, pick = "site", share = %v, lasts = "%ds" },`+"\n",
		at, kind, pick(rng, 0.15, 0.4, 1), 1+rng.IntN(randomSeconds-calmSeconds-at))
}

// randomJump sets every member's clock so far ahead that the council is held until they are mended.
func randomJump(rng *rand.Rand) string {
	return fmt.Sprintf(`  { at = "%ds", do = "clock_skew", role = "council", share = 1, offset = "30d", lasts = "%ds" },`+"\n",
		rng.IntN(lastStart), 1+rng.IntN(longestFault))
}

func randomRestore(rng *rand.Rand) string {
	at := 2 + rng.IntN(lastStart-1)
	return fmt.Sprintf(`  { at = "%ds", %s, offset = "%ds", lasts = "%ds" },`+"\n",
		at, pick(rng, `do = "restore"`, `do = "restart_old", role = "council", share = 1`), 1+rng.IntN(at), 1+rng.IntN(longestFault))
}

// randomLines are at worst those of scenarios/slow-line.toml.
func randomLines(rng *rand.Rand) string {
	rtt := 400 + rng.IntN(1200)
	return fmt.Sprintf("\n[network]\nclient_rtt = [\"%dms\", \"%dms\"]\nloss = %.3f\nclient_kbit = %d\n",
		rtt, rtt+1000, 0.04*rng.Float64(), 150+rng.IntN(250))
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func randomVictims(rng *rand.Rand, role scenario.Role) string {
	switch role {
	case scenario.Node:
		return pick(rng, "share = 0.1", "share = 0.3", "share = 0.6", `pick = "holders", count = 3`, `pick = "holders", count = 4`)
	case scenario.Relay, scenario.Client:
		return pick(rng, "share = 0.1", "share = 0.3")
	}
	return pick(rng, "count = 1", "count = 1", "count = 2", "share = 1")
}

func randomOffset(rng *rand.Rand, kind scenario.Kind, role scenario.Role) string {
	switch {
	case kind == scenario.RestartOld:
		return fmt.Sprintf(`, offset = "%ds"`, 5+rng.IntN(60))
	case kind == scenario.Degrade:
		return fmt.Sprintf(`, offset = "%dms", loss = %.2f`, rng.IntN(600), rng.Float64()/10)
	case kind == scenario.ClockSkew && role == scenario.Client:
		return fmt.Sprintf(`, offset = "%dh"`, pick(rng, -1, 1)*(1+rng.IntN(12)))
	case kind == scenario.ClockSkew:
		return fmt.Sprintf(`, offset = "%dm"`, pick(rng, -1, 1)*(1+rng.IntN(10)))
	}
	return ""
}
