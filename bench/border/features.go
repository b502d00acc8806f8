//go:build linux

package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"regexp"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A feature is one thing that a watcher can read off a flow.
type feature struct {
	kind  featureKind
	up    bool
	index int
}

type featureKind string

const (
	packetSize  featureKind = "size of packet"
	anyPacket   featureKind = "size of any packet"
	burstSize   featureKind = "bytes in burst"
	recordSize  featureKind = "size of TLS record"
	anyRecord   featureKind = "size of any TLS record"
	byteAt      featureKind = "byte"
	helloDigest featureKind = "ClientHello's fingerprint"
)

func (f feature) String() string {
	side := map[bool]string{true: "client's", false: "server's"}[f.up]
	if f.kind == anyPacket || f.kind == anyRecord || f.kind == helloDigest {
		return fmt.Sprint(side, " ", f.kind)
	}
	return fmt.Sprintf("%s %s %d", side, f.kind, f.index)
}

func (f feature) isSize() bool { return f.kind != byteAt && f.kind != helloDigest }

// How far into a flow a watcher looks.
const (
	watchedPackets = 16
	watchedBursts  = 6
	watchedBytes   = 128
)

// An observation has each feature's values: one, or several for "any".
type observation map[feature][]int

func observe(f flow) observation {
	o := observation{}
	note := func(kind featureKind, up bool, index, value int) {
		key := feature{kind, up, index}
		o[key] = append(o[key], value)
	}
	for _, up := range []bool{true, false} {
		var stream []byte
		var packets int
		var bursts []int
		for i, p := range f {
			if p.up != up {
				continue
			}
			if packets < watchedPackets {
				note(packetSize, up, packets, len(p.payload))
			}
			note(anyPacket, up, 0, len(p.payload))
			if i == 0 || f[i-1].up != up {
				bursts = append(bursts, 0)
			}
			bursts[len(bursts)-1] += len(p.payload)
			packets++
			stream = append(stream, p.payload...)
		}
		for i, size := range bursts[:min(len(bursts), watchedBursts)] {
			note(burstSize, up, i, size)
		}
		for i, b := range stream[:min(len(stream), watchedBytes)] {
			note(byteAt, up, i, int(b))
		}
		for i, record := range tlsRecords(stream) {
			if i < watchedPackets {
				note(recordSize, up, i, len(record))
			}
			note(anyRecord, up, 0, len(record))
			if up && i == 0 {
				digest := sha256.Sum256([]byte(fingerprint(record)))
				note(helloDigest, up, 0, int(binary.BigEndian.Uint32(digest[:])))
			}
		}
	}
	return o
}

func tlsRecords(stream []byte) (records [][]byte) {
	for len(stream) >= 5 && stream[0] >= 20 && stream[0] <= 23 && stream[1] == 3 {
		end := 5 + int(binary.BigEndian.Uint16(stream[3:]))
		if end > len(stream) {
			break
		}
		records, stream = append(records, stream[5:end]), stream[end:]
	}
	return records
}

// fingerprint gives what JA4 hashes of a ClientHello: its cipher suites,
// extensions, signature algorithms and ALPN, less GREASE.
func fingerprint(hello cryptobyte.String) string {
	var session, suites, compression, extensions cryptobyte.String
	hello.Skip(4 + 2 + 32)
	hello.ReadUint8LengthPrefixed(&session)
	hello.ReadUint16LengthPrefixed(&suites)
	hello.ReadUint8LengthPrefixed(&compression)
	hello.ReadUint16LengthPrefixed(&extensions)
	isGrease := func(n uint16) bool { return n&0x0f0f == 0x0a0a }
	numbers := func(s cryptobyte.String) (list []uint16) {
		for n := uint16(0); s.ReadUint16(&n); {
			list = append(list, n)
		}
		return slices.DeleteFunc(list, isGrease)
	}
	var kinds, algorithms []uint16
	var kind uint16
	var body, alpn cryptobyte.String
	for extensions.ReadUint16(&kind) && extensions.ReadUint16LengthPrefixed(&body) {
		kinds = append(kinds, kind)
		switch kind {
		case 13:
			algorithms = numbers(body[2:])
		case 16:
			alpn = body
		}
	}
	kinds = slices.DeleteFunc(kinds, isGrease)
	return fmt.Sprintf("suites %x extensions %x algorithms %x ALPN %q",
		slices.Sorted(slices.Values(numbers(suites))), slices.Sorted(slices.Values(kinds)), algorithms, alpn)
}

var exemptText = regexp.MustCompile(`^[ -~]{6}|[ -~]{21}|^[\x16\x17]\x03`)

// looksEncrypted is the rule that Wu et al. found in China, for a first packet.
func looksEncrypted(payload []byte) bool {
	ones, printable := 0, 0
	for _, b := range payload {
		ones += bits.OnesCount8(b)
		if b >= ' ' && b <= '~' {
			printable++
		}
	}
	perByte := float64(ones) / float64(len(payload))
	return perByte > 3.4 && perByte < 4.6 && 2*printable <= len(payload) && !exemptText.Match(payload)
}
