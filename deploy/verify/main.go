// Verify lets deploy/release check its work with the code that the programs will use.
//
//	verify keys <KEYS           prints each public key's fingerprint, and the key without its comment
//	verify release FILE <KEYS   fails unless a program that trusts any one of the keys can unpack all of a .update file
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/crypto/ssh"

	"example.com/hopscotch/internal/update"
)

func main() {
	err := run(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	text, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	keys, err := update.ParseKeys(string(text))
	switch {
	case err != nil:
		return err
	case len(args) == 1 && args[0] == "keys":
		for _, key := range keys {
			fmt.Printf("%s %s", ssh.FingerprintSHA256(key), ssh.MarshalAuthorizedKey(key))
		}
		return nil
	case len(args) == 2 && args[0] == "release" && len(keys) > 0:
		return checkRelease(context.Background(), args[1], keys)
	}
	return errors.New(`write "keys" or "release FILE", and give public keys as input`)
}

func checkRelease(ctx context.Context, file string, signers []ssh.PublicKey) error {
	f, err := update.FromFile(ctx, nil, file)
	if err != nil {
		return err
	}
	var r *update.Release
	for _, key := range signers {
		f.Keys = update.Keys{ssh.FingerprintSHA256(key)}
		r, err = f.Newest(ctx, "", false)
		if err != nil {
			return fmt.Errorf("a program that trusts %s would say: %w", f.Keys[0], err)
		}
	}
	return f.EachProgram(ctx, r, func(update.Build, []byte) error { return nil })
}
