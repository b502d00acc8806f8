package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/metrics"
)

const (
	catchUpInterval  = 100 * time.Millisecond
	complainInterval = 10 * time.Second
)

// catchUp fetches what this member lacks. It returns when ctx ends, or with a
// snapshot. CometBFT's own gossip is no faster than the council under load, so it
// closes only the last block or two of a gap.
func (s *session) catchUp(ctx context.Context) (*arrival, error) {
	for quiet := time.Now(); ; {
		beats := s.heard()
		if s.ready.Load() {
			quiet = time.Now()
		} else if time.Since(quiet) > complainInterval {
			quiet = time.Now()
			s.complain(beats)
		}
		// Trying them in any fixed order would let one liar stall this member.
		rand.Shuffle(len(beats), func(i, j int) { beats[i], beats[j] = beats[j], beats[i] })
		a, err := s.catchUpOnce(ctx, beats)
		if a != nil {
			return a, nil
		}
		if err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("could not catch up; trying again", "err", err)
		}
		if !host.Sleep(ctx, catchUpInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

// complain tells the operator whom this member is waiting for.
func (s *session) complain(beats []*beat) {
	_, heardAll := s.enough(beats)
	someHaveData := slices.ContainsFunc(beats, func(b *beat) bool { return !b.blank() })
	if heardAll && !someHaveData && Lost(s.cfg.Dir) {
		s.cfg.Log.Error("no member has any data, and this network cannot be founded twice; give one member a backup of its data")
		return
	}
	var silent []string
	for _, p := range s.cfg.Peers() {
		if p.Key != s.self && !slices.ContainsFunc(beats, func(b *beat) bool { return b.from == p.Key }) {
			silent = append(silent, p.Addr)
		}
	}
	s.cfg.Log.Warn("not caught up; see that the silent members are up, and that the network file is the newest",
		"silent", metrics.Public(strings.Join(silent, " ")), "blank_disk", s.engine == nil)
}

func (s *session) catchUpOnce(ctx context.Context, beats []*beat) (*arrival, error) {
	own := int64(-1)
	if s.engine != nil {
		own = s.engine.height()
	}
	sources := slices.DeleteFunc(slices.Clone(beats), func(b *beat) bool {
		return own < 0 || b.Height <= own+1 || b.Base == 0 || b.Base > own+1 || s.provenHeight(b) == 0
	})
	// Blocks are cheaper, provided that an honest member has them.
	snap, from, ok := s.agreedSnapshot(beats)
	if ok && (own < 0 || snap.Height > own+1 && len(sources) < witnesses(len(s.cfg.Peers()))) {
		s.cfg.Log.Info("fetching a snapshot", "height", snap.Height, "bytes", snap.Size)
		return s.fetchSnapshot(ctx, from, snap)
	}
	if len(sources) > 0 {
		return nil, s.fetchBlocks(ctx, sources[0].from)
	}
	if own < 0 {
		return s.begin(beats)
	}
	return nil, nil
}

// agreedSnapshot returns the newest snapshot that can be believed, and a member
// that has it.
func (s *session) agreedSnapshot(beats []*beat) (best snapshot, from Key, ok bool) {
	need := witnesses(len(s.cfg.Peers()))
	// If all the others have lost their disks too, the few that have not are
	// believed, provided that the ledger is known to have been running.
	if _, all := s.enough(beats); all && (s.top(beats, 0) > 0 || Lost(s.cfg.Dir)) {
		need = min(need, len(slices.DeleteFunc(slices.Clone(beats), (*beat).blank)))
	}
	for _, b := range beats {
		for _, snap := range b.Snapshots {
			holders := 0
			for _, other := range beats {
				if slices.Contains(other.Snapshots, snap) {
					holders++
				}
			}
			if holders >= need && (!ok || snap.Height > best.Height) {
				best, from, ok = snap, b.from, true
			}
		}
	}
	return best, from, ok
}

// begin returns the initial state if every member is known to be at it or blank.
// With any fewer, the silent ones might hold the only copies of a running ledger.
// A member that has ever held a history begins no other.
func (s *session) begin(beats []*beat) (*arrival, error) {
	if _, all := s.enough(beats); !all || !MayBegin(s.cfg.Dir) {
		return nil, nil
	}
	if err := s.cfg.Machine.Load(bytes.NewReader(nil)); err != nil {
		return nil, err
	}
	var first bytes.Buffer
	if err := genesis(&first, s.cfg.Chain, s.cfg.Machine); err != nil {
		return nil, err
	}
	want := snapshot{Size: int64(first.Len()), Hash: sha256.Sum256(first.Bytes())}
	if slices.ContainsFunc(beats, func(b *beat) bool { return !b.blank() && b.Snapshots[0] != want }) {
		return nil, nil
	}
	s.cfg.Log.Info("no member holds a history, so the ledger begins here")
	partial, err := writePartial(s.cfg.Dir, func(w io.Writer) error {
		_, err := first.WriteTo(w)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &arrival{partial: partial}, nil
}
