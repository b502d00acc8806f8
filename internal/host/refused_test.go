package host

import (
	"io/fs"
	"net"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// Bug 4557.
func TestARefusalIsKnownOnEverySystem(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ln.Close()
	if _, err := net.Dial("tcp", ln.Addr().String()); !IsRefused(err) {
		t.Error("a closed port gave", err)
	}
	onWindows := &net.OpError{Op: "dial", Err: os.NewSyscallError("connectex", syscall.Errno(10061))}
	if !isRefused("windows", onWindows) || IsRefused(os.ErrDeadlineExceeded) || IsRefused(nil) {
		t.Error("it mistakes Windows's refusal, a timeout or a success")
	}
}

// Windows has other numbers for sockets' errors, so such a comparison compiles there and is never true.
func TestNoShippedCodeComparesASocketsErrorWithAUnixNumber(t *testing.T) {
	comparison := regexp.MustCompile(`(errors\.Is\(.*, |[=!]= |case )syscall\.E(CONN|NET|HOST|ADDR|TIMEDOUT|NOTCONN|MSGSIZE)`)
	exempt := regexp.MustCompile(`_(test|linux|unix|darwin)\.go$|^internal/(host|varnia|testbed|carrier/carriertest)/|^internal/carrier/udp/udp\.go$`) // Go has Windows report no ICMP for UDP.
	tree := os.DirFS("../..")
	for _, root := range []string{"client", "cmd", "internal", "mobile"} {
		err := fs.WalkDir(tree, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || exempt.MatchString(path) {
				return err
			}
			source, err := fs.ReadFile(tree, path)
			if found := comparison.Find(source); found != nil {
				t.Errorf("%s has %q: use IsRefused, or add its like to this package", path, found)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
