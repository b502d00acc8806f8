package fronts

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

const (
	// DefaultPace is the least time between two replacements. It sets how long a reserve lasts, whatever clients say.
	DefaultPace = 6 * time.Hour
	// A domain has probeFor to show that it leads to this gateway. One that does not is tried again after probeAgain.
	probeFor, probeAgain = 10 * time.Second, 10 * time.Minute
	probeKey             = "p"
	maxReserve           = 1 << 20
)

// ReserveConfig sets up a Reserve.
type ReserveConfig struct {
	Dir     string // the gateway's
	Signer  record.Signer
	Network *record.Network
	Host    *host.Host
	Log     *slog.Logger
	Pace    time.Duration // DefaultPace if zero
}

// A Reserve keeps a gateway's fronts in use. It has the domains in the file "reserve", which no link, list or other
// server has, and signs one in the place of each front that clients find blocked. It is safe for concurrent use.
//
// Anyone can say that a front is blocked, just as a censor can block it. So only the pace protects the reserve.
// A censor may not dare to block a borrowed name, so no report takes one away: a domain is signed beside it.
type Reserve struct {
	cfg     ReserveConfig
	refused map[string]time.Time // when each domain last failed its probe; only Run uses it
	swaps   swaps                // likewise

	mu      sync.Mutex
	reports reports
	probe   string // what the probe under way carries, until it has arrived
	left    int
	knows   *record.Countersigned // by which it last checked that its disk had not gone back
	inUse   []record.Gateway      // as of then
	fault   error                 // why its fronts are not in use
	warning error
}

// swaps is what a Reserve keeps on disk. Each is durable before its domain is published.
type swaps struct {
	Last time.Time `json:"last"`
	Made []swap    `json:"made"`
}

type swap struct {
	Blocked string         `json:"blocked"` // see keyOf
	By      record.Gateway `json:"by"`
	Undone  bool           `json:"undone,omitempty"` // its domain has been taken out of the file
}

// keyOf leaves out what changes when the same front is signed again.
func keyOf(front record.Gateway) string {
	return front.ServerName() + " " + front.DialAddr() + " " + front.URL
}

// swapsName lies beside the reserve, and is backed up with it. Revision 4 kept it in "data", which operators may empty.
const swapsName = "replaced.json"

func (r *Reserve) swapsFile() string { return filepath.Join(r.cfg.Dir, swapsName) }

// OpenReserve puts the gateway's fronts in use. It fails only if it cannot read which domains it has given out.
func OpenReserve(cfg ReserveConfig) (*Reserve, error) {
	cfg.Pace = cmp.Or(cfg.Pace, DefaultPace)
	r := &Reserve{cfg: cfg, refused: map[string]time.Time{}}
	saved, err := os.ReadFile(r.swapsFile())
	if earlier := filepath.Join(cfg.Dir, "data", swapsName); errors.Is(err, os.ErrNotExist) {
		if saved, err = os.ReadFile(earlier); err == nil {
			_ = host.WriteFile(r.swapsFile(), saved, 0o600) // or else at the next start
		}
	}
	if err == nil {
		err = json.Unmarshal(saved, &r.swaps)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("reading which fronts it has replaced; mend or remove %s: %w", r.swapsFile(), err)
	}
	r.publish()
	return r, nil
}

// Check says why the gateway's own fronts are not in use, and Warn what its operator should mend in the reserve.
func (r *Reserve) Check() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fault
}

func (r *Reserve) Warn() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.warning
}

// Left returns how many domains have yet to be given out.
func (r *Reserve) Left() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return float64(r.left)
}

// Heard takes the query of a request.
func (r *Reserve) Heard(query url.Values) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if query.Get(probeKey) == r.probe {
		r.probe = ""
	}
	r.reports.note(query, time.Now())
}

// Run follows the gateway's files, and replaces fronts, until ctx ends.
func (r *Reserve) Run(ctx context.Context) {
	for host.Sleep(ctx, loadEvery) {
		unused, replaceable := r.publish()
		r.mu.Lock()
		blocked, ok := r.reports.blocked(replaceable, time.Now())
		r.mu.Unlock()
		// A clock that was far ahead must not stop replacements for good.
		if ok && r.cfg.Host.Now().Sub(r.swaps.Last).Abs() >= r.cfg.Pace {
			r.replace(ctx, blocked, unused)
		}
	}
}

