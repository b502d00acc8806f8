package update

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
)

// trusted is set by deploy/release.
var trusted string

// Keys are the fingerprints of SSH keys, as "ssh-keygen -l" prints them. Any one may sign a release.
type Keys []string

// BuiltIn returns the keys that this program was built with, if any.
func BuiltIn() Keys { return strings.FieldsFunc(trusted, func(r rune) bool { return r == ',' }) }

// keyKinds are those whose signatures Verify can check. A spare never signs until it is needed, so its kind is all that can be tested.
var keyKinds = []string{ssh.KeyAlgoED25519, ssh.KeyAlgoSKED25519, ssh.KeyAlgoECDSA256, ssh.KeyAlgoECDSA384, ssh.KeyAlgoECDSA521, ssh.KeyAlgoSKECDSA256, ssh.KeyAlgoRSA}

// keyText matches each key on a line, also in what would pass for a comment.
var keyText = regexp.MustCompile(`\sAAAA\S{40,}`)

// ParseKeys reads public keys, one on a line. It fails unless a program could use every one.
func ParseKeys(text string) (keys []ssh.PublicKey, _ error) {
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		key, err := parseKey(line)
		if err != nil {
			return nil, fmt.Errorf("line %d %w", i+1, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func parseKey(line string) (ssh.PublicKey, error) {
	key, _, options, _, err := ssh.ParseAuthorizedKey([]byte(line))
	switch {
	case len(keyText.FindAllString(line, 2)) > 1:
		return nil, errors.New("has two keys: put each on a line of its own")
	case err != nil || len(options) > 0:
		return nil, errors.New(`is no public key that a program can use, such as "ssh-ed25519 AAAA..."`)
	case !slices.Contains(keyKinds, key.Type()):
		return nil, fmt.Errorf("has a key of the kind %s, which no program takes: use a plain Ed25519, ECDSA or RSA key", key.Type())
	}
	return key, nil
}
