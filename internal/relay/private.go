package relay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// A private relay is never enrolled with the council. It has a home of its own, where it registers
// as any relay does, but under a key that only its link holds. That link, the home and the
// listener's keys all derive from one secret, so replacing the secret revokes the link.

var errRevoked = errors.New("the private link has been revoked")

// privateKeys returns the key that a private relay encrypts its contact under, and the one that opens it.
func privateKeys(network record.Hash, secret record.Seed) (record.Home, bls.Key, record.HomeKey) {
	home := message.PrivateHome(secret.Signer().Key())
	sealing, opening := bls.SignAlone(secret.Derive("private sealing key"), home.Name().Statement(network))
	return home, sealing, opening
}

func networkLinkPath(dir string) string { return filepath.Join(dir, "data", "network-link") }

// PrivateLink returns the link of the private relay in dir. It fails until that has reached a portal.
func PrivateLink(dir string, secret record.Seed) (record.PrivateLink, error) {
	text, _ := os.ReadFile(networkLinkPath(dir))
	link, err := record.ParseUserLink(string(text))
	if err != nil {
		return record.PrivateLink{}, errors.New(`the relay has no link until a portal has taken it: see "hopscotch status"`)
	}
	home, _, key := privateKeys(link.Network, secret)
	private := record.PrivateLink{Link: link.Link, Secret: home.Secret, Key: key}
	if link.Private != nil && link.Private.Relay != nil {
		at := link.Private.Relay
		id := NewIdentity(secret, at.Contact.Addr, kinds.Kind(at.Contact.Carrier), at.Contact.Name)
		private.Relay = &record.PrivateRelay{Key: id.Signer.Key(), Operator: at.Operator, Contact: id.Contact}
	}
	return private, nil
}

// blankLink returns the private link without what derives from the secret, so that it outlasts a revocation.
func (in *instance) blankLink(network *record.Network) record.PrivateLink {
	at := record.Contact{Addr: in.Contact.Addr, Carrier: in.Contact.Carrier, Name: in.Domain}
	link := network.NewestLink().Dated(network.Params().Start(network.Roster().Since))
	return record.PrivateLink{Link: link, Relay: &record.PrivateRelay{Operator: in.Link.Operator, Contact: at}}
}

// followFronts keeps the fronts in the link up to date. A portal that is too old does not answer.
func (in *instance) followFronts(ctx context.Context) {
	for ctx.Err() == nil {
		told, u := in.told.Next(), in.current.Load()
		if in.lastStatus.Load() == nil || u.Silence() >= uplink.Quiet {
			host.Await(ctx, time.Second, told, nil)
			continue
		}
		var update message.Update
		if network, _ := in.addRosters(nil); u.Call(ctx, uplink.Fronts, nil, &update) == nil && network.AddCountersigned(update.Countersigned) {
			in.told.Notify()
		}
		host.Sleep(ctx, u.Pace(30*time.Second))
	}
}

// watchSecret has the instance stop once the volunteer has replaced the secret, or may have.
func (in *instance) watchSecret(ctx context.Context) {
	for host.Sleep(ctx, time.Second) {
		if secret, err := in.Private(); err != nil || secret != in.secret {
			host.Wake(in.revoked)
		}
	}
}

// compareRevocations tells the council which links were revoked, and asks whether the one in use was, until
// it has an answer, and again after each restore, which may have lost some. A private relay must outlast the council, so unless it was, compared is signalled after the first try.
func (in *instance) compareRevocations(ctx context.Context, compared chan<- struct{}) {
	own := message.RevocationOf(in.secret)
	var era record.Hash // in which it began to tell them
	for retry, sent := new(backoff), 0; in.Revoked != nil && ctx.Err() == nil; {
		told, u := in.told.Next(), in.current.Load()
		if in.lastStatus.Load() == nil || u.Silence() >= uplink.Quiet {
			host.Await(ctx, time.Second, told, nil)
			continue
		}
		if sent == 0 {
			era = in.era()
		}
		batches := revocationBatches(in.Revoked())
		q := &message.Revocations{Relay: in.Signer.Key(), Revoked: batches[min(sent, len(batches)-1)], Ask: message.RevocationName(own)}
		var found record.Hash
		if err := u.Call(ctx, uplink.Revocations, q, &found); err != nil {
			host.Wake(compared)
			host.Sleep(ctx, 5*time.Second+retry.next(maxEnrolRetry))
		} else if found != own {
			host.Wake(compared)
			if sent++; sent >= len(batches) {
				sent = 0
				in.awaitRestore(ctx, era)
			} else if sent%2 == 1 { // Requests for seats share its allowance.
				host.Sleep(ctx, 30*time.Second)
			}
		} else {
			in.Log.Warn(`this relay's disk is from before its link was revoked, so it takes a new one: run "hopscotch share"`)
			for err := in.Revoke(ctx, in.secret); err != nil && host.Sleep(ctx, 5*time.Second); err = in.Revoke(ctx, in.secret) {
				in.Log.Error("cannot replace the revoked link; check the disk", "err", err)
			}
			return // and watchSecret stops the instance
		}
	}
	host.Wake(compared)
}

func (in *instance) era() record.Hash {
	network, _ := in.addRosters(nil)
	return network.EraID()
}

func (in *instance) awaitRestore(ctx context.Context, since record.Hash) {
	for in.era() == since && host.Sleep(ctx, 10*time.Second) {
	}
}

// revocationBatches puts the newest first, since only they may be news. It repeats them
// after each batch of older ones, since an older member keeps only the last batch.
func revocationBatches(all []record.Hash) [][]record.Hash {
	split := max(len(all)-message.MaxRevoked, 0)
	batches := [][]record.Hash{all[split:]}
	for older := range slices.Chunk(all[:split], message.MaxRevoked) {
		batches = append(batches, older, all[split:])
	}
	return batches
}

