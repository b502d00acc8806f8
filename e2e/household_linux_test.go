package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"example.com/hopscotch/internal/testbed/tier"
)

func newConnectedHome(t *testing.T) *home {
	c, link := newWatchedCountry(t)
	h := c.newHome()
	h.connect(link)
	h.browses()
	return h
}

// download begins one of so many bytes, and returns a function that checks the next of them.
func (r *resident) download(size int) (next func(n int) error) {
	conn := r.dial("tcp", site4+":80")
	fmt.Fprintf(conn, "GET /bytes?n=%d HTTP/1.0\r\n\r\n", size)
	for head := []byte{}; !bytes.HasSuffix(head, []byte("\r\n\r\n")); {
		b := make([]byte, 1)
		_, err := io.ReadFull(conn, b)
		check(r.t, err)
		head = append(head, b...)
	}
	source := sameBytes()
	return func(n int) error {
		want, got := make([]byte, n), make([]byte, n)
		source.Read(want)
		conn.SetDeadline(time.Now().Add(patience))
		if _, err := io.ReadFull(conn, got); err != nil {
			return err
		} else if !bytes.Equal(got, want) {
			r.t.Error("a download was altered")
		}
		return nil
	}
}

func TestAHouseholdsPhonesAreAddedCarriedAndRemoved(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	if sockets := h.shell(h.inside, "ss --udp --listening --numeric"); contains(sockets, routerAddr) == nil {
		t.Errorf("with no device it listens: %s", sockets)
	}
	asked := h.household("add", "Mum's", "phone")
	check(t, errors.Join(contains(asked, "--address 10.0.0.2"), contains(asked, "--address "+routerAddr)))
	card := h.card("add", "Mum's", "phone", "--address", routerAddr)
	mum, son := h.newPhone().switchOn(card), h.newPhone().switchOn(h.card("add", "گوشی علی"))
	mum.isCarriedWhole()
	son.awaitCarried()
	if list := h.devices(); len(list) != 2 || list[0].Name != "Mum's phone" || list[0].Received < 4<<20 || list[0].Sent < 4<<20 || list[1].Received > 1<<20 || list[1].LastSeen.IsZero() {
		t.Errorf("the list is %+v", list)
	}
	private := regexp.MustCompile(`PrivateKey = (.*)`).FindStringSubmatch(card)[1]
	disk := diskOf(t, &member{Dir: filepath.Join(h.dir, h.name)})
	if contains(disk, private) == nil || contains(disk, mum.address) == nil || contains(h.log(h.name), "Mum") == nil {
		t.Error("the router keeps a phone's key or address, or logs its name")
	}

	h.kill()
	mum.isOffline()
	check(t, contains(h.household(), "no device is carried now"))
	h.connect()
	mum.awaitCarried()
	son.awaitCarried()

	hers, his := mum.download(1e9), son.download(1e9)
	if said := h.household("remove", " mum’s PHONE"); len(said) > 0 {
		t.Fatalf("%s", said)
	}
	if err := hers(20e6); err == nil { // Her own kernel may have had some megabytes.
		t.Error("a download went on after its phone was removed")
	}
	mum.isOffline()
	check(t, his(20e6))

	renewed := h.card("renew", "گوشي علي") // on an Arabic keyboard
	son.isOffline()
	son.switchOn(renewed).awaitCarried()

	h.stop()
	h.household("remove", "گوشی علی")
	if _, err := os.Stat(filepath.Join(h.dir, h.name, "data", "devices")); err == nil {
		t.Error("with no device there is still a list")
	}
	h.sawNothing()
}

