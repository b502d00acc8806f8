package founding

import (
	"encoding/json"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func memberDescriptor(seed record.Seed) Descriptor {
	return Descriptor{Member: &record.Member{Peer: seed.Peer("member.example:7100"), ConsensusAddr: "member.example:7101"}}
}

func found(t testing.TB, members ...record.Seed) *record.Network {
	descriptors := []Descriptor{{Gateway: &record.Gateway{URL: "https://gateway.example/"}}, {Portal: &record.Portal{Key: record.Key{1}}}}
	for _, seed := range members {
		descriptors = append(descriptors, memberDescriptor(seed))
	}
	n, err := Found(record.DefaultParams(time.Now()), descriptors)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestMembersKeepTheirIDsAndNoIDIsReused(t *testing.T) {
	ann, bob, cy := record.Seed{1}, record.Seed{2}, record.Seed{3}
	n := found(t, ann, bob)
	pass := func(add []Descriptor, remove ...string) {
		t.Helper()
		next, err := Amend(n, n.Params(), add, remove)
		if err != nil {
			t.Fatal(err)
		}
		for i, seed := range []record.Seed{ann, bob, cy} {
			next.Signatures = append(next.Signatures, record.Vote{Member: uint16(i + 1), Signature: seed.Signer().Sign(next.Statement(n.ID()))})
		}
		if err := n.Extend(next); err != nil {
			t.Fatal(err)
		}
	}
	pass(nil, memberDescriptor(bob).Fingerprint())
	pass([]Descriptor{memberDescriptor(cy)})
	moved := memberDescriptor(ann)
	moved.Member.Addr = "elsewhere.example:7100"
	pass([]Descriptor{moved}, memberDescriptor(ann).Fingerprint())

	if m := n.Roster().Members; len(m) != 2 || m[0].ID != 3 || m[1].ID != 1 || m[1].Addr != moved.Member.Addr {
		t.Errorf("members: %+v", m)
	}
}

// Whoever approves an amendment relies on Changes to hide nothing.
func TestChangesShowsEveryField(t *testing.T) {
	old, next := found(t, record.Seed{1}).Roster(), new(record.Roster)
	if err := wire.Unmarshal(wire.Marshal(old), next); err != nil {
		t.Fatal(err)
	}
	var tamper func(path string, v reflect.Value)
	tamper = func(path string, v reflect.Value) {
		saved := reflect.New(v.Type()).Elem()
		saved.Set(v)
		switch {
		case v.Type() == reflect.TypeFor[time.Time]():
			v.Set(reflect.ValueOf(time.Unix(1, 0)))
		case v.Type() == reflect.TypeFor[netip.Addr]():
			v.Set(reflect.ValueOf(netip.IPv6Loopback()))
		case v.Kind() == reflect.Struct:
			for field, value := range v.Fields() {
				tamper(path+"."+field.Name, value)
			}
			return
		case v.Kind() == reflect.Array, v.Kind() == reflect.Slice && v.Len() > 0:
			tamper(path, v.Index(0))
			return
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
		case v.Kind() == reflect.String:
			v.SetString("x")
		case v.Kind() == reflect.Bool:
			v.SetBool(!v.Bool())
		case v.CanInt():
			v.SetInt(v.Int() + 1)
		default:
			v.SetUint(v.Uint() + 1)
		}
		if councilSetsIt := path == ".Version" || path == ".Since" || path == ".Signatures"; !councilSetsIt && slices.Equal(Describe(old), Describe(next)) {
			t.Errorf("a change to %s does not show", path)
		}
		v.Set(saved)
	}
	tamper("", reflect.ValueOf(next).Elem())
}

func FuzzDrafts(f *testing.F) {
	n := found(f, record.Seed{1})
	for _, v := range []any{memberDescriptor(record.Seed{2}), Descriptors(n.Roster())[1], n.Roster()} {
		file, _ := json.Marshal(v)
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if descriptor, err := ParseDescriptor(file); err == nil {
			_, _ = Amend(n, n.Params(), []Descriptor{descriptor}, nil)
		}
		if next, err := ParseAmendment(file); err == nil && n.Follows(next) == nil {
			Changes(n.Roster(), &next)
		}
	})
}

func TestARestoredNetworkCanBeAmended(t *testing.T) {
	ann := record.Seed{1}
	n := found(t, ann)
	restored := *n.Roster()
	restored.Version, restored.Era, restored.Origin = 1, 1, record.Hash{1}
	restored.Signatures = []record.Vote{{Member: 1, Signature: ann.Signer().Sign(restored.Statement(n.ID()))}}
	if err := n.Extend(restored); err != nil {
		t.Fatal(err)
	}
	if next, err := Amend(n, n.Params(), []Descriptor{memberDescriptor(record.Seed{2})}, nil); err != nil || len(next.Members) != 2 {
		t.Errorf("adding a member: %v", err)
	}
	if next, err := Amend(n, n.Params(), nil, nil); !errors.Is(err, ErrUnchanged) || n.Follows(next) != nil {
		t.Errorf("changing nothing: %v, %v", err, n.Follows(next))
	}
}

func TestAnApproverSeesEveryValueAndAnyReordering(t *testing.T) {
	n := found(t, record.Seed{1})
	seed := record.Seed{2}
	gateway := record.Gateway{URL: "https://b.example/", Front: "\x1b[2J\u202e\n+ x", Zone: record.Zone{Name: "z.example", Box: seed.Box().Key()}, Key: seed.Signer().Key()}
	next, err := Amend(n, n.Params(), []Descriptor{{Gateway: &gateway}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	changes := Changes(n.Roster(), &next)
	box, _ := gateway.Zone.Box.MarshalText()
	if shown := changes[0]; len(changes) != 1 || !strings.Contains(shown, string(box)) || !strings.Contains(shown, gateway.Key.String()) {
		t.Errorf("a key is not shown whole, or more is shown: %s", changes)
	} else if strings.ContainsAny(shown, "\x1b\u202e") || strings.Contains(shown, "\n+") {
		t.Errorf("a name can hide or forge a line: %q", shown)
	}
	for _, gateways := range [][]record.Gateway{{gateway, next.Gateways[0]}, {next.Gateways[0], gateway, gateway}} {
		other := next
		if other.Gateways = gateways; !strings.Contains(strings.Join(Changes(&next, &other), ""), "reordered or repeated") {
			t.Error("a change to the gateways that a link names does not show")
		}
	}
}

func TestNoNewListHasJustTwoSTUNServers(t *testing.T) {
	n, three := found(t, record.Seed{1}), []Descriptor{{STUN: "a.example:1"}, {STUN: "b.example:1"}, {STUN: "c.example:1"}}
	if _, err := Amend(n, n.Params(), three, nil); err != nil {
		t.Error(err)
	}
	_, amending := Amend(n, n.Params(), three[:2], nil)
	if _, founding := Found(n.Params(), append(Descriptors(n.Roster()), three[:2]...)); amending == nil || founding == nil {
		t.Errorf("amending gives %v, and founding %v", amending, founding)
	}
}
