package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/standin"
)

// A memberFault befalls one member, or all of them, during a wave.
type memberFault struct {
	at, lasts time.Duration // If lasts is 0, the member does not return.
	kind      string
	member    int
}

const everyMember = -1

var faultKinds = []string{"kill", "wipe", "old", "pause"}

// addFault takes the text of a -fault flag.
func (w *wave) addFault(text string) error {
	words := strings.Fields(text)
	if len(words) != 4 || !slices.Contains(faultKinds, words[1]) {
		return errors.New(`write it like "6s kill all 2s"`)
	}
	at, badAt := time.ParseDuration(words[0])
	member, badMember := strconv.Atoi(strings.Replace(words[2], "all", strconv.Itoa(everyMember), 1))
	lasts, badLasts := time.ParseDuration(words[3])
	w.faults = append(w.faults, memberFault{at, lasts, words[1], member})
	slices.SortStableFunc(w.faults, func(a, b memberFault) int { return cmp.Compare(a.at, b.at) })
	return cmp.Or(badAt, badMember, badLasts)
}

// suffer puts a server through its faults, from the start of the wave. It reports whether the server then runs.
func (w *wave) suffer(ctx context.Context, s *waveServer) bool {
	faults := slices.DeleteFunc(slices.Clone(w.faults), func(f memberFault) bool {
		return s.role != "council" || f.member != s.index && f.member != everyMember
	})
	data, old := filepath.Join(s.dir, "data"), filepath.Join(s.dir, "old")
	if slices.ContainsFunc(faults, func(f memberFault) bool { return f.kind == "old" }) {
		check(s.Process.Signal(syscall.SIGSTOP))
		check(os.CopyFS(old, os.DirFS(data)))
		check(s.Process.Signal(syscall.SIGCONT))
	}
	for _, f := range faults {
		if !host.Sleep(ctx, time.Until(w.at.Add(f.at))) {
			fmt.Printf("member %d: the wave was over before its %s\n", s.index, f.kind)
			return true
		}
		if f.kind == "pause" {
			check(s.Process.Signal(syscall.SIGSTOP))
		} else {
			s.end()
		}
		if f.kind == "wipe" || f.kind == "old" {
			check(os.RemoveAll(data))
		}
		if f.kind == "old" {
			check(os.CopyFS(data, os.DirFS(old)))
		}
		if f.lasts == 0 || !host.Sleep(ctx, f.lasts) {
			return false
		}
		if f.kind == "pause" {
			check(s.Process.Signal(syscall.SIGCONT))
		} else {
			s.start()
		}
	}
	return true
}

// mustLookUp reports whether someone who has been told a relay, but not its registration, counts as served.
// Members keep registrations only in memory. So once all have crashed a client asks the nodes, which a wave does not play.
func (b *band) mustLookUp() bool {
	crashed := slices.ContainsFunc(b.faults, func(f memberFault) bool {
		return f.member == everyMember && f.kind != "pause" && time.Since(b.at) > f.at
	})
	if crashed {
		b.counts["were left to look their relay up"]++
	}
	return crashed
}

// recall restarts every server from its disk, and asks each member about everyone who was told a new home.
// It reports whether all say that the old identity has left, and put the people of one home at one relay.
func (w *wave) recall(servers []*waveServer, people []*person) bool {
	const patience, askers = 2 * time.Minute, 64
	for _, s := range servers {
		s.start()
		defer s.end()
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	movers := slices.DeleteFunc(slices.Clone(people), func(c *person) bool { return c.home == 0 })

	var mu sync.Mutex
	var asking sync.WaitGroup
	counts, relayOf := map[string]int{}, map[uint64]record.Key{}
	for i, m := range w.network.Roster().Members {
		issuer, pool := ticket.NewIssuer(w.network.ID(), standin.Seed("council", i)), rpc.NewPool(rpc.PoolConfig{Dial: dialAs(i)})
		defer pool.Close()
		for some := range slices.Chunk(movers, len(movers)/askers+1) {
			asking.Go(func() {
				for _, c := range some {
					left, spare := standin.Seed("identity", c.identity).Signer().Key(), filler("spare", c.identity)
					was, errWas := standingOf(ctx, pool, m.Peer.Addr, issuer.Issue(left, spare))
					is, errIs := standingOf(ctx, pool, m.Peer.Addr, issuer.Issue(spare, spare))
					mu.Lock()
					relayOf[c.home] = cmp.Or(relayOf[c.home], is.Relay)
					switch {
					case errWas != nil || errIs != nil:
						counts[cmp.Or(errWas, errIs).Error()]++
					case !was.Left || is.Left:
						counts["LOST: a move"]++
					case is.Relay != relayOf[c.home] || is.Relay == c.relay:
						counts["WRONG: another home than it was told"]++
					}
					mu.Unlock()
				}
			})
		}
	}
	asking.Wait()
	fmt.Printf("after a restart, asked %d members about %d movers, in %.1f s\n", len(w.members), len(movers), time.Since(began).Seconds())
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%9d %s\n", counts[what], what)
	}
	return len(counts) == 0
}

// standingOf asks one member about the identity of a ticket, until it has an answer.
func standingOf(ctx context.Context, pool *rpc.Pool, addr string, t ticket.Held) (s message.Standing, _ error) {
	for ; ctx.Err() == nil; host.Sleep(ctx, 250*time.Millisecond) {
		var b message.Batch
		keys := ticket.Seal(&b, (&message.Question{Time: time.Now()}).Unsigned(), ticket.Set{t})
		sealed, err := pool.Call(ctx, addr, slices.Concat(b.SealedRequests[0].SealedRequest, b.SharedPayload))
		if err != nil {
			continue
		}
		reply, err := keys[0].Open(sealed)
		switch {
		case err == nil && reply.Status == message.Retry:
		case err == nil && reply.Status == message.Unknown:
			return s, errors.New("LOST: an identity")
		case err != nil || reply.Decode(&s) != nil:
			return s, errors.New("WRONG: no standing: " + reply.Reason)
		default:
			return s, nil
		}
	}
	return s, errors.New("UNANSWERED after the restart")
}