func TestAPhoneReachesNothingAtHome(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	h := c.newHome()
	h.connect(link, "--direct", "192.168.7.0/24,10.0.0.0/24,127.0.0.0/8,198.19.0.0/16,"+site4)
	h.browses()
	p, other := h.addPhone("first"), h.addPhone("second") // The site sees the portal, though the router itself goes direct.
	reached := make(chan string, 100)
	for name, where := range map[string]namespace{"the router": h.inside, "another phone": other.inside, "the border": h.border} {
		var ln net.Listener
		check(t, where.do(func() (err error) { ln, err = net.Listen("tcp", ":8000"); return err }))
		defer ln.Close()
		datagrams := c.socketIn(where, ":8000")
		go func() {
			if _, err := ln.Accept(); err == nil {
				reached <- name
			}
		}()
		go func() {
			if _, _, err := datagrams.ReadFrom(make([]byte, 1)); err == nil {
				reached <- name
			}
		}()
	}
	p.shell(p.inside, "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet; ip address del 127.0.0.1/8 dev lo")
	for _, ip := range []string{routerAddr, "10.0.0.2", "10.0.0.1", "127.0.0.1", other.address, other.ownAddress(), "198.18.0.2", "fd00:2::2", "64:ff9b::" + routerAddr, "192.168.7.255"} {
		for _, network := range []string{"udp", "tcp"} {
			for _, port := range []string{"8000", "1080"} {
				through := boundTo("home")
				through.Timeout = time.Second
				if conn, err := p.inside.dial(through, network, net.JoinHostPort(ip, port)); err == nil {
					io.WriteString(conn, "hello")
					if conn.Close(); network == "tcp" {
						t.Errorf("it connected to %s at %s", ip, port)
					}
				}
			}
		}
	}

	abroad, err := net.ListenPacket("udp", site4+":9")
	check(t, err)
	defer abroad.Close()
	p.shell(p.inside, "ip address add "+other.ownAddress()+" dev home")
	for _, from := range []string{other.ownAddress(), p.ownAddress()} {
		conn, err := p.inside.dial(net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(from)}}, "udp", site4+":9")
		check(t, err)
		defer conn.Close()
		io.WriteString(conn, from)
	}
	abroad.SetDeadline(time.Now().Add(patience))
	for got := make([]byte, 100); ; abroad.SetDeadline(time.Now().Add(time.Second)) {
		n, _, err := abroad.ReadFrom(got)
		if err != nil {
			break
		}
		reached <- "a site, as " + string(got[:n])
	}
	if len(reached) != 1 || <-reached != "a site, as "+p.ownAddress() {
		t.Errorf("it should have reached only a site, as itself")
		for len(reached) > 0 {
			t.Log(<-reached)
		}
	}
	h.sawNothing()
}

// A phone that is away has a true card, and its provider happens to route the router's address to the router.
func TestWireGuardIsNeverSpokenOnTheLine(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	card := h.card("add", "away", "--address", "wifi")
	there := *h.country
	there.inside = h.border
	h.shell(h.border, "ip route add "+routerAddr+" via 10.0.0.2")
	h.shell(h.inside, `nft 'table ip count { chain out { type filter hook postrouting priority 200; oifname "line" ip saddr `+routerAddr+` ip protocol udp counter; }; }'
		nft 'table ip before { chain out { type filter hook output priority 0; ip saddr `+routerAddr+` ip protocol udp ip daddr != 192.168.7.0/24 counter; }; }'`)
	away := &phone{resident: &resident{country: &there, name: "away"}}
	away.switchOn(strings.NewReplacer("0.0.0.0/0, ::/0", "198.18.0.2/32", "DNS", "#").Replace(card))
	away.curl("--max-time", "2", "http://198.18.0.2")
	if list := h.devices(); !list[0].LastSeen.IsZero() {
		t.Error("it was heard")
	}
	away.kill()

	// The wifi goes while the router has something to send, and the default route would take that.
	p := h.newPhone().switchOn(card)
	p.awaitCarried()
	call := p.dial("udp", site4+":9")
	abroad, err := net.ListenPacket("udp", site4+":9")
	check(t, err)
	defer abroad.Close()
	var portal net.Addr
	eventually(t, "a call has begun", func() (err error) {
		io.WriteString(call, "hello")
		abroad.SetDeadline(time.Now().Add(time.Second))
		_, portal, err = abroad.ReadFrom(make([]byte, 10))
		return err
	})
	abroad.SetDeadline(time.Time{})
	for _, loss := range []string{"ip route del 192.168.7.0/24", "ip link set wifi down"} {
		h.shell(h.inside, loss)
		for range 20 {
			abroad.WriteTo([]byte("more"), portal)
			time.Sleep(20 * time.Millisecond)
		}
	}
	if counted := h.shell(h.inside, "nft list table ip count; nft list table ip before"); bytes.Count(counted, []byte("packets 0 ")) != 2 {
		t.Errorf("%s", counted)
	}
}

