package cli

import (
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// arguments returns the process's. They are copies, so if any is secret it blanks the line that the process list shows.
func arguments() []string {
	args := os.Args[1:]
	if holdsSecret(strings.Join(args, "")) || slices.ContainsFunc(args, holdsSecret) {
		line := windows.RtlGetCurrentPeb().ProcessParameters.CommandLine
		clear(unsafe.Slice(line.Buffer, line.Length/2))
	}
	return args
}
