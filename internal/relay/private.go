package relay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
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
	link, err := record.ParseLink(string(text))
	if err != nil {
		return record.PrivateLink{}, errors.New(`the relay has no link until a portal has taken it: see "hopscotch status"`)
	}
	home, _, key := privateKeys(link.Network, secret)
	return record.PrivateLink{Link: link, Secret: home.Secret, Key: key}, nil
}

// watchSecret has the instance stop once the volunteer has replaced the secret.
func (in *instance) watchSecret(ctx context.Context) {
	for host.Sleep(ctx, time.Second) {
		if secret, err := in.Private(); err == nil && secret != in.secret {
			host.Wake(in.revoked)
		}
	}
}

// keepPrivateSeats holds a seat for this epoch and, in its last lease, the next.
func (in *instance) keepPrivateSeats(ctx context.Context) {
	var written string
	for retry := new(backoff); ; {
		told, wait := in.told.Next(), maxEnrolRetry
		if status, u := in.lastStatus.Load(), in.current.Load(); status != nil && u.Silence() < uplink.Quiet {
			network, _ := in.addRosters(nil)
			if link := network.NewestLink().String(); link != written && host.WriteFile(networkLinkPath(in.Dir), []byte(link), 0o600) == nil {
				written = link
			}
			p, now := network.Params(), in.clock.Now()
			state, reason := Serving, `it is private, and serves only those who have the link that "hopscotch share" prints`
			wait = min(wait, p.Lease/4)
			if in.takePrivateSeat(ctx, u, network, p.EpochAt(now)) && in.takePrivateSeat(ctx, u, network, p.EpochAt(now.Add(p.Lease))) {
				*retry = backoff{}
			} else {
				reason, wait = reason+"; until the council answers, only those who already know its address can reach it", time.Second+retry.next(wait)
			}
			if status.Failing {
				state, reason = Unreachable, closedPortAdvice(in.Contact)
			}
			in.reporter.set(state, reason, 1)
		}
		if host.Await(ctx, wait, told, nil); ctx.Err() != nil {
			return
		}
	}
}

// takePrivateSeat reports whether the relay holds its seat for an epoch, having asked for it if need be.
func (in *instance) takePrivateSeat(ctx context.Context, u *uplink.Uplink, network *record.Network, epoch uint32) bool {
	for _, s := range in.seats.all() {
		if s.grant.Epoch == epoch {
			return true
		}
	}
	owner := in.secret.Signer()
	q := &message.PrivateRequest{Owner: owner.Key(), Epoch: epoch, Relay: in.Signer.Key(), Commitment: in.Contact.Commitment(), Operator: in.Link.Operator}
	_, q.SealingKey, _ = privateKeys(network.ID(), in.secret)
	q.Signature = owner.Sign(q.Statement(network.ID()))
	var offer uplink.Seat
	// Under any grant but the one asked for, the contact would be encrypted to someone else.
	return u.Call(ctx, uplink.PrivateSeat, q, &offer) == nil && offer.Grant == q.Grant(offer.Header.Beacon) && in.seats.take(ctx, network, &offer) == nil
}