func TestAHouseholdFollowsItsComputersAddress(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	p := h.addPhone("phone")
	h.shell(h.inside, "ip address del "+routerAddr+"/24 dev wifi; ip address add 192.168.7.2/24 dev wifi")
	check(t, contains(h.household(), "no longer has the address "+routerAddr))
	p.isOffline()
	eventually(t, "it listens nowhere", func() error {
		if sockets := h.shell(h.inside, "ss --udp --listening --numeric"); contains(sockets, "192.168.7.") == nil {
			return fmt.Errorf("%s", sockets)
		}
		return nil
	})
	h.shell(h.inside, "ip address add "+routerAddr+"/24 dev wifi")
	p.awaitCarried()

	h.shell(h.inside, "ip address flush dev wifi; ip address add 192.168.7.2/24 dev wifi")
	check(t, contains(h.household("renew", "phone"), "--address 192.168.7.2"))
	p.switchOn(h.card("renew", "phone", "--address", "۱۹۲.۱۶۸.۷.۲")).awaitCarried()
}

func TestAPhoneKeepsItsConnectionsThroughABlockAndAMove(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	c.addRelays(2, "--max-rate", "none")
	h := c.newHome()
	h.connect(link)
	h.browses()
	p := h.addPhone("phone")
	next, call := p.download(1e9), p.dial("udp", site4+":7")
	check(t, errors.Join(next(1e6), echoes(call, 100)))
	h.blockRelay()
	meanwhile := make(chan string)
	go func() { meanwhile <- p.curl("http://four.test") }()
	check(t, errors.Join(next(40e6), echoes(call, 200), contains([]byte(<-meanwhile), egress4)))
	h.spent(2)

	c.censor("ip daddr 11.0.0.0/8 drop")
	p.isOffline()
	p.curl("--max-time", "2", "http://secret.test")
	h.sawNothing()
}

func TestAHouseholdIsCarriedBesideTheTUN(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	h := c.newHome()
	h.capture(link)
	h.awaitCarried()
	p := h.addPhone("phone")
	p.isCarriedWhole()
	h.ignoresNeighbours()
	next := p.download(1e9)
	h.stop()
	if err := next(20e6); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("when the client stopped, a download got %v", err)
	}
	p.isOffline()
	h.sawNothing()
}

func TestAPhoneLeavesItsHostSomeOfTheLifeline(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.addSites("")
	const front, portals = "203.0.113.11", countryServers + ":7301"
	link := c.foundWith(c.keygen("gateway", "--url", "https://"+countryGateway+"/", "--pin"), c.keygen("lifeline", "--url", "https://"+front+"/", "--pin", "--portal-addr", portals))
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	c.launch(0, "lifeline", "lifeline", "--network", c.file(), "--listen", front+":443", "--portal-listen", portals, "--allowance", "24MB", "--client-rate", "2MB")
	c.addRelays(3, "--max-rate", "none")
	h := c.newHome()
	h.connect(link)
	h.awaitPass()
	p, other := h.addPhone("greedy"), h.addPhone("modest")
	lift := c.censor("ip daddr 11.0.0.0/8 drop")
	next, done := p.download(30e6), make(chan error, 1)
	go func() { done <- next(30e6) }()
	eventually(t, "the phone has used its share", func() error { return contains(h.household(), "its share of the lifeline") })
	time.Sleep(3 * time.Second) // for what the portal sends ahead
	h.browses()
	other.awaitCarried()
	if list := h.devices(); !list[0].Paused || list[0].Received > 12e6 || list[1].Paused {
		t.Errorf("the list is %+v", list)
	}
	lift()
	check(t, <-done)
}

