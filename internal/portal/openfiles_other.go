//go:build !unix

package portal

import "math"

// maxOpenFiles returns how many files and sockets this process may have open.
func maxOpenFiles() int { return math.MaxInt32 }
