package e2e

import (
	"bytes"
	"crypto/rand"
	"flag"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"example.com/hopscotch/internal/testbed/tier"
)

var transferPause = flag.Duration("pause", 2*time.Second, "how long one end of a transfer keeps the other waiting")

// received reports whether conn gives all that was sent. It fails the test unless it does, or gives a part and an error.
func received(t *testing.T, conn net.Conn, sent []byte) (whole bool) {
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	got, err := io.ReadAll(conn)
	if !bytes.HasPrefix(sent, got) || err == nil && len(got) < len(sent) {
		t.Errorf("%d bytes were sent, and %d came that are not those, or with a clean end", len(sent), len(got))
	}
	return err == nil
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestTheTunnelLosesNothingThatADirectConnectionDelivers(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t)
	n.browse(n.client)
	tunnel, _ := proxy.SOCKS5("tcp", n.client.Addrs["socks"], nil, nil)
	data := randomBytes(400_000)
	send := func(conn net.Conn) { conn.Write(data); conn.Close() }
	answerLate := func(asker, answerer net.Conn) bool {
		asker.(*net.TCPConn).CloseWrite()
		time.Sleep(*transferPause)
		go send(answerer)
		return received(t, asker, data)
	}
	readLate := func(sender, reader net.Conn, says string) bool {
		go send(sender)
		time.Sleep(*transferPause)
		if says != "" {
			if _, err := io.WriteString(reader, says); err != nil { // The kernel tells only one call of a reset.
				return false
			}
		}
		return received(t, reader, data)
	}
	var all sync.WaitGroup
	defer all.Wait()
	for name, transfer := range map[string]func(program, site net.Conn) bool{
		"the site answers late":        answerLate,
		"the program answers late":     func(program, site net.Conn) bool { return answerLate(site, program) },
		"the site reads late":          func(program, site net.Conn) bool { return readLate(program, site, "") },
		"the program reads late":       func(program, site net.Conn) bool { return readLate(site, program, "") },
		"the site speaks to nobody":    func(program, site net.Conn) bool { return readLate(program, site, "ok") },
		"the program speaks to nobody": func(program, site net.Conn) bool { return readLate(site, program, "ok") },
	} {
		start := func(dialer proxy.Dialer) <-chan bool {
			addr, accept := acceptOne(t)
			program, err := dialer.Dial("tcp", addr)
			check(t, err)
			t.Cleanup(func() { program.Close() })
			site, whole := accept(), make(chan bool, 1)
			go func() { whole <- transfer(program, site) }()
			return whole
		}
		direct, tunnelled := start(proxy.Direct), start(tunnel)
		all.Go(func() {
			control, got := <-direct, <-tunnelled
			if t.Logf("%s: whole directly %v, and through the tunnel %v", name, control, got); control && !got {
				t.Fail()
			}
		})
	}
}

// This is as far as limit 336 goes. The kernels cannot hold all of the upload, and its program has gone.
func TestAnUploadThatIsLostWithItsPortalNeverLooksWhole(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t)
	n.browse(n.client)
	addr, accept := acceptOne(t)
	dialer, _ := proxy.SOCKS5("tcp", n.client.Addrs["socks"], nil, nil)
	program, err := dialer.Dial("tcp", addr)
	check(t, err)
	site, upload := accept(), randomBytes(1<<20)
	_, err = program.Write(upload)
	check(t, err)
	program.Close()
	_, err = io.ReadFull(site, make([]byte, 1))
	check(t, err)
	n.end(syscall.SIGKILL, n.portalThatMade(site))
	if received(t, site, upload[1:]) {
		t.Error("nothing was lost, so nothing was tested")
	}
}

func TestAListedNameLeadsNeitherToTheMachineNorToItsNetwork(t *testing.T) {
	tier.Slow(t)
	c := newCountry(t)
	c.addSites("")
	homes := map[string]string{
		"loop.test": "A 127.0.0.1", "any.test": "A 0.0.0.0", "own.test": "A 10.0.0.2", "router.test": "A 10.0.0.1",
		"mapped.test": "AAAA ::ffff:127.0.0.1", "own6.test": "AAAA 2001:db8:7::2", "router6.test": "AAAA 2001:db8:7::1",
	}
	records := siteRecords + `local-data: "printer.test A 10.0.0.9"` + "\n"
	for name, record := range homes {
		records += `local-data: "` + name + " " + record + "\"\n"
	}
	c.resolver(c.border, ownResolver, records)
	c.shell(c.border, "ip address add 2001:db8:7::1/64 dev inside nodad; ip address add 10.0.0.9/24 dev inside")
	c.shell(c.inside, "ip address add 2001:db8:7::2/64 dev line nodad")
	for _, where := range []namespace{c.inside, c.border} {
		var ln net.Listener
		check(t, where.do(func() (err error) { ln, err = net.Listen("tcp", ":8099"); return err }))
		defer ln.Close()
		go http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "at home") }))
	}
	link := c.open()
	c.addRelays(1)
	r := c.newcomer(link, "--direct", "*.test,10.0.0.9")
	r.browses()
	fetch := func(site string) string { return r.curl("--proxy", "socks5h://"+r.socks, "http://"+site) }
	if bank, printer := fetch("four.test"), fetch("printer.test:8099"); bank != "10.0.0.2" || printer != "at home" {
		t.Errorf("a listed site says %q, and a listed address %q", bank, printer)
	}
	for name := range homes {
		if fetch(name+":8099") == "at home" {
			t.Error("it reached", name)
		}
	}
}