// 32 bits break sizes and alignment. The program is built as deploy/release builds it.
func TestARouterOnARMCarriesAPhone(t *testing.T) {
	tier.Timed(t)
	need(t, "qemu-arm-static")
	program := filepath.Join(t.TempDir(), "hopscotch")
	shell(t, `CGO_ENABLED=0 GOARCH=arm GOARM=6,softfloat go build -trimpath -buildvcs=false -o "$1" ../cmd/hopscotch`, program)
	c, link := newWatchedCountry(t)
	c.addRelays(2, "--max-rate", "none")
	h := c.newHome()
	h.process = c.daemon(c.inside, h.name, "qemu-arm-static", program, "connect", link, "--dir", filepath.Join(c.dir, h.name))
	h.browses()
	p := h.addPhone("phone")
	p.isCarriedWhole()
	next := p.download(1e9)
	h.blockRelay()
	check(t, next(20e6))
	h.spent(2)
}

// countWireGuard returns a function that lists a counter of the UDP that reaches a machine from the router.
func (h *home) countWireGuard(at namespace) func() []byte {
	h.shell(at, `nft 'table ip tap { chain in { type filter hook prerouting priority -300; ip saddr `+routerAddr+` ip protocol udp counter; }; }'`)
	return func() []byte { return h.shell(at, "nft list table ip tap") }
}

// The computer sleeps, and wakes on another network. There it has the same interface and address, and a stranger has the phone's.
func TestWireGuardIsNotSentToAStrangerWhoHasAPhonesAddress(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	p := h.addPhone("phone")
	call := p.dial("udp", site4+":9")
	abroad, err := net.ListenPacket("udp", site4+":9")
	check(t, err)
	defer abroad.Close()
	var portal net.Addr
	eventually(t, "a call has begun", func() (err error) {
		io.WriteString(call, "hello")
		abroad.SetDeadline(time.Now().Add(time.Second))
		_, portal, err = abroad.ReadFrom(make([]byte, 10))
		return err
	})
	abroad.SetDeadline(time.Time{})
	check(t, h.Process.Signal(syscall.SIGSTOP))
	h.shell(h.inside, "ip link del "+p.port) // The wifi loses its carrier.
	h.phones--
	stranger := h.newPhone()
	heard := h.countWireGuard(stranger.inside)
	time.Sleep(time.Second)
	for i := range 30 {
		abroad.WriteTo([]byte("more"), portal)
		if time.Sleep(100 * time.Millisecond); i == 0 {
			check(t, h.Process.Signal(syscall.SIGCONT))
		}
	}
	eventually(t, "the computer has had something to send", func() error {
		abroad.WriteTo([]byte("more"), portal)
		if list := h.devices(); list[0].Received < 100 {
			return fmt.Errorf("%+v", list)
		}
		return nil
	})
	check(t, contains(heard(), "packets 0 "))
}

