package exit

// This file reads what a name server has sent.

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/tunnel"
)

func readMessage(conn io.Reader, network string) ([]byte, error) {
	if network == "udp" {
		buf := make([]byte, tunnel.MaxDatagram)
		n, err := conn.Read(buf)
		return buf[:n], err
	}
	var length uint16
	var message bytes.Buffer
	err := binary.Read(conn, binary.BigEndian, &length)
	if err == nil {
		_, err = io.CopyN(&message, conn, int64(length))
	}
	return message.Bytes(), err
}

// unpack returns as much as it could read. It does without authorities that it cannot:
// the library refuses a dot within a label, which an SOA's mailbox may well have.
func unpack(packed []byte) (m *dnsmessage.Message, err error) {
	var p dnsmessage.Parser
	m = new(dnsmessage.Message)
	if m.Header, err = p.Start(packed); err != nil {
		return m, err
	}
	if m.Questions, err = p.AllQuestions(); err != nil {
		return m, err
	}
	if m.Answers, err = p.AllAnswers(); err != nil {
		return m, err
	}
	m.Authorities, _ = p.AllAuthorities()
	return m, nil
}

// isFinal reports whether m has the records, or says that there are none. A referral does neither: RFC 2308, 2.2.
func isFinal(m *dnsmessage.Message) bool {
	has := func(kind dnsmessage.Type) bool {
		return slices.ContainsFunc(m.Authorities, func(r dnsmessage.Resource) bool { return r.Header.Type == kind })
	}
	refers := len(m.Answers) == 0 && !m.Authoritative && has(dnsmessage.TypeNS) && !has(dnsmessage.TypeSOA)
	return m.RCode == dnsmessage.RCodeNameError || m.RCode == dnsmessage.RCodeSuccess && !refers
}

var amazonHost = regexp.MustCompile(`^ec2-(\d+)-(\d+)-(\d+)-(\d+)\..*amazonaws\.com(?:\.cn)?$`)

// seeFromOutside gives each of Amazon's hosts the address that its name spells. Amazon's name server gives the private one
// of a host in the asker's own network, so a client could test guesses at the ingress by which name is refused.
func seeFromOutside(records []dnsmessage.Resource) {
	for i, r := range records {
		parts := amazonHost.FindStringSubmatch(plainName(r.Header.Name.String()))
		if parts == nil || r.Header.Type != dnsmessage.TypeA {
			continue
		}
		if ip, ok := parseNumbers(strings.Join(parts[1:], ".")); ok {
			records[i].Header.TTL, records[i].Body = 60, &dnsmessage.AResource{A: ip.As4()}
		}
	}
}

// addressesIn returns every address that a record gives, if only as a hint.
func addressesIn(r dnsmessage.Resource) (ips []netip.Addr) {
	if ip, ok := addressIn(r); ok {
		return []netip.Addr{ip}
	}
	service, _ := r.Body.(*dnsmessage.SVCBResource)
	if https, ok := r.Body.(*dnsmessage.HTTPSResource); ok {
		service = &https.SVCBResource
	}
	if service == nil {
		return nil
	}
	for key, size := range map[dnsmessage.SVCParamKey]int{dnsmessage.SVCParamIPv4Hint: 4, dnsmessage.SVCParamIPv6Hint: 16} {
		hints, _ := service.GetParam(key)
		for hint := range slices.Chunk(hints, size) {
			ip, _ := netip.AddrFromSlice(hint)
			ips = append(ips, ip)
		}
	}
	return ips
}
