package proxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// Each app is a user of its own.
const otherUser = 65534

// listOfTwoUsers is the system's list. Only root can become another user, so for anyone else it gives every socket to one.
func listOfTwoUsers(name string) ([]byte, error) {
	list, err := os.ReadFile(name)
	if user := os.Geteuid(); user != 0 || !canChangeUser() {
		list = bytes.ReplaceAll(list, fmt.Appendf(nil, " %d ", user), fmt.Appendf(nil, " %d ", user+1))
	}
	return list, err
}

// canChangeUser is false in a user namespace that has only root.
func canChangeUser() bool {
	users, _ := os.ReadFile("/proc/self/uid_map")
	return bytes.Contains(users, []byte("4294967295"))
}

// The program names port 0. Another app reads the socket's address from the system's list, and sends first.
// The test tells it the port, so that it sends nothing to other tests' sockets.
func TestAnAppThatListsSocketsTakesNoUDPAssociation(t *testing.T) {
	datagram := func(mark byte) []byte { return []byte{0, 0, 0, 1, 192, 0, 2, 1, 0, mark, 'x'} }
	send := func(to string, mark byte) {
		socket, _ := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		t.Cleanup(func() { socket.Close() })
		if _, err := socket.WriteToUDPAddrPort(datagram(mark), netip.MustParseAddrPort(to)); err != nil {
			t.Fatal(err)
		}
	}
	if to := os.Getenv("OTHER_APP_SENDS_TO"); to != "" { // This process is the other app.
		syscall.Setuid(otherUser)
		send(to, 0)
		os.Stdout.WriteString("!")
		io.Copy(io.Discard, os.Stdin)
		return
	}
	targets := make(chan string, 2)
	addr := serve(t, Proxy{Password: "p", readFile: listOfTwoUsers, Dial: func(_ context.Context, _, target string) (net.Conn, error) {
		targets <- target
		return nil, io.EOF
	}})
	control := dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
	said := make([]byte, 14)
	if _, err := io.ReadFull(control, said); err != nil || said[5] != succeeded {
		t.Fatal(said, err)
	}
	port := int(binary.BigEndian.Uint16(said[12:]))
	secret := fmt.Sprint(net.IP(said[8:12]), ":", port)
	otherAppSends := func() {
		app := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		app.Env = append(os.Environ(), "OTHER_APP_SENDS_TO="+secret)
		stdin, _ := app.StdinPipe()
		stdout, _ := app.StdoutPipe()
		if err := app.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { stdin.Close(); app.Wait() })
		if said, _ := bufio.NewReader(stdout).ReadByte(); said != '!' {
			t.Fatal("the other app did not send")
		}
	}
	found := false
	for range 100 { // The list can skip a socket while others come and go.
		list, _ := os.ReadFile("/proc/net/udp")
		for _, match := range regexp.MustCompile(fmt.Sprintf(`: ([0-9A-F]{8}):%04X `, port)).FindAllSubmatch(list, -1) {
			word, _ := strconv.ParseUint(string(match[1]), 16, 32)
			if ip := net.IP(binary.NativeEndian.AppendUint32(nil, uint32(word))); !found && ip.Equal(said[8:12]) {
				found = true
				otherAppSends()
			}
		}
	}
	if !found {
		t.Skip("this system does not list sockets")
	}
	send(secret, 1)
	if target := <-targets; target != "192.0.2.1:1" {
		t.Errorf("the other app sent to %s", target)
	}
}

func TestOnlyAnAddressThatThisProcessAloneHoldsIsItsOwn(t *testing.T) {
	reuse := func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
	}
	for _, c := range []struct {
		network, bind string
		config        net.ListenConfig
		own           bool
	}{
		{"udp4", "127.0.0.9:0", net.ListenConfig{}, true},
		{"udp4", ":0", net.ListenConfig{}, true},
		{"udp", ":0", net.ListenConfig{}, true},
		{"udp4", "127.0.0.8:0", net.ListenConfig{}, false},
		{"udp4", "127.0.0.9:0", net.ListenConfig{Control: reuse}, false},
	} {
		socket, err := c.config.ListenPacket(t.Context(), c.network, c.bind)
		if err != nil {
			t.Fatal(err)
		}
		from := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		if isOwnSocket(from) != c.own {
			t.Errorf("with %s %s, own is %v", c.network, c.bind, !c.own)
		}
		socket.Close()
	}
}

