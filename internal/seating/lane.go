package seating

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/hopscotch/internal/proto/ladder"
)

const (
	// openPerWidth bounds a lane's open homes, with room or without.
	openPerWidth = 4
	// keptBack is the number of relays that are never seated ahead of need.
	keptBack = 2
)

// A lane holds the open homes for one kind of voucher: see portLanes. A censor that floods one
// lane gets into no home of the others.
type lane struct {
	open []*home // oldest first; each holds exactly one relay, which is alive
	// credit limits how fast the censor can enumerate relays. Each new home takes one from it,
	// and every VouchersPerHome vouchers put one back. Blocking or leaving a home does not.
	credit bucket
	trials []trial // oldest first: see tried.go
}

// overdraft is the homes that a lane may open beyond those that its vouchers have paid for.
func (s *State) overdraft(lane int) Budget {
	return s.set.Overdraft(rungOfLane(lane), s.usableIn(lane))
}

func (s *State) width(lane int) int { return s.set.width(rungOfLane(lane), s.usableIn(lane)) }

func (s *State) usableIn(lane int) int {
	if on := s.carriersOf(lane); on != anyCarrier {
		return s.counted(on, InReserve, OnProbation, Exposed, Serving)
	}
	return s.usable()
}

// A fit is the set of things that are wrong with an open home for one voucher.
// The worse flaws have the higher bits, so the lowest fit is the best.
type fit = byte

const (
	full           fit = 1 << iota // it has VouchersPerHome identities, and is not cold
	cold                           // its relay may not have registered yet
	strainedPortal                 // its portal is short of processors
	overfull                       // it has all that it should take even in a crowd
	avoided                        // the client would rather have another carrier
	silentPortal                   // its portal is silent, or cannot save
	maybeBlocked                   // someone has paid to leave its relay
	impossible                     // the client is leaving that relay or cannot reach it, or the volunteer's cap is reached
)

// mayClose reports whether a home lacks room for more than strain. Anyone can cause that, and could then have homes drawn again until they suit it.
func mayClose(f fit) bool { return f&^(cold|strainedPortal) != 0 }

// A wish is what one voucher asks of its home: a carrier, and not to get the relays that it is leaving.
type wish struct {
	carriers carriers // within reach
	reach    carriers // any other is of no use
	lost     carriers // within reach, but they seem not to work
	ruledOut carriers // its line itself has shown that they do not
	narrowed bool     // neither kind is within reach, and a relay that nobody has left could yet be given
	family   carriers // its reach, but for those and for a strict line
	leaving  []*relay
}

// A fitter has all that is the same for every home that one voucher might get.
type fitter struct {
	wish
	fair     int
	warm     int64        // a relay that was seated later is cold
	silent   map[Key]bool // nil if no portal is
	strained map[Key]bool
	unsaving map[Key]bool

	perHome int // for sizeOf
	sizes   carrierTally
}

func (s *State) fitterFor(w wish) *fitter {
	t := &fitter{wish: w, fair: s.fairLoad(), warm: s.now - s.set.Warmup.Milliseconds(), strained: s.strained, unsaving: s.unsaving}
	for _, is := range s.silent {
		if is {
			t.silent = s.silent
		}
	}
	return t
}

// fit returns the flaws of a home that is served, which is meant to have size identities.
//
// A crowd comes faster than relays can register. Ready homes then take up to one more fair load before
// a cold one is used. Cold ones take as many, so the crowd is spread evenly, and shown few relays.
func (t *fitter) fit(h *home, size int) (f fit) {
	r := h.last()
	add := func(flaw fit, applies bool) {
		if applies {
			f |= flaw
		}
	}
	add(cold, r.seatedAt > t.warm)
	add(full, f != cold && h.joined >= size)
	add(strainedPortal, t.strained[r.Portal])
	add(overfull, h.joined >= size+min(size, t.fair))
	add(avoided, !t.carriers.has(r))
	add(silentPortal, t.silent != nil && t.silent[r.Portal] || t.unsaving[r.Portal])
	add(maybeBlocked, r.maybeBlocked)
	add(impossible, slices.Contains(t.leaving, r) || !t.reach.has(r) || r.MaxUsers != 0 && !r.carries(r.load()+1))
	return f
}

// A choice says how a lane's open homes suit one voucher. It is good until the lane changes.
type choice struct {
	open           []*home
	fits           []fit // of each
	fit            fit   // the best
	best, withRoom int   // how many fit that well, unless that is impossible, and how many have room
}

// sizeOf returns how many identities an open home is meant to have. Even a small one grows as its own carrier's reserve runs short.
func (s *State) sizeOf(h *home, t *fitter) int {
	c := h.last().Carrier
	if t.sizes[c] == 0 {
		t.sizes[c] = max(t.perHome, min(t.perHome, t.fair)*s.loadOn(c)/t.fair)
	}
	return t.sizes[c]
}

