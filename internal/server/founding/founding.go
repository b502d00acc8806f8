// Package founding writes rosters, which list a network's council members, gateways,
// portals and lifelines. The first founds a network. Each later one is an amendment, on which the council votes.
//
// It handles only public keys. Each party makes its own secret key and hands over a
// Descriptor. Whoever writes a roster is trusted with nothing, since the others read it
// before they run with it or approve it.
package founding

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/punch"
)

// A Descriptor is what one party asks to have listed. Exactly one field is set.
type Descriptor struct {
	Member   *record.Member   `json:"council,omitempty"` // its ID is given when it is listed
	Gateway  *record.Gateway  `json:"gateway,omitempty"`
	Portal   *record.Portal   `json:"portal,omitempty"`
	Lifeline *record.Lifeline `json:"lifeline,omitempty"`
	STUN     string           `json:"stun,omitempty"` // host:port
}

// ParseDescriptor reads a descriptor's JSON, or its Text.
func ParseDescriptor(file []byte) (d Descriptor, err error) {
	if _, body, linkErr := record.FindLink(string(file), DescriptorScheme); json.Valid(file) || errors.Is(linkErr, record.ErrNoLink) {
		err = parse(file, &d)
	} else {
		err = cmp.Or(linkErr, wire.Unmarshal(body, &d))
	}
	atMostOne := d == Descriptor{Member: d.Member} || d == Descriptor{Gateway: d.Gateway} || d == Descriptor{Portal: d.Portal} || d == Descriptor{Lifeline: d.Lifeline} || d == Descriptor{STUN: d.STUN}
	if !atMostOne || d == (Descriptor{}) {
		err = cmp.Or(err, errors.New("it must describe one council member, gateway, portal or lifeline"))
	}
	if err != nil {
		return Descriptor{}, fmt.Errorf("not a descriptor (make one with \"hopscotchd keygen\"): %w", err)
	}
	return d, nil
}

// ParseAmendment reads the JSON of a roster that Amend drafted.
func ParseAmendment(file []byte) (r record.Roster, err error) {
	if err := parse(file, &r); err != nil {
		return r, fmt.Errorf("not an amendment (make one with \"hopscotchd amend\"): %w", err)
	}
	return r, nil
}

