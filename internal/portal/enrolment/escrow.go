package enrolment

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Escrow seals a contact so that a sibling can open it, but only with a threshold of the council. It takes a pairing.
func (o *Operator) Escrow(network record.Hash, council bls.Key, relay record.Key, contact record.Contact) (*control.Escrow, error) {
	secret := record.NewSeed()
	hidden, err := council.Encrypt(control.EscrowName(network, relay), secret)
	if err != nil {
		return nil, err
	}
	return &control.Escrow{Relay: relay, Secret: hidden, Token: newSealer(secret).SealBytes(relay, o.Tokens.Seal(relay, contact))}, nil
}

// OpenEscrow returns the contact, if one of the operator's portals sealed it for that relay.
func (o *Operator) OpenEscrow(e *control.Escrow, relay record.Key, key bls.Signature) (record.Contact, bool) {
	secret, ok := key.Decrypt(e.Secret)
	if !ok {
		return record.Contact{}, false
	}
	token, _ := newSealer(secret).OpenBytes(relay, e.Token) // If it is empty, the next step fails.
	return o.Tokens.Open(relay, token)
}
