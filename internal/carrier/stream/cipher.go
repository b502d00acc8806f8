package stream

import (
	"runtime"

	"github.com/flynn/noise"
	"golang.org/x/sys/cpu"
)

// Records use AES-GCM if both ends have it in hardware, since it then costs half as much as ChaCha20. Without
// that it is not constant-time. The dialer offers it, and the listener accepts, by the first byte of its padding.
const wantsAES = 1

var hasAES = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSE41 && cpu.X86.HasSSSE3 && runtime.GOARCH == "amd64" ||
	cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

func newPadding(size int, aes bool) []byte {
	padding := make([]byte, size)
	if aes && size > 0 {
		padding[0] = wantsAES
	}
	return padding
}

func saysAES(padding []byte) bool { return len(padding) > 0 && padding[0] == wantsAES }

// cipherFor returns the cipher that the listener's padding names. No record has used the key yet.
func cipherFor(padding []byte, split *noise.CipherState) *noise.CipherState {
	if !saysAES(padding) {
		return split
	}
	return noise.UnsafeNewCipherState(noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256), split.UnsafeKey(), 0)
}
