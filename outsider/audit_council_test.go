//go:build audit

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// A dead member is replaced. The newcomer's consensus address is mistyped at first, and the network then depends on it.
func TestAuditReplacingAMember(t *testing.T) {
	audit(t, plan{30 * sec, councilSize(), 8, 8, seedOr(50)}, func(s *stage) {
		const promise = "D39 a change of members waits for every pledge"
		users, council, d := s.crowd(1), s.of("council"), s.program("")
		dead, sitting, newcomer := council[0], council[1:], s.add("council")
		save := func(name string, args ...string) string {
			must(0, os.WriteFile(name, []byte(shell(d, args...)), 0o600))
			return name
		}
		var fingerprint string
		for line := range strings.Lines(shell(d, "show", "--network", s.networkFile())) {
			if strings.Contains(line, dead.addr) {
				fingerprint = regexp.MustCompile("[0-9a-f]{32}").FindString(line)
			}
		}
		replace := func(port string) {
			descriptor := save("newcomer", "keygen", "council", "--dir", newcomer.dir, "--addr", newcomer.addr, "--consensus-addr", newcomer.ips[0]+port)
			amendment := save("replace.json", "amend", "--network", s.networkFile(), "--add", descriptor, "--remove", fingerprint)
			for _, m := range sitting[:len(council)*2/3+1] {
				shell(d, "approve", "--dir", m.dir, "--network", s.networkFile(), "--yes", amendment)
			}
		}
		seated := func() bool { time.Sleep(sec / 2); return strings.Contains(shell(d, "fetch", s.link), newcomer.addr) }
		s.hurt("kill", dead)
		replace(":7102")
		newcomer.args = append(newcomer.args, "--listen", newcomer.addr, "--consensus-listen", newcomer.ips[0]+":7101", "--network", s.networkFile())
		s.start(newcomer)
		says := func() bool { return strings.Contains(strings.Join(healths(sitting), " "), newcomer.ips[0]+":7102") }
		s.expect("D45 /healthz says what is wrong", within(90*sec, says), "%q", healths(sitting))
		s.expect(promise, !seated(), "a mistyped member is not seated")
		s.expect("D23 the council serves again", s.newcomer(60*sec) != nil, "while the change is stuck")
		replace(":7101")
		s.expect("D39 a stuck amendment can be replaced", within(60*sec, seated), "%q", healths(sitting))
		s.expect("U1 every server is healthy again", s.allHealthy(60*sec, []*proc{newcomer}), "the new member: %s", newcomer.health())

		third := (len(council) - 1) / 3
		back := s.hurt("kill", sitting[:third]...)
		s.drawsDirectory(slices.Concat(sitting[third:], []*proc{newcomer}), 2*s.epoch)
		back() // The witness asks only the first roster's members, and needs a threshold of them at the end.
		s.expect("U1 every server is healthy again", s.allHealthy(60*sec, sitting), "%q", healths(sitting))
		for _, user := range users {
			s.expect("D16 nobody waits a calm minute", s.online(user, 60*sec), "%s is online: %+v", user.name, user.status())
		}
	})
}

// drawsDirectory expects the directory that the council must draw in the next epoch, which takes a threshold of its key's shares.
func (s *stage) drawsDirectory(members []*proc, patience time.Duration) {
	const ahead = 13
	epoch := s.epochAt(now()) + ahead + 1
	issued := func() bool {
		time.Sleep(sec / 2)
		_, err := os.Stat(filepath.Join(s.of("gateway")[0].data(), fmt.Sprint("directory-", epoch)))
		return err == nil
	}
	s.expect("D23 the council serves again", within(patience, issued), "it issues the directory of epoch %d: %q", epoch, healths(members))
}

// Members are killed under load. All lose their write-ahead logs, or a third find their databases damaged.
func TestAuditDamagedLedgers(t *testing.T) {
	audit(t, plan{10 * time.Minute, councilSize(), 8, 12, seedOr(51)}, func(s *stage) {
		council := s.of("council")
		s.raceVouchers(sec / 3)
		for round, lost := range slices.Repeat([]string{"wal*", "blocks.db/MANIFEST-*", "blocks.db/CURRENT"}, 2) {
			victims := council
			if lost != "wal*" {
				victims = s.some((len(council)-1)/3, council)
			}
			time.Sleep(sec + s.upTo(2*sec))
			back := s.hurt("kill", victims...)
			for _, m := range victims {
				files := must(filepath.Glob(filepath.Join(m.data(), "ledger", "*", lost)))
				need(len(files) > 0, "a member has "+lost)
				for _, file := range files {
					must(0, os.Remove(file))
				}
			}
			back()
			well := s.allHealthy(60*sec, council) && s.newcomer(30*sec) != nil
			if s.expect("D23 the council serves again", well, "round %d, without %s: %q", round, lost, healths(council)); !well {
				return
			}
		}
	})
}

// One of eight nodes has long been dead, and the council then stops until it has forgotten every directory.
func TestAuditALongStop(t *testing.T) {
	audit(t, plan{6 * sec, councilSize(), 8, 2, seedOr(52)}, func(s *stage) {
		council := s.of("council")
		s.hurt("kill", s.of("node")[0])
		time.Sleep(8 * s.epoch)
		during(24*s.epoch, s.hurt("kill", council...))
		s.drawsDirectory(council, 60*sec)
		s.expect("D23 the council serves again", s.newcomer(60*sec) != nil, "%q", healths(council))
	})
}

// A firewall begins to drop what comes to a node's port. The node can still reach everyone.
func TestAuditANodeThatNobodyReaches(t *testing.T) {
	audit(t, plan{20 * sec, councilSize(), 8, 2, seedOr(53)}, func(s *stage) {
		node := s.of("node")[:1]
		need(s.allHealthy(60*sec, node), "the node is well")
		end, open := s.mark("deaf", node), s.filter("ip daddr "+addresses(node...)+" tcp dport 7000 drop")
		says := func() bool { time.Sleep(sec / 2); return strings.Contains(node[0].health(), "cannot reach the node") }
		s.expect("D45 /healthz says what is wrong", within(20*sec, says), "%s", node[0].health())
		during(0, open, end)
		s.expect("U1 every server is healthy again", s.allHealthy(60*sec, node), "%s", node[0].health())
	})
}

// A firewall closes a gateway's port to all but one member. Later the council is stopped, which is not the gateway's fault.
func TestAuditAGatewayThatNobodyReaches(t *testing.T) {
	audit(t, plan{time.Hour, 4, 8, 2, seedOr(236)}, func(s *stage) {
		gateway, council := s.of("gateway")[:1], s.of("council")
		need(s.allHealthy(60*sec, gateway), "the gateway is well")
		says := func(words string) func() bool {
			return func() bool { time.Sleep(sec / 2); return strings.Contains(gateway[0].health(), words) }
		}
		_, port, _ := strings.Cut(gateway[0].addr, ":")
		end, open := s.mark("deaf", gateway), s.filter("ip saddr != "+addresses(council[0])+" ip daddr "+addresses(gateway...)+" tcp dport "+port+" drop")
		s.expect("D45 /healthz says what is wrong", within(45*sec, says("members are running, but have not reached")), "%s", gateway[0].health())
		during(0, open, end)
		s.expect("U1 every server is healthy again", s.allHealthy(60*sec, gateway), "%s", gateway[0].health())
		for _, stopped := range [][]*proc{council[:2], council} {
			heal := s.hurt("stop", stopped...)
			s.expect("D45 /healthz says what is wrong", !within(45*sec, says("address:")), "with %d members stopped: %s", len(stopped), gateway[0].health())
			heal()
		}
	})
}
