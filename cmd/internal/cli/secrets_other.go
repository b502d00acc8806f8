//go:build !windows

package cli

import "os"

// arguments returns the process's, and hides the secret ones from the process list.
func arguments() []string { return hideSecrets(os.Args[1:]) }
