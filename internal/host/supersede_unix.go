//go:build unix

package host

import (
	"errors"
	"os"
	"syscall"
)

// supersede calls replace, which must durably take the name path from a stamp. A backup made of hard
// links has that very file and no copy, so if the file still has a name it is then spoilt, by adding to its end.
func supersede(path string, replace func() error) error {
	old, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return replace()
	}
	defer old.Close()
	if err := replace(); err != nil {
		return err
	}
	if info, err := old.Stat(); err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return nil
	}
	_, err = old.WriteString(spoilt)
	return errors.Join(err, old.Sync())
}
