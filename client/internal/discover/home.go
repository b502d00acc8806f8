package discover

import (
	"slices"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A homeTally collects members' word on the home of one identity, and their parts of its key.
type homeTally struct {
	r      *Runner
	seed   record.Seed
	signer record.Signer
	box    record.Box

	added     int
	parts     map[version][]bls.Partial
	records   [][]byte         // unverified
	certified *wallet.Identity // once a threshold agree, and their parts make the key
}

// A version is what members must agree on for their parts to combine.
type version struct {
	home    record.Home
	sharing string // encoded
}

func (r *Runner) newHomeTally(seed record.Seed) *homeTally {
	return &homeTally{r: r, seed: seed, signer: seed.Signer(), box: seed.Box(), parts: map[version][]bls.Partial{}}
}

// add takes the answer of a member that has not been counted yet.
func (t *homeTally) add(m record.Member, got *message.Decision) error {
	t.records = append(t.records, got.Records...)
	if t.certified != nil {
		return nil
	}
	network := t.r.network.ID()
	part, err := got.OpenPart(network, t.box)
	if err != nil || len(got.Sharing) == 0 {
		return record.ErrForged
	}
	v := version{got.Home, string(wire.Marshal(&got.Sharing))}
	t.added++
	t.parts[v] = append(t.parts[v], bls.Partial{Member: m.ID, Value: part})
	if len(t.parts[v]) < int(t.r.network.Roster().Threshold) {
		return nil
	}
	// One check of the whole does for all its parts, unless somebody has lied.
	statement := got.Home.Name().Statement(network)
	key, err := bls.Combine(t.parts[v], len(got.Sharing))
	if err == nil && got.Sharing.Key().Verify(statement, key) {
		t.certified = &wallet.Identity{Seed: t.seed, Home: got.Home, Key: key, CheckedIn: t.r.Epoch()}
		return nil
	}
	t.parts[v] = slices.DeleteFunc(t.parts[v], func(p bls.Partial) bool { return !got.Sharing.Verify(statement, p) })
	return nil
}

// astray returns how many of the answers added are false, or differ from most.
func (t *homeTally) astray() int {
	most := 0
	for _, parts := range t.parts {
		most = max(most, len(parts))
	}
	return t.added - most
}