func TestAPhoneIsCarriedWhicheverOfTwoInterfacesItsPacketsComeBy(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	p := h.addPhone("phone")
	h.shell(h.inside, "ip link add cable type bridge; ip link set cable up; ip address add 192.168.7.2/24 dev cable metric 100; ip link set "+p.port+" master cable")
	h.shell(h.inside, "echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
	p.shell(p.inside, "ip neighbour flush all")
	p.awaitCarried()
}

func TestADeviceThatIsRemovedOnAFullDiskStaysRemoved(t *testing.T) {
	tier.Slow(t)
	// The space that is freed would let the list be written, so another name keeps it taken.
	removeOnAFullDisk(t, "ln data/devices-stamps/* .")
}

// Bug 5014. The list is as revision 4 left it.
func TestADeviceWithNoStampIsRemovedOnAFullDisk(t *testing.T) {
	tier.Slow(t)
	removeOnAFullDisk(t, `rm -r data/devices-stamps; sed -i 's/"stamped": *true/"stamped": false/' data/devices`)
}

func removeOnAFullDisk(t *testing.T, before string) {
	c := newCountry(t)
	h := c.newHome()
	dir := filepath.Join(c.dir, h.name)
	h.shell(h.inside, fmt.Sprintf("mkdir -p %[1]s; mount -t tmpfs -o size=1m,mode=700 none %[1]s; mkdir %[1]s/data", dir))
	defer h.shell(h.inside, "umount "+dir)
	for _, name := range []string{"lost", "kept"} {
		h.household("add", name, "--address", routerAddr)
	}
	h.shell(h.inside, fmt.Sprintf("cd %s; %s; head -c 2M /dev/zero >filler || true", dir, before))
	if said := h.household("remove", "lost"); contains(said, "could not") == nil {
		t.Errorf("%s", said)
	}
	check(t, contains(h.shell(h.inside, "cat "+dir+"/data/devices"), "lost"))
	if list := h.devices(); len(list) != 1 || list[0].Name != "kept" || list[0].Unconfirmed {
		t.Errorf("the list is %+v", list)
	}
}

func TestAPhoneThatTakesAllItCanLeavesConnectionsToTheOthers(t *testing.T) {
	tier.Slow(t)
	h := newConnectedHome(t)
	greedy, other := h.addPhone("greedy"), h.addPhone("other")
	hold := func(count int, dial func() (net.Conn, error)) (held []net.Conn) {
		for range count {
			conn, err := dial()
			if err != nil {
				break
			}
			t.Cleanup(func() { conn.Close() })
			conn.SetDeadline(time.Now().Add(patience))
			io.WriteString(conn, "GET / HTTP/1.1\r\nHost: site\r\n\r\n")
			if _, err := conn.Read(make([]byte, 1000)); err != nil {
				break
			}
			held = append(held, conn)
		}
		return held
	}
	socks, _ := proxy.SOCKS5("tcp", h.socks, nil, dialerIn(h.inside))
	own := hold(200, func() (net.Conn, error) { return socks.Dial("tcp", site4+":80") })
	its := hold(200, func() (net.Conn, error) { return greedy.inside.dial(net.Dialer{}, "tcp", site4+":80") })
	if len(own) != 200 || len(its) < 110 || len(its) > 128 {
		t.Errorf("the computer got %d connections, and then the phone %d", len(own), len(its))
	}
	check(t, contains([]byte(other.curl("http://"+site4)), egress4))
	if _, err := own[len(own)-1].Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a connection that made room ended with %v", err)
	}
}

type dialerIn namespace

func (d dialerIn) Dial(network, addr string) (net.Conn, error) {
	return namespace(d).dial(net.Dialer{}, network, addr)
}

// Bug 4403. Packets have been lost just before, so the first resets are not at the byte that the phone expects.
func TestEveryDownloadOfARemovedPhoneIsReset(t *testing.T) {
	tier.Timed(t)
	h := newConnectedHome(t)
	p := h.addPhone("phone")
	h.addPhone("other")
	var downloads []func(int) error
	for range 10 {
		downloads = append(downloads, p.download(1e9))
	}
	ended := make(chan bool, len(downloads))
	for _, next := range downloads {
		go func() {
			for next(1e5) == nil {
			}
			ended <- true
		}()
	}
	h.shell(p.inside, `nft 'table inet lossy { chain in { type filter hook input priority 0; iifname "home" meta length > 200 drop; }; }'`)
	time.Sleep(time.Second)
	h.household("remove", "phone")
	for i := range downloads {
		select {
		case <-ended:
		case <-time.After(10 * time.Second):
			t.Errorf("%d downloads have not been told", len(downloads)-i)
			return
		}
	}
}
