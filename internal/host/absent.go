package host

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// ReadIfWritten returns nothing, and no error, only if there is no such file. One that cannot be read may have been written.
func ReadIfWritten(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if NeverWritten(err) {
		return nil, nil
	}
	return data, err
}

// NeverWritten reports whether err says that there is no such file.
func NeverWritten(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
