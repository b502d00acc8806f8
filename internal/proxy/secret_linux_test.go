package proxy

import (
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
)

// elsewhere returns the address of a UDP socket that only another process of this user holds.
func elsewhere(t *testing.T, network string, reuse int) netip.AddrPort {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { return setOption(c, syscall.SO_REUSEADDR, reuse) }}
	socket, err := config.ListenPacket(t.Context(), network, ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	file, _ := socket.(*net.UDPConn).File()
	defer file.Close()
	holder := exec.Command("sleep", "600")
	holder.ExtraFiles = []*os.File{file}
	if err := holder.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { holder.Process.Kill(); holder.Wait() })
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
}

func TestWhichOtherProcessesMayUseASecretAddress(t *testing.T) {
	failing := func(err error) func(string) ([]byte, error) {
		return func(string) ([]byte, error) { return nil, err }
	}
	plain, dual, shared := elsewhere(t, "udp4", 0), elsewhere(t, "udp", 0), elsewhere(t, "udp4", 1)
	for name, c := range map[string]struct {
		from             netip.AddrPort
		list             func(string) ([]byte, error)
		searched, admits bool
	}{
		"listed as this user's":        {from: plain, admits: true},
		"listed for both families":     {from: dual, admits: true},
		"listed, during a search":      {from: plain, searched: true, admits: true},
		"listed, but anyone can share": {from: shared},
		"no list":                      {from: plain, list: failing(fs.ErrPermission), admits: true},
		"no list, during a search":     {from: plain, list: failing(fs.ErrPermission), searched: true},
		"no list, and anyone shares":   {from: shared, list: failing(fs.ErrPermission)},
		"no descriptor for the list":   {from: plain, list: failing(syscall.EMFILE)},
	} {
		socket, s, err := listenInSecret(c.list)
		if err != nil {
			t.Fatal(err)
		}
		guess := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		if thief, err := listenWith(syscall.SO_REUSEADDR, guess); err == nil {
			thief.Close()
			t.Errorf("%s: another socket can take guesses from the trap", name)
		}
		if c.searched {
			socket.WriteToUDPAddrPort(nil, guess)
			for end := time.Now().Add(20 * time.Second); !s.isSought() && time.Now().Before(end); {
				time.Sleep(time.Millisecond)
			}
		}
		if s.isApp(c.from) != c.admits {
			t.Errorf("%s: admitted is %v", name, !c.admits)
		}
		s.close()
		socket.Close()
	}
}

// A thief that lets go of its port at that moment would leave the second probe there, as a socket of this user's.
func TestOneAssociationDoesNotProbeWhileAnotherReadsTheList(t *testing.T) {
	from, probed := elsewhere(t, "udp4", 0), make(chan struct{})
	second := &secret{readFile: os.ReadFile}
	probe := sync.OnceFunc(func() {
		go func() { second.isApp(from); close(probed) }()
		select {
		case <-probed:
			t.Error("it did")
		case <-time.After(time.Second):
		}
	})
	first := &secret{readFile: func(name string) ([]byte, error) { probe(); return os.ReadFile(name) }}
	if !first.isApp(from) {
		t.Fatal("the app was not admitted")
	}
	<-probed
}
