package tls

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/hopscotch/internal/carrier"
)

// A hint is a timestamp, sealed into the 32 bytes of a hello's session ID, which a browser fills
// at random. It opens no stream and changes no byte of the answer. It only lets a new hello
// go ahead of strangers', so that a flood of those keeps no client out.

// Where a ClientHello in one record has its random, and its session ID.
const (
	randomAt    = 5 + 4 + 2
	sessionIDAt = randomAt + 32 + 1
	helloHead   = sessionIDAt + 32
)

func sealHint(secret carrier.Secret, random []byte, timestamp time.Time) []byte {
	var plain [16]byte
	binary.BigEndian.PutUint64(plain[:], uint64(timestamp.UnixNano()))
	return hintCipher(secret).Seal(nil, random[:chacha20poly1305.NonceSizeX], plain[:], nil)
}

func openHint(secret carrier.Secret, head *[helloHead]byte) (id carrier.FlightID, timestamp time.Time, ok bool) {
	random := head[randomAt:]
	plain, err := hintCipher(secret).Open(nil, random[:chacha20poly1305.NonceSizeX], head[sessionIDAt:], nil)
	if err != nil {
		return id, timestamp, false
	}
	return carrier.FlightID(random), time.Unix(0, int64(binary.BigEndian.Uint64(plain))), true
}

func hintCipher(secret carrier.Secret) cipher.AEAD {
	key := secret.Derive("tls hint")
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	return aead
}
