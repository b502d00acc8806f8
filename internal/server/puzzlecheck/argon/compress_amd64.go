//go:build !purego

package argon

import "golang.org/x/sys/cpu"

var canCompress = cpu.X86.HasAVX2

// compress sets out to G(x, y): section 3.5.
//
//go:noescape
func compress(out, x, y *block)
