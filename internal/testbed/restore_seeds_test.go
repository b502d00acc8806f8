package testbed_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

var restoreSeeds = flag.Int("restores", 0, "how many seeds TestARestoreIsWholeJustWhenItCanBe tries")

// seedsInAWorld share one history, which costs more than all of them.
const seedsInAWorld = 25

// A world has one, four or seven members, and up to three eras. Its council is then lost, and each seed draws a fate for every file that is left.
// A restore that says it is whole must have all that anyone was told. One that has the blocks in reach, and enough sound sources, must be whole.
// Run one world again with -run 'JustWhenItCanBe/^7$' and enough -restores.
func TestARestoreIsWholeJustWhenItCanBe(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	foreign := anotherNetworksFiles(t)
	for number := range cmp.Or(*restoreSeeds, 6*seedsInAWorld) / seedsInAWorld {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(number), 0))
			plan := testbed.Plan{Members: 1 + 3*(number%3), Relays: 12, Gateways: 1 + random.IntN(2), Portals: 1 + random.IntN(3), Log: slog.LevelError}
			if number%6 == 0 {
				plan.Gateways, plan.Portals = 1, 1
			}
			testbed.Run(t, plan, func(w *testbed.World) {
				h := liveAndLose(w, random, foreign)
				for seed := number * seedsInAWorld; seed < (number+1)*seedsInAWorld; seed++ {
					h.try(seed)
				}
				t.Logf("of %d restores, %d were whole, and %d had to be", seedsInAWorld, h.whole, h.due)
			})
		})
	}
}

// anotherNetworksFiles returns a folder for each kind of disk, from a network whose servers have the same keys.
func anotherNetworksFiles(t *testing.T) map[string]string {
	folders := map[string]string{"backup": t.TempDir(), "portal": t.TempDir(), "gateway": t.TempDir(), "copy": t.TempDir()}
	plan := testbed.Plan{Relays: 6, Log: slog.LevelError, Params: func(p *record.Params) { p.NodeEffort++ }}
	testbed.Run(t, plan, func(w *testbed.World) {
		linkLogCopy(w, w.Members[0], folders["copy"])
		join(w)
		time.Sleep(5 * time.Minute) // Its chain is the longer.
		slices.Concat(w.Members, w.Portals, w.Gateways).Stop()
		for kind, s := range map[string]*testbed.Server{"backup": w.Members[0], "portal": w.Portals[0], "gateway": w.Gateways[0]} {
			check(w, os.CopyFS(folders[kind], os.DirFS(filepath.Join(s.Dir(), "data"))))
		}
	})
	return folders
}

func check(w *testbed.World, err error) {
	if w.T.Helper(); err != nil {
		w.T.Fatal(err)
	}
}

// A disk is a backup, the log-copy, or a witness's data.
type disk struct {
	kind   string
	path   func() string
	server *testbed.Server // of a witness
	older  []string        // copies from earlier times
}

// A history is what a world's people were told, and what is left of it.
type history struct {
	*testbed.World
	foreign map[string]string
	homes   map[record.Key]record.Home
	backups []string
	logs    []*disk // the witnesses, and then any log-copy
	copy    string
	network *record.Network

	whole, due int
}

func (h *history) witnesses() testbed.Servers { return slices.Concat(h.Portals, h.Gateways) }

func (h *history) admit() {
	p := h.Newcomer()
	p.Open()
	h.Await("a newcomer has a home", 2*time.Minute, func() bool { return p.Wallet().Identity != nil })
	h.homes[p.Wallet().Identity.Seed.Signer().Key()] = homeOf(p)
	p.Close()
}

// wipeMembers leaves them only the link, which is backed up with their keys.
func (h *history) wipeMembers() {
	if loseCouncil(h.World); h.copy != "" {
		linkLogCopy(h.World, h.Members[0], h.copy)
	}
}

// backUp copies a member's data, and every log as it now is.
func (h *history) backUp(m *testbed.Server) {
	h.witnesses().Stop()
	m.Stop()
	for _, d := range h.logs {
		d.older = append(d.older, h.T.TempDir())
		check(h.World, os.CopyFS(d.older[len(d.older)-1], os.DirFS(d.path())))
	}
	h.witnesses().Start()
	h.backups = append(h.backups, m.BackUp())
	h.Await("the member is back", 2*time.Minute, func() bool { return m.Health() == "ok" })
}

