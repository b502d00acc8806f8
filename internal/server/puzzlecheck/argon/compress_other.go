//go:build !amd64 || purego

package argon

const canCompress = false

func compress(out, x, y *block) { panic("argon: this processor uses x/crypto") }