func (s *State) fitLane(lane int, w wish) fitting {
	f := fitting{lane, s.fitterFor(w), make([]fit, len(s.lanes[lane].open))}
	f.perHome = s.VouchersPerHome(lane)
	for i, h := range s.lanes[lane].open {
		f.fits[i] = f.fit(h, s.sizeOf(h, f.fitter))
	}
	return f
}

func (s *State) choiceOf(lane int, w wish) choice {
	options := choice{open: s.lanes[lane].open, fits: s.fitsOf(lane, w), fit: impossible}
	for f := fit(0); f < overfull && options.fit == impossible; f++ { // One of these is usual, and a search for it is quicker.
		if bytes.IndexByte(options.fits, f) >= 0 {
			options.fit = f
		}
	}
	for i := 0; i < len(options.fits) && options.fit >= overfull; i++ {
		options.fit = min(options.fit, options.fits[i])
	}
	if options.fit < impossible {
		options.best = options.count(options.fit)
	}
	options.withRoom = options.count(0) + options.count(cold)
	return options
}

func (c *choice) count(f fit) int { return bytes.Count(c.fits, []fit{f}) }

// nthBest returns one of the homes that fit best, counting from 0.
func (c *choice) nthBest(n int) *home {
	i := 0
	for ; n >= 0; i++ {
		if c.fits[i] == c.fit {
			n--
		}
	}
	return c.open[i-1]
}

// homes returns those whose fit passes a test.
func (c *choice) homes(passes func(fit) bool) (list []*home) {
	for i, f := range c.fits {
		if passes(f) {
			list = append(list, c.open[i])
		}
	}
	return list
}

// keepBest leaves only the best homes that pass a test, and reports whether there are any.
func (c *choice) keepBest(passes func(*home) bool) bool {
	c.open = slices.DeleteFunc(c.homes(c.isBest), func(h *home) bool { return !passes(h) })
	c.fits, c.best = bytes.Repeat([]fit{c.fit}, len(c.open)), len(c.open)
	return c.best > 0
}

func (c *choice) isBest(f fit) bool { return f == c.fit && f < impossible }

// place chooses the home of a new identity, at random among those that fit best, and
// then opens more homes if too few had room. It returns nil if the lane has none.
func (s *State) place(lane int, key Key, w wish) *home {
	options := s.widened(lane, w)
	if options.best == 0 {
		h := s.lastResort(lane, w)
		if h != nil {
			s.join(h, key)
		}
		return h
	}
	if w.narrowed && options.fit >= maybeBlocked && !options.keepBest((*home).mayBeSound) {
		if w.lost&^w.reach == 0 {
			return nil
		}
		w.reach, w.narrowed = w.reach|w.lost, w.ruledOut != 0 // The look that it avoids is now the likelier to work.
		return s.place(lane, key, w)
	}
	h := options.nthBest(s.draw(options.best))
	s.join(h, key)
	want := s.width(lane)
	if w.narrowed || w.carriers != w.reach&s.carriersOf(lane) { // To lack IPv6 leaves the choice as wide, so a censor wastes as many vouchers.
		want = (want + 1) / 2
	}
	s.openAhead(lane, w.carriers, want-options.withRoom)
	return h
}

// widened is choiceOf, but first opens a home if none has room and the lane has credit.
func (s *State) widened(lane int, w wish) choice {
	options := s.choiceOf(lane, w)
	if options.withRoom == 0 && s.Credit(lane) > 0 {
		if r := s.relayInNeed(w, options.fit); r != nil {
			s.openHome(lane, r)
			return s.choiceOf(lane, w)
		}
	}
	return options
}

// relayInNeed finds a relay for a voucher that no open home has room for, if there
// is one that would fit better than the best of those. It may return nil.
func (s *State) relayInNeed(w wish, best fit) *relay {
	if r := s.drawToOpen(w.carriers, Exposed); r != nil || best < silentPortal {
		return r
	}
	if r := s.drawToOpen(w.reach, Exposed); r != nil {
		return r
	}
	// There is no reserve, so the new home shares the least busy of a sample of the relays.
	var idlest *relay
	for _, r := range s.sample() {
		suits := s.mayShare(r) && w.reach.has(r) && r.carries(r.load()+1) && !slices.Contains(w.leaving, r)
		if suits && (idlest == nil || r.load() < idlest.load()) {
			idlest = r
		}
	}
	if idlest != nil || best < impossible {
		return idlest
	}
	return s.drawToOpen(w.reach, MaybeBlocked)
}

// sample returns the relays among which one to share is sought.
func (s *State) sample() []*relay { return s.relays.values[max(0, len(s.relays.values)-searchDepth):] }