func liveAndLose(w *testbed.World, random *rand.Rand, foreign map[string]string) *history {
	h := &history{World: w, foreign: foreign, homes: map[record.Key]record.Home{}}
	w.People[0].Close()
	for _, s := range h.witnesses() {
		h.logs = append(h.logs, &disk{kind: strings.TrimRight(s.Name, "0123456789 "), server: s, path: func() string { return filepath.Join(s.Dir(), "data") }})
	}
	if len(w.Members) == 1 && random.IntN(3) > 0 {
		h.copy = w.T.TempDir()
		h.logs = append(h.logs, &disk{kind: "copy", path: func() string { return h.copy }})
		linkLogCopy(w, w.Members[0], h.copy)
	}
	if random.IntN(4) == 0 {
		hideLogs(w)
	}
	for eras := 1 + random.IntN(3); ; {
		h.admit()
		h.backUp(w.Members[random.IntN(len(w.Members))])
		h.admit()
		if eras--; eras == 0 {
			break
		}
		h.wipeMembers()
		if random.IntN(3) == 0 {
			restoreAll(w, h.backups[len(h.backups)-1], "Declared era", lossy)
		} else {
			restoreAll(w, h.backups[len(h.backups)-1], nothingLost)
		}
	}
	if random.IntN(2) == 0 && len(w.Portals)+len(w.Gateways) > 2 { // The last home is on no more disks than it must be.
		w.Portals[0].Kill()
	}
	h.admit()
	file, err := os.ReadFile(filepath.Join(w.Gateways[0].Dir(), "data", "network.json"))
	if h.network = w.Network(); err == nil {
		h.network, err = record.ParseNetwork(file)
		check(w, err)
	}
	h.wipeMembers()
	slices.Concat(w.Relays, w.Nodes, h.witnesses()).Kill()
	return h
}

// hideLogs ends every log with a file that has a later name than any block, as a network that used those servers before may have.
func hideLogs(w *testbed.World) {
	witnesses := slices.Concat(w.Portals, w.Gateways)
	witnesses.Stop()
	for _, s := range witnesses {
		for member := range len(w.Members) {
			check(w, host.WriteFile(filepath.Join(s.Dir(), "data", "blocks", fmt.Sprint(member+1), "4000000000-00000000000000000001"), nil, 0o600))
		}
	}
	witnesses.Start()
}

type fate string

const (
	sound      fate = "sound"
	old        fate = "old"
	copied     fate = "copied"
	cutShort   fate = "cut short"
	unreadable fate = "unreadable"
	absent     fate = "absent"
	anothers   fate = "another network's"
)

var badFates = []fate{old, copied, cutShort, unreadable, absent, anothers}

// A ruin is what one seed has done to a disk.
type ruin struct {
	*disk
	fates map[string]fate // by name, those that are not sound
	aside string          // where their originals are
}