func parse(file []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// DescriptorScheme begins a descriptor's Text.
const DescriptorScheme = "hopscotch-server://"

// Text returns the descriptor as one word, which survives mail and chats as a link does.
func (d Descriptor) Text() string { return DescriptorScheme + record.EncodeLink(&d) }

func (d *Descriptor) Code(c *wire.Codec) {
	wire.Option(c, &d.Member)
	wire.Option(c, &d.Gateway)
	wire.Option(c, &d.Portal)
	wire.Option(c, &d.Lifeline)
	c.String(&d.STUN, record.MaxName)
}

// Role returns the name of the command that runs the server.
func (d Descriptor) Role() string {
	switch {
	case d.Member != nil:
		return "council"
	case d.Portal != nil:
		return "portal"
	case d.Lifeline != nil:
		return "lifeline"
	case d.STUN != "":
		return "stun"
	}
	return "gateway"
}

// Same reports whether two descriptors differ at most in where a front was last seen.
func (d Descriptor) Same(o Descriptor) bool {
	lasting := func(d Descriptor) string {
		if d.Gateway != nil {
			d.Gateway = new(*d.Gateway)
			d.Gateway.IP = netip.Addr{}
		} else if d.Lifeline != nil {
			d.Lifeline = new(*d.Lifeline)
			d.Lifeline.Front.IP = netip.Addr{}
		}
		return d.Fingerprint()
	}
	return lasting(d) == lasting(o)
}

// Displaces reports whether a roster can list only one of the two.
func (d Descriptor) Displaces(o Descriptor) bool {
	return d.name() == o.name() || d.Gateway != nil && o.Gateway != nil && d.Gateway.SameServer(*o.Gateway)
}

// name is a member's, portal's or lifeline's key, or a gateway's URL.
func (d Descriptor) name() string {
	switch {
	case d.Member != nil:
		return d.Member.Key.String()
	case d.Portal != nil:
		return d.Portal.Key.String()
	case d.Lifeline != nil:
		return d.Lifeline.Key.String()
	case d.Gateway == nil:
		return d.STUN
	default:
		return d.Gateway.URL
	}
}

// Fingerprint covers the whole descriptor, so that its owner can confirm it by
// another channel, and can find it unaltered in a roster.
func (d Descriptor) Fingerprint() string {
	var r record.Roster
	list(&r, d, 0)
	return record.Sum("descriptor", wire.Marshal(&r)).String()[:32]
}

// String describes the descriptor in one line.
func (d Descriptor) String() string {
	switch {
	case d.Member != nil:
		return fmt.Sprintf("%s council %+q", d.Fingerprint(), d.Member.Addr)
	case d.Portal != nil:
		return fmt.Sprintf("%s portal  of operator %.16s", d.Fingerprint(), d.Portal.Operator)
	case d.Lifeline != nil:
		return fmt.Sprintf("%s lifeline %s, which portals dial at %+q", d.Fingerprint(), d.Lifeline.Front.Describe(), d.Lifeline.Addr)
	case d.Gateway == nil:
		return fmt.Sprintf("%s stun    %+q", d.Fingerprint(), d.STUN)
	default:
		return fmt.Sprintf("%s gateway %s", d.Fingerprint(), d.Gateway.Describe())
	}
}

// Descriptors returns all that a roster lists.
func Descriptors(r *record.Roster) (descriptors []Descriptor) {
	for _, m := range r.Members {
		descriptors = append(descriptors, Descriptor{Member: &m})
	}
	for _, g := range r.Gateways {
		descriptors = append(descriptors, Descriptor{Gateway: &g})
	}
	for _, p := range r.Portals {
		descriptors = append(descriptors, Descriptor{Portal: &p})
	}
	for _, l := range r.Lifelines {
		descriptors = append(descriptors, Descriptor{Lifeline: &l})
	}
	for _, server := range r.STUN {
		descriptors = append(descriptors, Descriptor{STUN: server})
	}
	return descriptors
}

// list adds d to r. A council member gets the given ID.
func list(r *record.Roster, d Descriptor, id uint16) {
	switch {
	case d.Member != nil:
		m := *d.Member
		m.ID = id
		r.Members = append(r.Members, m)
	case d.Portal != nil:
		r.Portals = append(r.Portals, *d.Portal)
	case d.Lifeline != nil:
		r.Lifelines = append(r.Lifelines, *d.Lifeline)
	case d.Gateway == nil:
		r.STUN = append(r.STUN, d.STUN)
	default:
		r.Gateways = append(r.Gateways, *d.Gateway)
	}
}

// draft lists the descriptors. Those who have sat on the council keep their IDs, and
// the others get IDs that were never used. The first kept of them are listed already, so they hold up no amendment.
func draft(params record.Params, descriptors []Descriptor, kept int, earlier []record.Roster) (record.Roster, error) {
	ids, last := map[record.Key]uint16{}, uint16(0)
	for _, r := range earlier {
		for _, m := range r.Members {
			ids[m.Key], last = m.ID, max(last, m.ID)
		}
	}
	r := record.Roster{Version: uint32(len(earlier)), Params: params}
	for i, c := range descriptors {
		if j := slices.IndexFunc(descriptors[:i], c.Displaces); j >= 0 && i >= kept {
			return r, fmt.Errorf("%v would be listed twice: to change a listing, remove the old one too, which is %s", c, descriptors[j].Fingerprint())
		}
		var id uint16
		if c.Member != nil {
			if id = ids[c.Member.Key]; id == 0 {
				last++
				id = last
			}
		}
		list(&r, c, id)
	}
	r.Threshold = record.Threshold(len(r.Members))
	return r, nil
}

// Found returns a new network.
func Found(params record.Params, descriptors []Descriptor) (*record.Network, error) {
	r, err := draft(params, descriptors, 0, nil)
	if err != nil {
		return nil, err
	}
	if err := punch.CheckList(r.STUN); err != nil {
		return nil, err
	}
	r.Extension = record.Rules
	return record.NewNetwork(r)
}

// ErrUnchanged comes with an amendment that is sound, and changes nothing.
var ErrUnchanged = errors.New("the amendment changes nothing")

// Amend drafts the network's next roster. Those to remove are named by their
// fingerprints.
func Amend(n *record.Network, params record.Params, add []Descriptor, remove []string) (record.Roster, error) {
	descriptors := Descriptors(n.Roster())
	for _, fingerprint := range remove {
		i := slices.IndexFunc(descriptors, func(d Descriptor) bool { return d.Fingerprint() == strings.ToLower(fingerprint) })
		if i < 0 {
			if now, _ := listings(n, fingerprint); len(now) > 0 {
				return record.Roster{}, fmt.Errorf("the server that had the fingerprint %q is still listed, with another: %v", fingerprint, now[0])
			}
			return record.Roster{}, fmt.Errorf("nothing listed has the fingerprint %q: see \"hopscotchd show\"", fingerprint)
		}
		descriptors = slices.Delete(descriptors, i, i+1)
	}
	next, err := draft(params, append(descriptors, add...), len(descriptors), n.Rosters(0))
	if err != nil {
		return next, err
	}
	if err := punch.CheckList(next.STUN); err != nil && !slices.Equal(next.STUN, n.Roster().STUN) {
		return next, err
	}
	next.Since, next.Extension = n.Roster().Since, n.Roster().Extension
	next.Continue(n.Roster())
	if len(Changes(n.Roster(), &next)) == 0 {
		return next, ErrUnchanged
	}
	return next, n.Follows(next)
}

// Changes says how next differs from old, with every field of each party that it adds or removes.
// It returns nothing only if a council that signed one would sign the other.
func Changes(old, next *record.Roster) (lines []string) {
	before, after := Describe(old), Describe(next)
	spellOut := func(lines []string, r *record.Roster) {
		for i, d := range Descriptors(r) {
			fields, _ := json.MarshalIndent(d, "  ", "  ")
			for _, field := range innerFields.FindAll(fields, -1) {
				quoted := strconv.QuoteToASCII(strings.ReplaceAll(string(field), `"`, "")) // A name must not drive the terminal.
				lines[i] += "\n" + strings.TrimRight(quoted[1:len(quoted)-1], ",")
			}
		}
	}
	spellOut(before, old)
	spellOut(after, next)
	for _, line := range before {
		if !slices.Contains(after, line) {
			lines = append(lines, "- "+line)
		}
	}
	for _, line := range after {
		if !slices.Contains(before, line) {
			lines = append(lines, "+ "+line)
		}
	}
	// The order decides which gateways a link names. Amend keeps it, and lists newcomers last.
	var usual record.Roster
	listed := map[string]bool{}
	for _, d := range Descriptors(next) {
		listed[d.Fingerprint()] = true
	}
	for _, d := range slices.Concat(Descriptors(old), Descriptors(next)) {
		if listed[d.Fingerprint()] {
			delete(listed, d.Fingerprint())
			list(&usual, d, 0)
		}
	}
	if order := fingerprints(next); !slices.Equal(order, fingerprints(&usual)) {
		lines = append(lines, "+ the parties are reordered or repeated: "+strings.Join(order, ", "))
	}
	return lines
}

// innerFields matches the lines of indented JSON that have a value.
var innerFields = regexp.MustCompile(`(?m)^ *"\w+": [^{].*`)

func fingerprints(r *record.Roster) (all []string) {
	for _, d := range Descriptors(r) {
		all = append(all, d.Fingerprint())
	}
	return all
}

// DescribeNetwork gives a network's name, and all that its newest roster and its gateways say.
func DescribeNetwork(n *record.Network) string {
	return fmt.Sprintf("network %v, roster %d\n%s", n.ID(), n.Roster().Version, strings.Join(append(Describe(n.Roster()), DescribeFronts(n)...), "\n"))
}

// Describe says all that a roster holds, in a line each.
func Describe(r *record.Roster) (lines []string) {
	for _, c := range Descriptors(r) {
		line := c.String()
		if c.Member != nil {
			line += fmt.Sprintf(" as member %d", c.Member.ID)
		}
		lines = append(lines, line)
	}
	if r.Era > 0 || r.Origin != (record.Hash{}) {
		lines = append(lines, fmt.Sprintf("era %d, restored from the origin %v", r.Era, r.Origin))
	}
	if r.EraName != (record.EraName{}) || r.FirstEpoch > 0 {
		lines = append(lines, fmt.Sprintf("the era is named %v, and draws the directories from epoch %d on", r.EraName, r.FirstEpoch))
	}
	if r.Whole != nil {
		lines = append(lines, fmt.Sprintf("it lost nothing up to block %d, and takes the vouchers of the eras %v", r.Whole.Height, r.Whole.Eras))
	}
	r, named := r.WithoutRelease()
	if named.Version != "" {
		lines = append(lines, fmt.Sprintf("programs may install the release %+q, whose index has the SHA-256 %x", named.Version, named.Index))
	}
	if r.HasRetiredRules() {
		lines = append(lines, "the council follows rules that this version no longer has")
	} else if r.Extension != record.Rules {
		lines = append(lines, fmt.Sprintf("settings of a later revision: %x", r.Extension))
	}
	p := r.Params
	return append(lines,
		fmt.Sprintf("threshold: %d of %d", r.Threshold, len(r.Members)),
		fmt.Sprintf("time: epochs of %v from %s, issued %d ahead; leases of %v", p.Epoch, p.Genesis.UTC().Format(time.RFC3339), p.Ahead, p.Lease),
		fmt.Sprintf("puzzle: %d KiB; effort %d for a client, %d for a node; vouchers last %d epochs", p.PuzzleKiB, p.ClientEffort, p.NodeEffort, p.VoucherLife),
		fmt.Sprintf("nodes: %d to begin; probation of %d epochs; %d in a /%d or an IPv6 /%d", p.MinNodes, p.NodeProbation, p.NodesPerPrefix, p.Prefix4, p.Prefix6),
		fmt.Sprintf("clients and relays: protocol revision %d or later", p.MinRevision),
		fmt.Sprintf("relays may share an IP address: %v", p.SharedHosts))
}