// The guide says to give the port and the password to a tun2socks. This one is a process of its own, and names port 0.
func TestATun2socksInItsOwnProcessGetsUDP(t *testing.T) {
	if addr := os.Getenv("TUN2SOCKS_USES"); addr != "" { // This process is the tun2socks.
		said := make([]byte, 14)
		io.ReadFull(dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"), said)
		socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: said[8:12], Port: int(binary.BigEndian.Uint16(said[12:]))})
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		socket.Write([]byte{0, 0, 0, 1, 192, 0, 2, 1, 0, 53, 'x'})
		os.Stdout.WriteString("!")
		io.Copy(io.Discard, os.Stdin)
		return
	}
	carried := make(chan struct{}, 1)
	addr := serve(t, Proxy{Password: "p", Dial: func(context.Context, string, string) (net.Conn, error) {
		carried <- struct{}{}
		return nil, io.EOF
	}})
	program := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	program.Env = append(os.Environ(), "TUN2SOCKS_USES="+addr)
	stdin, _ := program.StdinPipe()
	stdout, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	defer program.Wait()
	defer stdin.Close()
	stdout.Read(make([]byte, 1))
	select {
	case <-carried:
	case <-time.After(2 * time.Second):
		t.Error("its datagram was not carried")
	}
}

func beginLogin(t *testing.T, addr string) net.Conn {
	conn := dialProxy(t, addr, "\x05\x01\x02")
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	io.ReadFull(conn, make([]byte, 2))
	return conn
}

// The program is in the proxy's process, as a web view is. Another app opens many connections between its greeting and its password.
func TestALoginFromTheAppsOwnProcessSurvivesAFlood(t *testing.T) {
	if addr := os.Getenv("OTHER_APP_FLOODS"); addr != "" { // This process is the other app.
		for range maxStrangers + 100 {
			beginLogin(t, addr)
		}
		return
	}
	addr := serve(t, Proxy{Password: "p"})
	program := beginLogin(t, addr)
	app := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	app.Env = append(os.Environ(), "OTHER_APP_FLOODS="+addr)
	if out, err := app.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	io.WriteString(program, "\x01\x01u\x01p")
	if _, err := io.ReadFull(program, make([]byte, 2)); err != nil {
		t.Errorf("the password got no answer: %v", err)
	}
}

// The program is another process of the proxy's user. The system lists each socket's user, as before Android 10.
func TestALoginFromTheAppsOwnUserSurvivesAFlood(t *testing.T) {
	play := func(role, addr string) {
		app := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		app.Env = append(os.Environ(), role+"="+addr)
		if out, err := app.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	if addr := os.Getenv("OTHER_APP_FLOODS"); addr != "" {
		syscall.Setuid(otherUser)
		for range maxStrangers {
			beginLogin(t, addr)
		}
	} else if addr := os.Getenv("PROGRAM_LOGS_IN"); addr != "" {
		program := beginLogin(t, addr)
		play("OTHER_APP_FLOODS", addr)
		io.WriteString(program, "\x01\x01u\x01p")
		if _, err := io.ReadFull(program, make([]byte, 2)); err != nil {
			t.Errorf("the password got no answer: %v", err)
		}
	} else if os.Geteuid() != 0 || !canChangeUser() {
		t.Skip("needs a second user")
	} else {
		play("PROGRAM_LOGS_IN", serve(t, Proxy{Password: "p"}))
	}
}

// Limit 175. The proxy cannot tell whose the connections are. Here that is because all are its own process's.
func TestAFloodOfStrangersClosesOnlyALoginThatItOvertakes(t *testing.T) {
	addr := serve(t, Proxy{Password: "p", Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go io.Copy(far, far)
		return near, nil
	}})
	says := func(conn net.Conn, text string, answer int) error {
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, text)
		_, err := io.ReadFull(conn, make([]byte, answer))
		return err
	}
	overtakenBy := func(strangers int) net.Conn {
		var conns []net.Conn
		for i := range 1 + strangers {
			conns = append(conns, dialProxy(t, addr, "\x05"))
			says(conns[i], "\x01\x02", 2)
		}
		return conns[0]
	}
	const password, connect = "\x01\x01u\x01p", "\x05\x01\x00\x03\x01x\x00\x50"
	first := overtakenBy(maxStrangers - 1)
	if err := says(first, password+connect, 12); err != nil {
		t.Fatalf("a smaller flood closed a login: %v", err)
	}
	if says(overtakenBy(maxStrangers), password, 2) == nil {
		t.Fatal("the flood closed no login, so this shows nothing")
	}
	if err := says(first, "echo", 4); err != nil {
		t.Errorf("it closed a connection that had logged in: %v", err)
	}
	if err := says(overtakenBy(0), password, 2); err != nil {
		t.Errorf("with every place held, the next try failed too: %v", err)
	}
}
