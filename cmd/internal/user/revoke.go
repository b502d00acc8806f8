package user

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// revokedFile has the revocation of each link that was revoked, one a line, for the relay to tell the council.
func revokedFile(dir string) string { return filepath.Join(dir, "data", "revoked-links") }

// readRevoked returns the latest, as many as the council takes at one start.
func readRevoked(dir string) (revocations []record.Hash) {
	text, _ := os.ReadFile(revokedFile(dir)) // Most relays have none.
	for line := range strings.FieldsSeq(string(text)) {
		if revocation := new(record.Hash); revocation.UnmarshalText([]byte(line)) == nil {
			revocations = append(revocations, *revocation)
		}
	}
	return revocations[max(len(revocations)-message.MaxRevokedInAll, 0):]
}

// noteRevoked adds to revokedFile without reading it, so that a failed read erases nothing. That is durable once useKey has returned.
func noteRevoked(dir string, secrets []record.Seed) error {
	if err := host.MakeDir(filepath.Dir(revokedFile(dir))); err != nil {
		return err
	}
	file, err := os.OpenFile(revokedFile(dir), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	text := []byte("\n") // The last line may be torn.
	for _, secret := range secrets {
		text = fmt.Appendln(text, message.RevocationOf(secret))
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// revokeLinks durably replaces every secret that the relay in dir has by a new one, which it returns. The caller holds lockLink.
func revokeLinks(dir string) (record.Seed, error) {
	secrets, unread := readEarlier(dir) // What cannot be read must not keep the rest from being revoked.
	for _, file := range []string{privateKeyFile(dir), keyInUseFile(dir)} {
		if secret, err := cli.ReadKey(file); err == nil && !slices.Contains(secrets, secret) {
			secrets = append(secrets, secret)
		}
	}
	// First, since a running relay reads it as soon as it sees the new secret.
	noted, next := noteRevoked(dir, secrets), record.NewSeed()
	if err := useNewKey(dir, next); err != nil {
		return next, err
	}
	return next, errors.Join(unread, noted, overwriteKey(privateKeyFile(dir), next))
}

// revokeAgain is revokeLinks for a running relay, if it still goes by a secret.
func revokeAgain(ctx context.Context, dir string, secret record.Seed) error {
	unlock, err := lockLink(ctx, dir)
	if err != nil {
		return err
	}
	defer unlock()
	inUse, err := keyInUse(dir)
	if err == nil && inUse == secret {
		_, err = revokeLinks(dir)
	}
	return err
}
