package record

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"example.com/hopscotch/internal/proto/wire"
)

const (
	// MaxLifelines bounds those in a roster. At one for 4,000 people, that is enough for 768,000 who are cut off at once.
	MaxLifelines = 192
	// maxLifelineBytes leaves room for the rest of a roster's extension. That many fit if each one's names come to 150 bytes, and 48 whatever their names.
	maxLifelineBytes = 55 << 10
)

// A Lifeline is a slow public relay, in no home, for people who are without one of their own.
type Lifeline struct {
	Peer          // its keys, and the address that portals dial
	Front Gateway `json:"front"` // clients reach it as they would a gateway
}

func (l *Lifeline) Code(c *wire.Codec) {
	l.Peer.Code(c)
	l.Front.Code(c)
}

// codeExtension codes the roster's extension, in which any lifelines, STUN servers and Whole follow the first byte.
// So a roster that has none keeps the hash by which its network is named.
func (r *Roster) codeExtension(c *wire.Codec) {
	whole := string(r.Extension)
	if r.hasOptional() {
		first := min(1, len(whole))
		whole = whole[:first] + string(wire.Marshal(wire.Func(r.codeOptional))) + whole[first:]
	}
	if c.String(&whole, maxRosterExtension); c.Reading() {
		r.splitExtension(Extension(whole))
	}
}

func (r *Roster) codeOptional(c *wire.Codec) {
	wire.List(c, &r.Lifelines, MaxLifelines)
	r.codeSTUN(c)
	if r.Whole != nil || c.Reading() && r.Era != 0 && c.More() { // Only a restore sets it.
		wire.Option(c, &r.Whole)
	}
}

func (r *Roster) hasOptional() bool { return len(r.Lifelines)+len(r.STUN) > 0 || r.Whole != nil }

// splitExtension takes those out of an extension, and leaves what a later revision has put after them.
func (r *Roster) splitExtension(e Extension) {
	optional := wire.Func(r.codeOptional)
	if len(e) < 2 || wire.UnmarshalPrefix([]byte(e[1:]), optional) != nil || !r.hasOptional() {
		r.Extension, r.Lifelines, r.STUN, r.Whole = e, nil, nil, nil
		return
	}
	r.Extension = e[:1] + e[1+len(wire.Marshal(optional)):]
}

func (r *Roster) validateLifelines() error {
	size := 0
	for _, l := range r.Lifelines {
		size += len(wire.Marshal(&l))
	}
	if len(r.Lifelines) > 0 && r.Extension == "" || len(r.Lifelines) > MaxLifelines || size > maxLifelineBytes {
		return errors.New("the roster's extension cannot hold its lifelines: list fewer, or give them shorter names")
	}
	for i, l := range r.Lifelines {
		if slices.ContainsFunc(r.Lifelines[:i], func(o Lifeline) bool { return o.Key == l.Key }) {
			return fmt.Errorf("lifeline %v is listed twice", l.Key)
		}
		if _, _, err := net.SplitHostPort(l.Addr); err != nil {
			return fmt.Errorf("lifeline %v needs an address of the form host:port", l.Key)
		}
		if l.Front.Validate() != nil || l.Front.Zone != (Zone{}) || max(len(l.Addr), len(l.Front.URL), len(l.Front.Front), len(l.Front.Addr)) > MaxName {
			return fmt.Errorf("lifeline %v needs a URL of the form https://host/path, and no name over %d bytes", l.Key, MaxName)
		}
	}
	return nil
}