// lastResort finds a closed home for a voucher that would otherwise be turned away from a small
// network. Each restart of a relay closes a home, so a few relays soon hold all the homes that they may.
//
// Rule 3 holds: it takes one from the lane's credit, as a new home would, unless the relay is that of the
// lane's newest home. Without credit there is only that home, which was paid for with its successors.
func (s *State) lastResort(lane int, w wish) *home {
	if len(s.relays.values) > searchDepth {
		return nil
	}
	homes := slices.DeleteFunc(slices.Clone(s.homes.values), func(h *home) bool { return h.prepared })
	slices.SortFunc(homes, func(a, b *home) int {
		return cmp.Or(cmp.Compare(s.age(a), s.age(b)), cmp.Compare(b.id.Serial(), a.id.Serial()))
	})
	var paidFor *relay
	newest := slices.IndexFunc(homes, func(h *home) bool { return h.lane == lane })
	if newest >= 0 && homes[newest].served() {
		paidFor = homes[newest].last()
	}
	if s.Credit(lane) == 0 {
		if paidFor == nil {
			return nil
		}
		homes = homes[newest : newest+1]
	}
	barred := impossible | silentPortal
	if len(w.leaving) > 0 { // A mover keeps its voucher, sooner than spend it on a relay that others have left.
		barred |= maybeBlocked
	}
	size, t := s.VouchersPerHome(lane), s.fitterFor(w)
	homes = slices.DeleteFunc(homes, func(h *home) bool {
		return h.open || !h.served() || h.retired() || s.predecessorBars(h, w) || t.fit(h, size)&barred != 0
	})
	if len(homes) == 0 {
		return nil
	}
	h := slices.MinFunc(homes, func(a, b *home) int {
		return cmp.Or(cmp.Compare(t.fit(a, size), t.fit(b, size)), cmp.Compare(a.last().load(), b.last().load()), cmp.Compare(len(a.held), len(b.held)))
	})
	if h.last() != paidFor {
		s.lanes[lane].credit.take(s.overdraft(lane), s.now)
	}
	// It is now as likely to hold a Sybil as a new home, and must share no successor with older or costlier ones.
	if h.closedIn = int64(s.epoch); rungOfLane(lane) < rungOfLane(h.lane) {
		h.lane = lane
	}
	return h
}

// openAhead opens up to n homes ahead of need, as far as the credit and the reserve go.
func (s *State) openAhead(lane int, on carriers, n int) {
	for ; n > 0 && s.unseated() > keptBack && s.Credit(lane) > 0; n-- {
		for _, needed := range [...]carriers{onIPv4, openPorts} {
			if s.counted(needed, InReserve, OnProbation, Exposed) <= keptBack {
				on &^= needed
			}
		}
		r := s.drawToOpen(on, Exposed)
		if r == nil {
			return
		}
		s.openHome(lane, r)
	}
}

// openHome makes a home on r, and charges it to the lane.
func (s *State) openHome(lane int, r *relay) {
	g := &s.lanes[lane]
	if len(g.open) >= openPerWidth*s.set.width(lane, s.usable()) {
		s.closeHome(g.open[0])
	}
	g.credit.take(s.overdraft(lane), s.now)
	h := s.homeToOpen(lane, r)
	h.open, g.open = true, append(g.open, h)
	s.forgetFits()
}

// maintainLane closes the homes that have no room, once enough others are ready to take their
// place. It keeps the cheap rungs stocked, since a crowd may come at any moment.
func (s *State) maintainLane(lane int) {
	stocked := rungOfLane(lane) < ladder.FirstCostly && (lane < portLanes || s.portsScarce())
	if !stocked && len(s.lanes[lane].open) == 0 {
		return
	}
	on := s.carriersOf(lane)
	options, width := s.choiceOf(lane, wish{carriers: on, reach: anyCarrier}), s.width(lane)
	if options.fit == 0 && 2*options.best >= width {
		// Homes on IPv6 cannot take the place of those on IPv4.
		onIPv4 := func(h *home) bool { return onIPv4.has(h.last()) }
		replaced := slices.ContainsFunc(options.homes(options.isBest), onIPv4)
		for _, h := range options.homes(mayClose) {
			if (replaced || !onIPv4(h)) && !s.awaitsPortal(h) {
				s.closeHome(h)
			}
		}
	}
	if stocked {
		s.openAhead(lane, on, width-options.withRoom)
	}
}

// awaitsPortal reports whether an open home that has room stays open, though its portal is silent. Whoever
// can silence portals in turn could otherwise have homes drawn again, for no credit, until they were at the one that it spares.
func (s *State) awaitsPortal(h *home) bool {
	r := h.last()
	return s.rules >= Revision5Rules && h.joined < s.VouchersPerHome(h.lane) && !r.maybeBlocked && s.silent[r.Portal] && !s.longSilent(r.Portal)
}

// closeHome closes h to new identities for good (but see lastResort and triedHome), and dissolves it if it has none.
func (s *State) closeHome(h *home) {
	if h.open {
		g := &s.lanes[h.lane]
		g.open = without(g.open, h)
		s.forgetFits()
		h.open, h.closedIn = false, int64(s.epoch)
		if h.joined == 0 { // nobody learnt the relay
			g.credit.repay(1, s.overdraft(h.lane), s.now)
		}
	}
	if h.deserted() {
		s.dissolve(h)
	}
}