// publish puts in use the operator's fronts, with the swaps that have been made. It returns the domains that are left, and the
// fronts for which a further swap would take effect. A swap is undone by taking its domain out of the file.
func (r *Reserve) publish() (unused, replaceable []record.Gateway) {
	n := r.cfg.Network
	fault, agreed := Load(r.cfg.Dir, n), n.Countersigned()
	entry, listed := n.Roster().GatewayByKey(r.cfg.Signer.Key())
	domains, warning := r.readDomains(entry)
	if listed {
		warning = errors.Join(warning, r.followFile(domains, warning == nil))
	}
	var now []record.Gateway
	if listed {
		given, ok := r.given(entry)
		if err := r.recover(given, agreed.Of(entry.Hash()).Now, domains); err != nil {
			warning, agreed = errors.Join(warning, err), nil
		}
		want, open := r.swaps.apply(given)
		if ok && !slices.Equal(want, given) {
			fault = r.sign(entry, want)
		}
		if ok {
			replaceable = open
		}
		now = n.FrontsOf(entry)
	}
	unused = slices.DeleteFunc(slices.Clone(domains), func(d record.Gateway) bool {
		same := func(f record.Gateway) bool { return keyOf(f) == keyOf(d) }
		return slices.ContainsFunc(now, same) || r.swaps.gave(d)
	})
	broken := 0
	for _, d := range unused {
		if !r.refused[keyOf(d)].IsZero() {
			broken++
		}
	}
	if broken > 0 {
		warning = errors.Join(warning, fmt.Errorf("%d domains of its reserve do not lead to this gateway: check their DNS, certificates and CDN", broken))
	} else if len(domains) > 0 && len(unused) == 0 {
		warning = errors.Join(warning, errors.New("its reserve of domains is used up: add more"))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fault, r.warning, r.left = fault, warning, len(unused)
	r.knows, r.inUse = agreed, now
	r.reports.follow(now)
	return unused, replaceable
}

// followFile notes which swaps are undone. Only a file that was read whole shows that a domain has been taken out.
func (r *Reserve) followFile(domains []record.Gateway, whole bool) error {
	next := swaps{r.swaps.Last, slices.Clone(r.swaps.Made)}
	for i, made := range next.Made {
		inFile := slices.ContainsFunc(domains, func(d record.Gateway) bool { return keyOf(d) == keyOf(made.By) })
		next.Made[i].Undone = !inFile && (whole || made.Undone)
	}
	if slices.Equal(next.Made, r.swaps.Made) {
		return nil
	}
	return r.save(next)
}

// save makes swaps durable, and only then puts them in use.
func (r *Reserve) save(next swaps) error {
	text, _ := json.Marshal(next)
	if err := host.WriteFile(r.swapsFile(), text, 0o600); err != nil {
		return fmt.Errorf("saving which fronts it has replaced: %w", err)
	}
	r.swaps = next
	return nil
}

// given returns the fronts that the operator has signed for this entry, or else the entry's own.
func (r *Reserve) given(entry record.Gateway) (fronts []record.Gateway, ok bool) {
	signed, err := read(r.cfg.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return []record.Gateway{entry.AsFront()}, true
	}
	return signed.Now, err == nil && r.cfg.Network.Signs(entry, signed)
}

func (r *Reserve) sign(entry record.Gateway, fronts []record.Gateway) error {
	if slices.Equal(r.cfg.Network.FrontsOf(entry), fronts) {
		return nil
	}
	signed, err := r.cfg.Network.SignFronts(r.cfg.Signer, fronts, r.cfg.Host.Now())
	if err == nil {
		r.cfg.Network.AddFronts(signed)
	}
	return err
}

// add makes a swap. An earlier one of the same front has been undone, or that would not be in use.
func (s *swaps) add(blocked, by record.Gateway) {
	for i := range s.Made {
		if s.Made[i].Blocked == keyOf(blocked) {
			s.Made[i].Blocked = ""
		}
	}
	s.Made = append(s.Made, swap{Blocked: keyOf(blocked), By: by})
}

// gave reports whether a domain is spent.
func (s *swaps) gave(domain record.Gateway) bool {
	return slices.ContainsFunc(s.Made, func(made swap) bool { return keyOf(made.By) == keyOf(domain) || made.Blocked == keyOf(domain) })
}

// apply returns the fronts to sign, and those of them that can be replaced.
func (s *swaps) apply(given []record.Gateway) (fronts, replaceable []record.Gateway) {
	fronts = slices.Clone(given)
	var borrowed []record.Gateway // that have no domain beside them
	for i, front := range given {
		by, swapped := s.successor(front)
		switch {
		case !isBorrowed(front) && swapped:
			by.Zone = front.Zone
			fronts[i], replaceable = by, append(replaceable, by)
		case !isBorrowed(front):
			replaceable = append(replaceable, front)
		case !swapped:
			borrowed = append(borrowed, front)
		case len(fronts) < record.MaxFronts:
			fronts, replaceable = append(fronts, by), append(replaceable, by)
		}
	}
	if len(fronts) < record.MaxFronts {
		replaceable = append(replaceable, borrowed...)
	}
	return fronts, replaceable
}

// successor returns the last domain to have taken over from a front, of those that are still in the file.
func (s *swaps) successor(front record.Gateway) (by record.Gateway, ok bool) {
	key := keyOf(front)
	for _, made := range s.Made {
		if made.Blocked != key {
			continue
		}
		key = keyOf(made.By) // That may have been blocked in its turn, and taken out of the file.
		if !made.Undone {
			by, ok = made.By, true
		}
	}
	return by, ok
}

// isBorrowed reports whether a front shows another name than its URL's.
func isBorrowed(front record.Gateway) bool {
	return front.ServerName() != record.Gateway{URL: front.URL}.ServerName()
}

// readDomains returns the good lines of the file, and what is wrong with the first other. No error names a domain.
func (r *Reserve) readDomains(entry record.Gateway) (domains []record.Gateway, err error) {
	text, err := host.ReadText(filepath.Join(r.cfg.Dir, "reserve"), maxReserve)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading its reserve: %w", err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		front, ok := record.OwnDomain(strings.TrimSpace(line), entry)
		if ok {
			domains = append(domains, front)
		} else if strings.TrimSpace(line) != "" && err == nil {
			err = fmt.Errorf("line %d of its reserve is not of the form https://NAME/", i+1)
		}
	}
	return domains, err
}

