package discover

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// expired is its own authority. A process reads the system's authorities only once.
var expired = sync.OnceValue(func() tls.Certificate {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c := &x509.Certificate{DNSNames: []string{"front.example"}, NotBefore: time.Now().AddDate(0, 0, -90), NotAfter: time.Now().AddDate(0, 0, -1)}
	der, _ := x509.CreateCertificate(rand.Reader, c, c, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: c}
})

func TestAnExpiredFrontIsRefused(t *testing.T) {
	roots := filepath.Join(t.TempDir(), "roots.pem")
	os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expired().Certificate[0]}), 0o600)
	t.Setenv("SSL_CERT_FILE", roots)
	var asked atomic.Bool
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	front.EnableHTTP2 = true
	front.TLS, front.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{expired()}}, log.New(io.Discard, "", 0)
	front.StartTLS()
	defer front.Close()
	fronted := []record.Gateway{{URL: "https://gateway.example/", Front: "front.example", Addr: front.Listener.Addr().String()}}
	dial := new(host.Host).Dial
	refuses := func(who string, c *gatewayhttp.Client) {
		err := c.Connect(t.Context())
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); !ok || invalid.Reason != x509.Expired {
			t.Errorf("%s: connecting gave %v", who, err)
		}
	}

	newcomer := NewGateways(line.NewMeter(dial), nil, fronted)
	defer newcomer.Close()
	if err := newcomer.pathsTo(1, false)[0].Connect(t.Context()); !errors.Is(err, browser.ErrDate) {
		t.Fatalf("a newcomer, whose date may be fast, gets %v", err)
	}
	var faults []string
	if newcomer.examine(t.Context(), func(f Finding) { faults = append(faults, f.Fault) }); !slices.Contains(faults, schedule.Expired.String()) {
		t.Errorf("the doctor says %q", faults)
	}
	fast := new(host.Host).NewClock()
	fast.Set(expired().Leaf.NotAfter.Add(-time.Hour))
	told := newGateways(line.NewMeter(dial), Config{Clock: fast}, fixed(fronted))
	defer told.Close()
	if err := told.pathsTo(1, false)[0].Connect(t.Context()); err != nil {
		t.Fatalf("someone who knows that their date is fast: %v", err)
	}

	for _, made := range []time.Time{time.Now(), time.Now().AddDate(0, 0, -3)} {
		link, _ := record.ParseLink(record.Link{Gateways: fronted}.Dated(made).String())
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		Bootstrap(ctx, Config{Host: new(host.Host), Clock: new(host.Host).NewClock()}, link)
		if cancel(); asked.Load() {
			t.Errorf("a newcomer misjudged the front, with a link of %v", made)
		}
	}

	server := gatewayhttp.New(fronted[0], dial)
	defer server.Close()
	refuses("a server", server)

	w := newWorld(t, 4, 1)
	fromLink := w.client.gateways.beside(fronted)
	defer fromLink.Close()
	refuses("a client that is given a new link", fromLink.pathsTo(1, false)[0].Client)

	if _, err := w.redeem(t); err != nil {
		t.Fatal(err)
	}
	if told := w.client.clock.Span().Earliest; w.client.gateways.passedByNow().Before(told.Add(-time.Second)) {
		t.Error("the time that the council told is not known to have passed")
	}
}

func TestTheTimeKnownToHavePassedMovesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, told := NewGateways(nil, nil, nil), time.Unix(1e9, 0)
		g.notePassed(told)
		time.Sleep(24 * time.Hour)
		g.notePassed(told.Add(time.Hour))
		if since := g.passedByNow().Sub(told); since != 24*time.Hour {
			t.Errorf("after a day it has moved by %v", since)
		}
	})
}
