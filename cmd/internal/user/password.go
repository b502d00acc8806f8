package user

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"regexp"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
)

// soundPassword is too long to guess over a network, fits SOCKS, and is the same bytes in every program's encoding.
var soundPassword = regexp.MustCompile(`^[ -~]{12,255}$`)

func passwordFile(dir string) string { return filepath.Join(dir, "proxy-password") }

// proxyPassword returns none for a proxy on loopback. For any other it draws one, unless the file has one.
// It is no flag, since those show in the process list.
func proxyPassword(dir string, at *net.TCPAddr) (string, error) {
	if at.IP.IsLoopback() {
		return "", nil
	}
	err := host.CreateFile(passwordFile(dir), []byte(strings.ToLower(rand.Text()[:16])+"\n"), 0o600)
	password, unread := cli.ParseFile(passwordFile(dir), parsePassword, "use --socks 127.0.0.1:1080")
	if err != nil && errors.Is(unread, fs.ErrNotExist) {
		return "", fmt.Errorf("cannot save the proxy's password: %w", err)
	}
	return password, unread
}

func parsePassword(text []byte) (string, error) {
	password := strings.TrimSpace(string(text))
	if !soundPassword.MatchString(password) {
		return "", errors.New("write one line of 12 to 255 ASCII characters, or delete the file to be given a new password")
	}
	return password, nil
}
