//go:build !unix

package update

import "os"

func ownedLike(file, other os.FileInfo) bool { return true }

func copyOwner(_, _ string) error { return nil }
