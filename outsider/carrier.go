package main

// The four carriers of docs/carriers.md, behind one way to dial.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

const tcpCarrier, udpCarrier, webCarrier, tlsCarrier = 1, 2, 3, 4

var carrierNames = map[int]string{tcpCarrier: "tcp", udpCarrier: "udp", webCarrier: "web", tlsCarrier: "tls"}

// dial returns a stream to a relay, which lasts until the deadline. The carrier's
// handshake is made by the first Write.
func (c *client) dial(to *contact, deadline time.Time) (net.Conn, error) {
	// This client shares its clock with the relays, so the present is a timestamp that fits.
	timestamp := time.Now().UnixNano()
	if to.carrier == udpCarrier {
		socket, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(c.ip)}}).Dial("udp", to.addr)
		return &quicStream{Conn: socket, to: to, timestamp: timestamp, deadline: deadline}, err
	}
	if carrierNames[to.carrier] == "" {
		return nil, fmt.Errorf("the relay has carrier %d", to.carrier)
	}
	conn, err := dialer(c.ip).Dial("tcp", to.addr)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(deadline)
	if to.carrier == tlsCarrier {
		return overTLS(conn, to), nil
	} else if to.carrier == webCarrier {
		conn = tls.Client(conn, &tls.Config{ServerName: to.name})
	}
	return &stream{Conn: conn, to: to, timestamp: timestamp}, nil
}

// answers reports whether one dial of a relay gets any answer in a second, even a refusal.
func (c *client) answers(to *contact) bool {
	var conn net.Conn
	var err error
	if to.carrier != udpCarrier {
		d := dialer(c.ip)
		d.Timeout = time.Second
		conn, err = d.Dial("tcp", to.addr)
	} else {
		conn, err = c.dial(to, time.Now().Add(time.Second))
	}
	if err == nil {
		defer conn.Close()
		if to.carrier == udpCarrier {
			_, err = conn.Write(nil) // a greeting
		}
	}
	failure, ok := errors.AsType[net.Error](err)
	return !errors.Is(err, context.DeadlineExceeded) && !(ok && failure.Timeout())
}

// proving configures TLS for a peer whose certificate must have an Ed25519 key.
func proving(key []byte) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, VerifyConnection: func(s tls.ConnectionState) error {
		if k, _ := s.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !bytes.Equal(k, key) {
			return errors.New("the certificate has another key")
		}
		return nil
	}}
}

func shapeOf(secret []byte) []byte { return carrierKey(secret, "shape")[:8] }
