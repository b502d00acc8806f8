//go:build !unix

package cli

import (
	"os"
	"os/exec"
)

const noFollow = 0

// BecomeOwner does nothing here, where a new file takes its directory's permissions.
func BecomeOwner(string) error { return nil }

// BecomeMaker does nothing either.
func BecomeMaker(string) error { return nil }

func checkOwner(string) error { return nil }

// RunAsOwner does nothing either.
func RunAsOwner(*exec.Cmd, string) error { return nil }

// ShareWithOwner does nothing either.
func ShareWithOwner(_, _ string) error { return nil }

// Adopt only fails if there is no such file.
func Adopt(file string) error {
	_, err := os.Stat(file)
	return err
}
