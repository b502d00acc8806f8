package update

import (
	"crypto/rand"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
)

func TestAListOfKeysIsTakenWholeOrRefused(t *testing.T) {
	text := func(key ssh.PublicKey) string { return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key))) }
	one, other, certificate := text(publisher.PublicKey()), text(spare.PublicKey()), &ssh.Certificate{Key: spare.PublicKey(), CertType: ssh.UserCert, ValidPrincipals: []string{"release"}}
	check(t, certificate.SignCert(rand.Reader, stranger.Signer))
	for list, want := range map[string]int{
		one + " me\n" + other: 2, "\ufeff" + one + "\r\n\r\n# the spare\r\n" + other + " a comment\r\n": 2, "": 0,
		one + " me" + other: -1, one + other: -1, one + " " + other: -1, one + "\r" + other: -1, "hopscotch " + one: -1,
		one + "\n" + other[:50] + "\n" + other[50:]: -1, one + "\n" + text(certificate): -1, one + "\nssh-mldsa44 AAAA": -1,
	} {
		keys, err := ParseKeys(list)
		if (err != nil) != (want < 0) || len(keys) != max(0, want) {
			t.Errorf("%q gave %d keys: %v", list, len(keys), err)
		}
	}
}
