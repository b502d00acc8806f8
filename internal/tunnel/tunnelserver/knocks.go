package tunnelserver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/hopscotch/internal/limit/quota"
)

// A knock is a connection's first packet, or a datagram to a target that is not answering. With those a client could make the
// portal flood a stranger, and one puzzle buys any number of sessions. So all of a relay's sessions draw them by turns from one supply.
//
// A knock that is answered can be used again. So the supply is spent only on silence and refusals.
const (
	knocksPerSecond, knocksAtOnce = 100, 4096
	// knockSize is what one counts for in a [quota.Rate], which is meant for bytes.
	knockSize = 1 << 10
	// maxSupplies is several times as many relays as a portal takes. The one that has been idle longest is full again, and is forgotten.
	maxSupplies = 1 << 15
)

// supplies has one for each relay, and for each client of a lifeline, since that has a pass of its own.
type supplies struct {
	*lru.Cache[string, *quota.Rate]
}

func newSupplies() supplies {
	cache, _ := lru.New[string, *quota.Rate](maxSupplies) // Its size is valid.
	return supplies{cache}
}

func (s supplies) of(from Origin) *quota.Rate {
	owner, atOnce := from.Relay, int64(knocksAtOnce)
	if from.Lifeline {
		owner, atOnce = from.owner(), maxStreams
	}
	name := strings.Join(owner, "/")
	if supply, ok := s.Get(name); ok {
		return supply
	}
	fresh := quota.NewRateWithBurst(knocksPerSecond*knockSize, atOnce*knockSize)
	raced, _, _ := s.PeekOrAdd(name, fresh)
	return cmp.Or(raced, fresh)
}

// Knocks are one session's. Nil has no limit.
type Knocks struct {
	spare  chan struct{}
	name   string // among the sessions of its client
	origin func() Origin
	from   supplies
}

// Take returns once a knock may be sent, or ctx has ended.
func (k *Knocks) Take(ctx context.Context) error {
	if k == nil {
		return nil
	}
	select {
	case <-k.spare:
		return nil
	default:
	}
	origin := k.origin()
	supply := k.from.of(origin)
	if supply.Allow(knockSize) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turn := make(chan error, 1)
	go func() { turn <- supply.Wait(ctx, slices.Concat(origin.Client, quota.Owner{k.name}), knockSize) }()
	select {
	case <-k.spare: // Another has been answered meanwhile.
		return nil
	case err := <-turn:
		return err
	}
}

// Answered gives back one that was taken. The session keeps it only while the supply is empty, since a flood would then have it.
func (k *Knocks) Answered() {
	if k == nil {
		return
	}
	if supply := k.from.of(k.origin()); supply.Allow(knockSize) {
		supply.Refund(2 * knockSize)
		return
	}
	select {
	case k.spare <- struct{}{}:
	default:
	}
}

type knocksKey struct{}

// KnocksOf returns those that [Config.Dial] must take, one for each address that it tries.
func KnocksOf(ctx context.Context) *Knocks {
	k, _ := ctx.Value(knocksKey{}).(*Knocks)
	return k
}
