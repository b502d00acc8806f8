//go:build !unix

package cli

const noFollow = 0

// BecomeOwner does nothing here, where a new file takes its directory's permissions.
func BecomeOwner(string) error { return nil }

// BecomeMaker does nothing either.
func BecomeMaker(string) error { return nil }
