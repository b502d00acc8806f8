package browser

import (
	"crypto/x509"
	_ "embed"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	utls "github.com/refraction-networking/utls"
)

//go:embed intermediates.pem
var intermediatesPEM []byte

// intermediates are those that trustAnchors names, and that a server may therefore leave out.
var intermediates = sync.OnceValue(func() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(intermediatesPEM)
	return pool
})

// committed is set by deploy/release, in the form of RFC 3339.
var committed string

// written is a time that had passed when this program was built: that of its commit, if that is known.
var written = func() time.Time {
	stamp := committed
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.time" {
				stamp = setting.Value
			}
		}
	}
	commit, _ := time.Parse(time.RFC3339, stamp) // or else zero
	return later(commit, time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
}()

// ErrDate means that a certificate has expired by this machine's date, and may not have in truth.
var ErrDate = errors.New("this device's date is ahead, or the server's certificate has expired: check the date")

// Trusting returns a configuration that checks a server's name and chain as a browser does, except that this machine's
// date may be behind, or known to be ahead. Now is the network's time if the caller has that, and otherwise the date.
// Passed is known to have come, and may be zero. Nil roots are the system's.
//
// The chain must be valid by the date, or at some time after both of those. Now counts only up to the
// date, since one portal can set it. So a caller that has only a date which is far ahead gets [ErrDate].
func Trusting(name string, roots *x509.CertPool, passed, now time.Time) *utls.Config {
	passed, now = later(passed, written), slices.MinFunc([]time.Time{now, time.Now()}, time.Time.Compare)
	return &utls.Config{ServerName: name, InsecureSkipVerify: true, VerifyConnection: func(s utls.ConnectionState) error {
		err := verify(s.PeerCertificates, name, roots, later(passed, now))
		if err != nil && verify(s.PeerCertificates, name, roots, passed) == nil {
			return ErrDate
		}
		return err
	}}
}

func verify(chain []*x509.Certificate, name string, roots *x509.CertPool, passed time.Time) (err error) {
	if name == "" || len(chain) == 0 {
		return errors.New("the server has no name, or no certificate")
	}
	options := x509.VerifyOptions{DNSName: name, Roots: roots, Intermediates: intermediates().Clone()}
	issued := later(passed, chain[0].NotBefore)
	allIssued := issued // An authority's certificate may be newer than the server's.
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
		allIssued = later(allIssued, c.NotBefore)
	}
	for _, options.CurrentTime = range slices.Compact([]time.Time{time.Now(), issued, allIssued}) {
		if _, err = chain[0].Verify(options); err == nil {
			break
		}
	}
	return err
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
