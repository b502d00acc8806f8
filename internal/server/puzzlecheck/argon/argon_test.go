package argon

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/argon2"
)

// The sizes go up and down, so memory is reused that holds an earlier hash.
func FuzzHashesAreThoseOfTheLibrary(f *testing.F) {
	for i, size := range []uint16{4096, 8, 9, 11, 12, 64, 65535, 511, 512, 516, 1027, 4096, 16} {
		f.Add(bytes.Repeat([]byte{byte(i)}, 17*i), []byte("salt"), size)
	}
	f.Fuzz(func(t *testing.T, password, salt []byte, size uint16) {
		memoryKiB := max(8, uint32(size))
		if got, want := Hash(password, salt, memoryKiB), argon2.IDKey(password, salt, 1, memoryKiB, 1, 32); !bytes.Equal(got, want) {
			t.Errorf("got %x, want %x", got, want)
		}
	})
}