// replace tries the next domain. Each call takes one, so that many broken ones do not hold up the loading of files.
func (r *Reserve) replace(ctx context.Context, blocked record.Gateway, unused []record.Gateway) {
	i := slices.IndexFunc(unused, func(d record.Gateway) bool { return time.Since(r.refused[keyOf(d)]) >= probeAgain })
	if i < 0 {
		return
	}
	domain := unused[i]
	if !r.leadsHere(ctx, domain) {
		r.refused[keyOf(domain)] = time.Now()
		return
	}
	delete(r.refused, keyOf(domain))
	domain.IP = Address(ctx, r.cfg.Host, domain)
	next := swaps{r.cfg.Host.Now(), slices.Clone(r.swaps.Made)}
	next.add(blocked, domain)
	if err := r.save(next); err != nil {
		r.refused[keyOf(domain)] = time.Now()
		r.cfg.Log.Warn("a blocked front cannot be replaced, since that could not be saved", "err", err)
		return
	}
	r.publish()
	r.cfg.Log.Warn("clients cannot reach a front, so a domain of the reserve has replaced it: publish a new link", "left", len(unused)-1)
}

// leadsHere reports whether a request by a domain comes to this very process. One that has lapsed may be the censor's by now.
func (r *Reserve) leadsHere(ctx context.Context, domain record.Gateway) bool {
	nonce := rand.Text()
	r.mu.Lock()
	r.probe = nonce
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, probeFor)
	defer cancel()
	domain.URL += "?" + probeKey + "=" + nonce
	c := gatewayhttp.New(domain, r.cfg.Host.Dial)
	defer c.Close()
	_, err := c.Ask(ctx, &message.Ping{})
	r.mu.Lock()
	defer r.mu.Unlock()
	return err == nil && r.probe == ""
}

// Address returns a public one that a front's name has now, of IPv4 if it can, or else zero.
func Address(ctx context.Context, h *host.Host, front record.Gateway) netip.Addr {
	name := schedule.PublicName(front)
	if name == "" {
		return netip.Addr{}
	}
	found, _ := h.LookupNetIP(ctx, "ip", name)
	found = slices.DeleteFunc(found, func(ip netip.Addr) bool { return !ip.IsGlobalUnicast() || ip.IsPrivate() })
	if len(found) == 0 {
		return netip.Addr{}
	}
	return slices.MinFunc(found, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) }).Unmap()
}
