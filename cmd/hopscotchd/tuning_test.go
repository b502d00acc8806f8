package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// Servers and clients must agree on every signature, even one made to tell verifiers apart.
func FuzzVerifyFast(f *testing.F) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := []byte(private.Public().(ed25519.PublicKey))
	f.Add(key, []byte("signed"), ed25519.Sign(private, []byte("signed")))
	f.Add(key, []byte("forged"), ed25519.Sign(private, []byte("signed")))

	// The points of small order, and three encodings that are not canonical.
	eighth, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	step, err := new(edwards25519.Point).SetBytes(eighth)
	if err != nil {
		f.Fatal(err)
	}
	odd := [][]byte{
		slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}),
		slices.Concat([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}),
		slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}),
	}
	for p := edwards25519.NewIdentityPoint(); len(odd) < 3+8; p.Add(p, step) {
		odd = append(odd, p.Bytes())
	}
	for _, key := range odd {
		for _, r := range odd {
			f.Add(key, []byte("any"), slices.Concat(r, make([]byte, 32)))
		}
	}
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		if len(key) == ed25519.PublicKeySize && verifyFast(key, message, signature) != ed25519.Verify(key, message, signature) {
			t.Error("the two verifiers disagree")
		}
	})
}
