package main

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ballast counts towards the heap, but is never touched and so takes no memory itself.
// Without it a server whose heap is small collects garbage many times a second.
//
//lint:ignore U1000 it works by existing
var ballast []byte

const ballastSize = 32 << 20

var asCryptoEd25519 = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// verifyFast is ed25519.Verify in about 60% of the time, from the library that checks
// the council's votes. Only servers use it, so the client library does not link it.
func verifyFast(key ed25519.PublicKey, message, signature []byte) bool {
	return voi.VerifyWithOptions(voi.PublicKey(key), message, signature, asCryptoEd25519)
}
