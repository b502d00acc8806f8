package record

import (
	"strings"

	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/proto/wire"
)

// releaseMark begins the part of a roster's extension that names a release, after all that revision 4 reads.
// To that revision its zeros are two empty lists and an absent Whole, wherever it takes them for those.
const releaseMark = "\x00\x00\x00release"

type namedRelease release.Named

func (n *namedRelease) Code(c *wire.Codec) {
	c.String(&n.Version, MaxName)
	c.Fixed(n.Index[:])
}

// splitRelease returns the release that the extension names, if any, and the rest of it.
func (e Extension) splitRelease() (_ release.Named, rest Extension) {
	var n namedRelease
	first := min(1, len(e))
	fields, marked := strings.CutPrefix(string(e[first:]), releaseMark)
	if !marked || wire.UnmarshalPrefix([]byte(fields), &n) != nil || n.Version == "" {
		return release.Named{}, e
	}
	return release.Named(n), e[:first] + Extension(fields[len(wire.Marshal(&n)):])
}

// WithoutRelease returns a copy of r that names no release, and the one that r names.
func (r *Roster) WithoutRelease() (*Roster, release.Named) {
	named, rest := r.Extension.splitRelease()
	plain := *r
	plain.Extension = rest
	return &plain, named
}

// NameRelease makes a release the only one that programs may take from the network.
func (r *Roster) NameRelease(version string, index release.Name) {
	_, rest := r.Extension.splitRelease()
	first := min(1, len(rest))
	r.Extension = rest[:first] + releaseMark + Extension(wire.Marshal(&namedRelease{Version: version, Index: index})) + rest[first:]
}

// Release returns the one that the newest roster names, which is zero if it names none.
func (n *Network) Release() release.Named {
	named, _ := n.Roster().Extension.splitRelease()
	return named
}
