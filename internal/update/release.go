// Package update replaces the running program by a newer release, which it fetches through the network.
//
// A release is a tree of files. Its head is the SHA256SUMS that deploy/release signs, with the signatures. That names
// an index, which names the parts of each system's program. So one signature fixes the version and every byte.
//
// It trusts the release keys that were built into the program, and the disk. Servers can only withhold or delay a release.
package update

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"
	"golang.org/x/mod/semver"

	"example.com/hopscotch/internal/proto/release"
)

const (
	namespace     = "hopscotch-release" // as deploy/seal gives it to ssh-keygen
	maxHead       = 32 << 10
	maxSignatures = 8
	maxProgram    = 256 << 20
)

var (
	errUnsigned  = errors.New("the release is not signed by a key that this program trusts")
	errMalformed = errors.New("the release is signed, but cannot be read")
)

// A Release has been signed by a trusted key. Only [Keys.Verify] makes one.
type Release struct {
	version string
	index   release.Name
	head    []byte
}

// Version is such as v1.2.0. For a nil Release it is "", which is older than any.
func (r *Release) Version() string {
	if r == nil {
		return ""
	}
	return r.version
}

// After reports whether r is newer than a version. It may be nil, and then is not.
func (r *Release) After(version string) bool { return semver.Compare(r.Version(), version) > 0 }

// Verify reads a release's head.
func (k Keys) Verify(head []byte) (*Release, error) {
	end := bytes.Index(head, []byte("-----BEGIN "))
	if end < 0 || len(head) > maxHead || !k.signed(head[:end], head[end:]) {
		return nil, errUnsigned
	}
	for line := range strings.Lines(string(head[:end])) {
		sum, file, _ := strings.Cut(strings.TrimSpace(line), "  hopscotch-")
		number, isIndex := strings.CutSuffix(file, ".index")
		index, ok := parseName(sum)
		if isIndex && ok && semver.IsValid("v"+number) {
			return &Release{"v" + number, index, head}, nil
		}
	}
	return nil, errMalformed
}

func (k Keys) signed(sums, signatures []byte) bool {
	for range maxSignatures {
		var block *pem.Block
		block, signatures = pem.Decode(signatures)
		if block == nil {
			break
		}
		s, err := sshsig.ParseSignature(block.Bytes)
		if err != nil || !slices.Contains(k, ssh.FingerprintSHA256(s.PublicKey)) {
			continue
		}
		if sshsig.Verify(bytes.NewReader(sums), s, s.PublicKey, s.HashAlgorithm, namespace) == nil {
			return true
		}
	}
	return false
}

// A Build is one program for one system. Its parts, joined, are the program under gzip.
type Build struct {
	Name, System string // such as hopscotch, and linux/amd64

	size  int64
	sum   release.Name
	parts []release.Name
}

// parseIndex reads lines of the form "program NAME SYSTEM SIZE SUM PART...". Others are for later versions.
func parseIndex(index []byte) (builds []Build, err error) {
	for line := range strings.Lines(string(index)) {
		fields := strings.Fields(line)
		if len(fields) < 6 || fields[0] != "program" {
			continue
		}
		size, err := strconv.ParseInt(fields[3], 10, 64)
		if err != nil || size < 0 || size > maxProgram {
			return nil, errMalformed
		}
		var names []release.Name
		for _, field := range fields[4:] {
			name, ok := parseName(field)
			if !ok {
				return nil, errMalformed
			}
			names = append(names, name)
		}
		builds = append(builds, Build{fields[1], fields[2], size, names[0], names[1:]})
	}
	return builds, nil
}

func parseName(text string) (name release.Name, ok bool) {
	b, err := hex.DecodeString(text)
	copy(name[:], b)
	return name, err == nil && len(b) == len(name) && name != release.Head
}

func nameOf(file []byte) release.Name { return sha256.Sum256(file) }

// fileName is what a file is called on a Shelf, and in a release's .update file.
func fileName(name release.Name) string {
	if name == release.Head {
		return "head"
	}
	return hex.EncodeToString(name[:])
}
