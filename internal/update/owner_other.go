//go:build !unix

package update

import "os"

func ownedLike(file, other os.FileInfo) bool { return true }
