package main

// Relays on each carrier, and a scenario that makes sure of all three.

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// relayCarriers are given to a scenario's relays in turn.
var relayCarriers = []string{"tcp", "udp", "web"}

// onlyCarrier has the scenarios whose relays are all on one. Cuts does something to TCP's own packets.
var onlyCarrier = map[string]string{"cuts": "tcp", "tls": "tls"}

// trustSites makes the certificate of every web relay's site, and has this process and its children trust it.
func trustSites(dir string) tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{"*.example.org"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	path := filepath.Join(dir, "sites.pem")
	must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	must(0, os.Setenv("SSL_CERT_FILE", path))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// carrierFlags gives a new relay the next carrier, and a site if that is web.
func (n *network) carrierFlags(m *member) []string {
	m.carrier = relayCarriers[(len(n.roles["relay"])-1)%len(relayCarriers)]
	if m.carrier != "web" {
		return []string{"--listen", m.addr, "--carrier", m.carrier}
	}
	behind := m.ips[0] + ":7001"
	quiet := log.New(io.Discard, "", 0)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: behind})
	relay.ErrorLog = quiet
	server := &http.Server{Addr: m.addr, TLSConfig: &tls.Config{Certificates: []tls.Certificate{n.sites}}, ErrorLog: quiet}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Like a volunteer's, the site passes on only the path that the relay printed.
		if printed, _ := os.ReadFile(m.dir + ".log"); bytes.Contains(printed, []byte("location = "+r.URL.Path+" ")) {
			relay.ServeHTTP(w, r)
		} else {
			http.NotFound(w, r)
		}
	})
	go server.ListenAndServeTLS("", "")
	return []string{"--listen", behind, "--advertise", m.addr, "--domain", m.name + ".example.org"}
}

// carriers puts one of my clients on each carrier, and kills its relay. Real clients
// come afterwards, since a home that they leave on their way may get no successor.
func carriers(w *world) {
	var wg sync.WaitGroup
	for _, carrier := range []int{tcpCarrier, udpCarrier, webCarrier} {
		wg.Go(func() { w.useCarrier(carrier) })
	}
	wg.Wait()
	for _, name := range relayCarriers {
		w.real()
		user := w.roles["connect"][len(w.roles["connect"])-1]
		others := slices.DeleteFunc(slices.Clone(w.roles["relay"]), func(m *member) bool { return m.carrier == name })
		w.nft(drop(set(user), set(others...)))
		w.session.rec.add(event{Kind: "confined", Who: user.name, Note: name})
	}
	time.Sleep(25 * sec)
}

// useCarrier gets a home by avoiding the other carriers, and fetches pages through its relay and then its successor.
func (w *world) useCarrier(carrier int) {
	c := w.newClient()
	id := c.newIdentity("honest")
	id.voucher, _ = c.vouch(id, c.epochAt(now()), c.effort)
	avoid := slices.DeleteFunc([]byte{tcpCarrier, udpCarrier, webCarrier}, func(b byte) bool { return int(b) == carrier })
	body := cat(keyOf(id.seed), u32(c.epochAt(now())), boxOf(id.seed), ourRevision, u8(1), id.voucher, blob(avoid), make([]byte, 4)) // no from, move, gift or claim
	if !c.redeem(id, "", func(int) []byte { return cat(body, u8(0), c.sign(id.seed, "home request", body)) }).OK {
		panic("no home on " + carrierNames[carrier])
	}
	w.issued(id)
	var killed *member
	for _, which := range []string{"first", "second"} {
		relay, fetched := w.awaitRelay(id), 0
		for range 15 {
			time.Sleep(sec)
			if ok := w.use(c, id, c.lookup(id, c.epochAt(now()), false).Found); ok {
				fetched++
			}
		}
		note := fmt.Sprintf("the %s relay for %s was %s, on %s, and carried %d of 15 pages", which, carrierNames[carrier], relay.name, relay.carrier, fetched)
		w.session.rec.add(event{Kind: "carried", Note: note, OK: relay != killed && relay.carrier == carrierNames[carrier] && fetched >= 14})
		if killed == nil {
			killed = relay
			w.people.Go(func() { w.fault(relay, "kill", 40*sec) })
			time.Sleep(sec)
		}
	}
}

// carriers: each carrier carries something, for my clients and for a real one that can reach no other.
func (c *checker) carriers() {
	tried, worked := map[string]int{}, map[string]int{}
	for _, e := range c.events["fetch"] {
		c.counts[fmt.Sprintf("my own tunnel fetches by %s: ok=%v", e.Carrier, e.OK)]++
		if !slices.ContainsFunc(c.faults[c.names[e.From]], func(f event) bool { return f.T0 <= e.T1 }) {
			tried[e.Carrier]++
		}
		if e.OK {
			worked[e.Carrier]++
		}
	}
	for name, n := range tried {
		if n >= 10 && worked[name] == 0 {
			c.fail("carrier", "none of %d fetches through sound %s relays worked", n, name)
		}
	}
	for _, e := range c.events["carried"] {
		if c.notes = append(c.notes, e.Note); !e.OK {
			c.fail("carrier", "%s", e.Note)
		}
	}
	for _, user := range c.events["confined"] {
		downloads := slices.DeleteFunc(slices.Clone(c.events["download"]), func(e event) bool { return e.Who != user.Who })
		if len(downloads) == 0 || !downloads[len(downloads)-1].OK {
			c.fail("carrier", "%s, which can reach only %s, ended without a download", user.Who, user.Note)
		}
	}
}
