package record

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

const (
	// MaxFronts bounds those of one gateway.
	MaxFronts = 8
	// maxFormer is how many of a gateway's earlier fronts are remembered.
	maxFormer = 16
	// maxRetired is for how many entries of earlier rosters the fronts are remembered, so that an old link sends nobody to them.
	maxRetired = 8
)

// Fronts are the ways to a gateway, as it has signed them itself. Once they are [Countersigned], clients
// use them in place of the one in the roster. They are void once the council changes the gateway's entry.
type Fronts struct {
	Of     Hash      `json:"of"`     // the gateway's entry
	Serial uint64    `json:"serial"` // the greatest counts
	Now    []Gateway `json:"now"`
	// Former names fronts that it has dropped: see [Network.Retired].
	Former    []Hash    `json:"former,omitempty"`
	Signature Signature `json:"signature"`
}

func (f *Fronts) body(c *wire.Codec) {
	f.Of.Code(c)
	c.U64(&f.Serial)
	wire.List(c, &f.Now, MaxFronts)
	wire.List(c, &f.Former, maxFormer)
}

func (f *Fronts) Code(c *wire.Codec) {
	f.body(c)
	f.Signature.Code(c)
}

func (f *Fronts) statement(network Hash) []byte {
	return Statement(network, "fronts", wire.Func(f.body))
}

// Hash names a gateway's entry, or a front.
func (g Gateway) Hash() Hash { return Sum("gateway", wire.Marshal(&g)) }

// SignFronts returns the next fronts of the gateway that has the signer's key.
func (n *Network) SignFronts(signer Signer, fronts []Gateway, now time.Time) (Fronts, error) {
	g, ok := n.Roster().GatewayByKey(signer.Key())
	if !ok {
		return Fronts{}, errors.New("the network lists no gateway with this key")
	}
	if len(fronts) == 0 || len(fronts) > MaxFronts {
		return Fronts{}, fmt.Errorf("a gateway has from 1 to %d fronts", MaxFronts)
	}
	// The time orders them even if the last have been lost.
	last := n.signedBy(g)
	last.Serial = max(last.Serial, n.Countersigned().Of(g.Hash()).Serial)
	f := Fronts{Of: g.Hash(), Serial: max(last.Serial+1, uint64(max(now.UnixMilli(), 0))), Now: fronts, Former: slices.Clone(last.Former)}
	for _, front := range last.Now {
		if !slices.Contains(fronts, front) {
			f.Former = append(f.Former, front.Hash())
		}
	}
	f.Former = f.Former[max(0, len(f.Former)-maxFormer):]
	f.Signature = signer.Sign(f.statement(n.id))
	return f, f.validate()
}

// validate also refuses what only JSON can hold, since that could not be passed on.
func (f *Fronts) validate() error {
	if len(f.Now) == 0 {
		return errors.New("a gateway needs a front")
	}
	return errors.Join(validateGateways(f.Now), wire.Unmarshal(wire.Marshal(f), new(Fronts)))
}

// AddFronts takes those that a gateway of any roster has signed, and that are newer than the ones known.
// It reports whether any of those were a listed gateway's.
func (n *Network) AddFronts(offered ...Fronts) (added bool) {
	if len(offered) == 0 {
		return false
	}
	n.extending.Lock()
	defer n.extending.Unlock()
	all, seen := map[Gateway]Fronts{}, map[Gateway]bool{}
	for _, r := range slices.Backward(n.rosters()) {
		for _, g := range r.Gateways {
			if seen[g] || g.Key == (Key{}) {
				continue
			}
			seen[g] = true
			known, entry := n.signedBy(g), g.Hash()
			f, _ := find(offered, func(f Fronts) bool { return f.Of == entry })
			if f.Serial > known.Serial && n.Signs(g, f) {
				known, added = f, added || r == n.Roster()
			}
			if known.Now != nil {
				all[g] = known
			}
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.fronts = all
	n.frontsVersion++
	return added
}

// FrontsVersion changes whenever FrontsOf may, for one roster.
func (n *Network) FrontsVersion() uint64 {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.frontsVersion
}

// Signs reports whether a gateway has signed some fronts for its entry, however long ago.
func (n *Network) Signs(g Gateway, f Fronts) bool {
	return f.Of == g.Hash() && f.validate() == nil && g.Key.Verify(f.statement(n.id), f.Signature)
}

func (n *Network) signedBy(g Gateway) Fronts {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.fronts[g]
}

// Fronts returns what the listed gateways have signed. It must not be modified.
func (n *Network) Fronts() (all []Fronts) {
	for _, g := range n.Roster().Gateways {
		if f := n.signedBy(g); f.Now != nil {
			all = append(all, f)
		}
	}
	return all
}

// FrontsEver is Fronts, followed by what the last gateways to have been removed or amended had signed.
// Nobody dials those, even if a link names them.
func (n *Network) FrontsEver() []Fronts {
	all := n.Fronts()
	most := min(len(all)+maxRetired, MaxGateways)
	n.mu.RLock()
	defer n.mu.RUnlock()
	for i := len(n.chain) - 2; i >= 0 && len(all) < min(most, len(n.fronts)); i-- {
		for _, g := range n.chain[i].Gateways {
			if f, ok := n.fronts[g]; ok && len(all) < most && !slices.ContainsFunc(all, func(o Fronts) bool { return o.Of == f.Of }) {
				all = append(all, f)
			}
		}
	}
	return all
}

// FrontsOf returns a listed gateway's newest fronts, though they may be only a proposal. It must not be modified.
func (n *Network) FrontsOf(g Gateway) []Gateway {
	if f := n.signedBy(g); f.Now != nil && f.Serial > n.Countersigned().Of(f.Of).Serial {
		return f.Now
	}
	return n.AgreedFrontsOf(g)
}

// Listed reports whether a front is one of the network's now.
func (n *Network) Listed(front Gateway) bool {
	return slices.ContainsFunc(n.Roster().Gateways, func(g Gateway) bool {
		return slices.Contains(n.FrontsOf(g), front.AsFront()) || n.Countersigned() != nil && slices.Contains(n.AgreedFrontsOf(g), front.AsFront())
	})
}

// Retired reports whether a front is known only as one of a gateway that the council has removed or amended.
// A listed gateway may go back to one that it has dropped.
func (n *Network) Retired(front Gateway) bool {
	front = front.AsFront()
	had := func(g Gateway) bool {
		signed := n.signedBy(g)
		return g.AsFront() == front || slices.Contains(n.FrontsOf(g), front) || slices.Contains(signed.Now, front) || slices.Contains(signed.Former, front.Hash())
	}
	lists := func(r *Roster) bool { return slices.ContainsFunc(r.Gateways, had) }
	return !lists(n.Roster()) && slices.ContainsFunc(n.rosters(), lists)
}