func namesIn(dir string) (names []string) {
	filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if name, _ := filepath.Rel(dir, path); err == nil && !e.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// damage draws one fate for all of a disk's files, or one for each. It moves the originals, so that they are still such afterwards.
func (h *history) damage(d *disk, random *rand.Rand, odds float64) ruin {
	r := ruin{d, map[string]fate{}, h.T.TempDir()}
	shared, older := sound, ""
	if random.Float64() < odds {
		shared = badFates[random.IntN(len(badFates))]
	}
	if len(d.older) > 0 {
		older = d.older[random.IntN(len(d.older))]
	}
	for _, name := range namesIn(d.path()) {
		f, path := shared, filepath.Join(d.path(), name)
		if random.Float64() < odds/2 {
			f = badFates[random.IntN(len(badFates))]
		}
		if f == sound {
			continue
		}
		r.fates[name] = f
		data, err := os.ReadFile(path)
		check(h.World, cmp.Or(err, host.MakeDir(filepath.Dir(filepath.Join(r.aside, name))), os.Rename(path, filepath.Join(r.aside, name))))
		switch f {
		case old:
			data, err = os.ReadFile(filepath.Join(older, name))
		case anothers:
			data, err = os.ReadFile(filepath.Join(h.foreign[d.kind], name))
		case cutShort:
			data = data[:int(random.Float64()*float64(len(data)))]
		case unreadable: // even for root
			check(h.World, os.Symlink(path, path))
		}
		if err == nil && f != absent && f != unreadable {
			check(h.World, os.WriteFile(path, data, 0o600))
		}
	}
	return r
}

func (h *history) mend(r ruin) {
	for name := range r.fates {
		check(h.World, os.Rename(filepath.Join(r.aside, name), filepath.Join(r.path(), name)))
	}
}

// spared reports whether all the files whose names begin so are sound, or have one of some other fates.
func (r ruin) spared(prefix string, harmless ...fate) bool {
	for name, f := range r.fates {
		if strings.HasPrefix(name, prefix) && !slices.Contains(harmless, f) {
			return false
		}
	}
	return true
}

var readable = []fate{old, copied, cutShort, absent, anothers}

// isDown reports whether it is a gateway's, and that would refuse to start.
func (r ruin) isDown() bool {
	return r.kind == "gateway" && !(r.spared("directory-", readable...) && r.spared("draft-", readable...) && r.spared("network.json", readable...))
}

// reach returns the height of a member's checkpoint on an undamaged disk, and the prefix of that member's files of blocks.
func (d *disk) reach(member int) (height uint64, blocks string) {
	blocks = fmt.Sprintf("blocks/%d/", member)
	if d.kind == "gateway" {
		var deposit control.Deposit
		file, _ := os.ReadFile(filepath.Join(d.path(), fmt.Sprint("deposit-", member)))
		wire.UnmarshalPrefix(file, &deposit)
		return deposit.Height, blocks
	}
	if d.kind == "copy" {
		blocks = fmt.Sprintf("%d/", member)
	}
	file, _ := os.ReadFile(filepath.Join(d.path(), fmt.Sprint("checkpoint-", member)))
	height, _ = binary.Uvarint(bytes.TrimPrefix(file, []byte{1 << 3})) // the first field of a commit
	return height, blocks
}

// furthest returns, for each disk, the logs on it that go as far as any.
func (h *history) furthest() map[*disk][]string {
	logs, most := map[*disk][]string{}, uint64(0)
	for _, d := range h.logs {
		for member := range len(h.Members) {
			height, blocks := d.reach(member + 1)
			if height > most {
				most = height
				clear(logs)
			}
			if height == most {
				logs[d] = append(logs[d], blocks)
			}
		}
	}
	return logs
}

// isDue reports whether a restore surely has all that it needs, and whether that includes the log-copy. It may be whole with less.
func (h *history) isDue(backup ruin, logs []ruin, furthest map[*disk][]string) (due, byCopy bool) {
	soundWitnesses, soundCopy, blocksInReach := 0, false, false
	for _, r := range logs {
		if r.server != nil && !(r.spared("network.json", copied) && r.spared("mirror/network.json", copied)) {
			return false, false // It may not know the era.
		}
		if r.isDown() || r.kind == "gateway" && !r.spared("deposit-", readable...) {
			return false, false // It cannot say what the council has published or drafted, so the operator must mend it, or do without it.
		}
		sound := r.spared("checkpoint-") && r.spared("deposit-") && r.spared("blocks/stamp-")
		if r.server != nil && sound {
			soundWitnesses++
		}
		soundCopy = soundCopy || r.kind == "copy" && sound && r.spared("network.json", copied)
		blocksInReach = blocksInReach || slices.ContainsFunc(furthest[r.disk], func(blocks string) bool { return r.spared(blocks, copied) })
	}
	enough := soundWitnesses >= recovery.QuorumOf(len(h.witnesses())).Restart
	return backup.spared("", copied) && blocksInReach && (soundCopy || enough), soundCopy && !enough
}

func (h *history) try(seed int) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	odds, furthest := []float64{0.03, 0.1, 0.25, 0.5}[random.IntN(4)], h.furthest()
	path, which := h.T.TempDir(), random.IntN(len(h.backups))
	check(h.World, os.CopyFS(path, os.DirFS(h.backups[which])))
	backup := h.damage(&disk{kind: "backup", path: func() string { return path }, older: h.backups[:which]}, random, odds/8)
	var logs []ruin
	for _, d := range h.logs {
		logs = append(logs, h.damage(d, random, odds))
	}
	story := fmt.Sprintf("seed %d, from backup %d of %d %v", seed, which+1, len(h.backups), backup.fates)
	for _, r := range logs {
		story += fmt.Sprintf(", %s %v", r.kind, r.fates)
	}

	var without []string
	for _, r := range logs {
		if r.isDown() {
			without = append(without, h.network.Roster().Gateways[r.server.Index].URL)
		} else if r.server != nil {
			r.server.Start()
		}
	}
	first := h.Members[0]
	due, byCopy := h.isDue(backup, logs, furthest) // The link was never removed, so the operator can vouch for a sound copy.
	said, err := first.Restore(path, again, func(r *recovery.Restore) { r.Without, r.Newest, r.Vouch = without, true, byCopy })
	_, unsigned := os.Stat(filepath.Join(first.Dir(), recovery.DeclarationFile))
	switch {
	case err == nil && strings.Contains(said, nothingLost):
		h.whole++
		h.checkOrigin(first.Origin(), story)
		if len(h.Members) > 1 && due && seed%4 == 0 {
			if said, err := h.Members[1].Restore(first.Origin()); err != nil || !strings.Contains(said, nothingLost) {
				h.T.Errorf("%s: the second operator was told: %s%v", story, said, err)
			}
		}
	case unsigned == nil:
		h.T.Errorf("%s: a loss was signed unasked: %s%v", story, said, err)
	case due:
		h.T.Errorf("%s: the blocks are in reach, and enough sources are sound, but: %s%v", story, said, err)
	}
	if due {
		h.due++
	}
	h.witnesses().Stop()
	for _, r := range logs {
		h.mend(r)
	}
	h.wipeMembers()
	check(h.World, os.RemoveAll(path))
}

// checkOrigin fails unless everyone has the home that they were given, and the voucher that bought it is spent.
func (h *history) checkOrigin(path, story string) {
	file, err := os.ReadFile(path)
	check(h.World, err)
	file, _, _ = bytes.Cut(file, []byte("hopscotch proof"))
	end := len(file) - 8
	s, err := state.Load(h.network, file[:end-int(binary.BigEndian.Uint64(file[end:]))])
	check(h.World, err)
	for key, want := range h.homes {
		if home, _ := s.HomeOf(key); home != want || !s.Seating().Spent(key) {
			h.T.Errorf("%s: it is said to be whole, but a home is lost, or its voucher would work again", story)
			return
		}
	}
}
