package update

import (
	"errors"
	"sync/atomic"

	"golang.org/x/mod/semver"

	"example.com/hopscotch/internal/proto/release"
)

var (
	errUnnamed  = errors.New("a newer release is offered, but the network's council is not known to have approved it, so leave Hopscotch running and try again later")
	errWithheld = errors.New("the network's council has approved a newer release, but no server that was asked offers it")
)

// A council is what a Fetcher's ways have said of the release that the roster names, and what servers have offered instead.
type council struct {
	named   atomic.Pointer[release.Named]
	unnamed atomic.Pointer[Release]
}

// Index returns the hash that fixes every program in a release.
func (r *Release) Index() release.Name { return r.index }

// ways lists them, and notes what the council has named. That still holds if they all close.
func (f *Fetcher) ways() []release.Way {
	ways := f.Ways()
	for _, way := range ways {
		if way.Named.Version != "" {
			f.council.named.Store(&way.Named)
		} else if !way.Unbound {
			f.council.named.CompareAndSwap(nil, new(release.Named)) // which no release matches
		}
	}
	return ways
}

// named returns the version that the council has named, or "".
func (f *Fetcher) named() string {
	if named := f.council.named.Load(); named != nil {
		return named.Version
	}
	return ""
}

// permits reports whether a release may be taken: the council has named it, or no way so far has needed that.
func (f *Fetcher) permits(r *Release) bool {
	named := f.council.named.Load()
	return named == nil || *named == release.Named{Version: r.version, Index: r.index}
}

// Lacks explains why no release after a version has been found, if the council's word is the reason.
func (f *Fetcher) Lacks(have string) error {
	switch {
	case semver.Compare(f.named(), have) > 0:
		return errWithheld
	case f.council.unnamed.Load().After(have):
		return errUnnamed
	}
	return nil
}