// keepPrivateSeats holds a seat for this epoch and, in its last lease, the next.
func (in *instance) keepPrivateSeats(ctx context.Context) {
	var written string
	for {
		told, wait := in.told.Next(), maxEnrolRetry
		if u := in.current.Load(); in.granted.Load() != nil && u.Silence() < uplink.Quiet {
			network, _ := in.addRosters(nil)
			link := in.blankLink(network).String()
			if link != written && in.saved.disk.Try(func() error { return host.WriteFile(networkLinkPath(in.Dir), []byte(link), 0o600) }) == nil {
				written = link
			}
			p, now := network.Params(), in.clock.Now()
			state, reason := Serving, `it is private, and serves only those who have the link that "hopscotch share" prints`
			wait = min(wait, p.Lease/4)
			if !in.takePrivateSeat(ctx, network, p.EpochAt(now)) || !in.takePrivateSeat(ctx, network, p.EpochAt(now.Add(p.Lease))) {
				reason += "; until the council answers, only those who already know its address can reach it"
			}
			if in.lastStatus.Load().Failing {
				state, reason = Unreachable, in.advice()
			}
			in.reporter.set(state, withAge(network, reason), 1)
		}
		if host.Await(ctx, wait, told, nil); ctx.Err() != nil {
			return
		}
	}
}

// takePrivateSeat reports whether the relay holds its seat for an epoch.
func (in *instance) takePrivateSeat(ctx context.Context, network *record.Network, epoch uint32) bool {
	granted := *in.granted.Load()
	if i := granted.index(epoch); i >= 0 {
		return in.seats.take(ctx, network, &granted[i]) == nil
	}
	return slices.ContainsFunc(in.seats.all(), func(s *seat) bool { return s.grant.Epoch == epoch })
}

// privateSeats are those that a private relay has been granted, one for each epoch.
type privateSeats []uplink.Seat

func (s *privateSeats) Code(c *wire.Codec) {
	c.Version()
	wire.List(c, (*[]uplink.Seat)(s), uplink.MaxSeats)
}

func (s privateSeats) index(epoch uint32) int {
	return slices.IndexFunc(s, func(seat uplink.Seat) bool { return seat.Grant.Epoch == epoch })
}

// fetchPrivateSeats asks for seats as far ahead as the council grants them, and saves
// them, so that the relay can do without the council for as long as any other.
func (in *instance) fetchPrivateSeats(ctx context.Context, compared <-chan struct{}) {
	var held privateSeats
	file := filepath.Join(in.Dir, "data", "private-seats")
	if saved, _ := os.ReadFile(file); wire.Unmarshal(saved, &held) != nil {
		held = nil
	}
	var checked *record.Roster
	select { // or it would publish its address under a link that may be revoked
	case <-compared:
	case <-ctx.Done():
	}
	for retry, tried, unsaved := new(backoff), false, false; ctx.Err() == nil; {
		told, u := in.told.Next(), in.current.Load()
		if in.lastStatus.Load() == nil || u.Silence() >= uplink.Quiet {
			host.Await(ctx, time.Second, told, nil)
			continue
		}
		network, _ := in.addRosters(nil)
		p, roster := network.Params(), network.Roster()
		present := p.EpochAt(in.clock.Now())
		held = slices.DeleteFunc(slices.Clone(held), func(s uplink.Seat) bool {
			return in.timed.Load() && s.Grant.Epoch < present || roster != checked && !in.isPrivateSeat(network, &s)
		})
		checked = roster
		if tried || held.index(present) >= 0 { // or the volunteer would be told that the council does not answer
			in.granted.Store(new(held))
			in.told.Notify()
		}
		told, tried = in.told.Next(), true
		if unsaved {
			data := wire.Marshal(&held)
			err := in.saved.disk.Try(func() error { return host.WriteFile(file, data, 0o600) })
			in.saved.disk.Note(file, err)
			unsaved = err != nil
		}

		wanted := present
		for held.index(wanted) >= 0 {
			wanted++
		}
		var offer uplink.Seat
		switch wait := min(maxEnrolRetry, p.Lease/4); {
		case wanted > present+p.Ahead:
			host.Sleep(ctx, wait)
		case u.Call(ctx, uplink.PrivateSeat, in.privateRequest(network, wanted), &offer) == nil && offer.Grant.Epoch == wanted && in.isPrivateSeat(network, &offer):
			held, unsaved, *retry = append(slices.Clone(held), offer), true, backoff{}
		default:
			host.Await(ctx, time.Second+retry.next(wait), told, nil)
		}
	}
}

func (in *instance) privateRequest(network *record.Network, epoch uint32) *message.PrivateRequest {
	owner := in.secret.Signer()
	q := &message.PrivateRequest{Owner: owner.Key(), Epoch: epoch, Relay: in.Signer.Key(), Commitment: in.Contact.Commitment(), Operator: in.Link.Operator}
	_, q.SealingKey, _ = privateKeys(network.ID(), in.secret)
	q.Signature = owner.Sign(q.Statement(network.ID()))
	return q
}

// isPrivateSeat reports whether a seat verifies, and is one that the relay would
// ask for. Under any other grant, the contact would be encrypted to someone else.
func (in *instance) isPrivateSeat(network *record.Network, s *uplink.Seat) bool {
	if s.Grant != in.privateRequest(network, s.Grant.Epoch).Grant(s.Header.Beacon) {
		return false
	}
	_, err := in.newSeat(network, s)
	return err == nil
}
