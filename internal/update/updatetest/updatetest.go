// Package updatetest makes releases in memory, as deploy/seal does on disk. Only tests import it.
package updatetest

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"example.com/hopscotch/internal/proto/release"
)

// A Key signs releases.
type Key struct{ ssh.Signer }

// NewKey returns a random one.
func NewKey() Key {
	_, private, _ := ed25519.GenerateKey(nil)
	signer, _ := ssh.NewSignerFromKey(private)
	return Key{signer}
}

// Fingerprint is how a program is told to trust it.
func (k Key) Fingerprint() string { return ssh.FingerprintSHA256(k.PublicKey()) }

// Sign returns a signature as ssh-keygen writes it.
func (k Key) Sign(text []byte, namespace string) []byte {
	signature, _ := sshsig.Sign(bytes.NewReader(text), k.Signer, sshsig.HashSHA512, namespace)
	return sshsig.Armor(signature)
}

// Files are those of a release.
type Files map[release.Name][]byte

// Release returns one with a program, for a name and a system such as "hopscotch linux/amd64".
func Release(version, build string, program []byte, signers ...Key) Files {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.NoCompression)
	w.Write(program)
	w.Close()
	files, index := Files{}, fmt.Appendf(nil, "a later line\nprogram %s %d %x", build, len(program), sha256.Sum256(program))
	for part := range slices.Chunk(packed.Bytes(), release.MaxFile) {
		files[sha256.Sum256(part)], index = part, fmt.Appendf(index, " %x", sha256.Sum256(part))
	}
	sums := fmt.Appendf(nil, "%x  hopscotch-%s.index\n", sha256.Sum256(index), version[1:])
	files[sha256.Sum256(index)], files[release.Head] = index, sums
	for _, k := range signers {
		files[release.Head] = slices.Concat(files[release.Head], k.Sign(sums, "hopscotch-release"))
	}
	return files
}

// Way leads to an honest server that has the files.
func (f Files) Way(name string) release.Way {
	return release.Way{Name: name, Unbound: true, Piece: release.MaxPiece, Get: func(ctx context.Context, a release.Ask) ([]byte, error) { return a.Of(f[a.Name]), ctx.Err() }}
}
