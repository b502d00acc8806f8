package council

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// If the whole council has lost recent history, it stops until its operators declare a restore:
// a threshold of them sign a roster that begins a new era, and that names the state to begin
// from (the origin, made from a backup). There may be no working ledger to carry those signatures,
// so members ask one another for them. A signature cannot be taken back, so a member that has
// given one answers nothing until some roster of that version has passed.

// How often a member asks for rosters that did not come by the ledger.
const (
	askWhenStopped = time.Second
	askWhenWell    = 30 * time.Second
)

// What a member that has stopped tells its operator.
var (
	ErrWentBack = errors.New(`the council once decided a block that no member in reach has, and stays stopped. Start any member that is down. If all have lost it, see "hopscotchd restore --help"`)
	errDeclared = errors.New("waiting for a threshold of members to declare the same restore, which cannot be taken back")
)

// Declare signs, for the member in dir, the roster that begins the next era from an origin file.
// Two rosters of one version could both pass, so it signs a second only if told to replace the first.
func Declare(dir string, seed record.Seed, n *record.Network, origin []byte, replace bool) (*record.Roster, error) {
	next := *n.Roster()
	self, listed := next.MemberByKey(seed.Signer().Key())
	if !listed {
		return nil, fmt.Errorf("the key in %s is not on the council: check --dir", dir)
	}
	origin, _ = splitOrigin(origin)
	s, err := state.Load(n, origin)
	if err != nil {
		return nil, err
	}
	if noted, err := os.ReadFile(filepath.Join(dir, keysFile)); err == nil && !bytes.Equal(noted, publicKeys(s)) {
		return nil, fmt.Errorf("the backup does not have the council's keys, which are in %s: trust neither it nor whoever made it", keysFile)
	}
	add := ledger.AddOrigin
	if earlier, _ := readRoster(dir, declarationFile, n); earlier != nil && earlier.Origin == sha256.Sum256(origin) {
		add = ledger.PutBackOrigin // The declaration outlasts the data.
	}
	hash, err := add(filepath.Join(dir, ledgerDir), origin)
	if err != nil {
		return nil, err
	}
	next.Version, next.Era, next.Origin = next.Version+1, next.Era+1, hash
	earlier, err := readRoster(dir, declarationFile, n)
	if err != nil && !replace {
		return nil, fmt.Errorf("%w. It may have declared another origin: see --replace, and the operating guide", err)
	}
	if earlier != nil && earlier.Origin != next.Origin && !replace {
		return nil, fmt.Errorf("this member has declared origin %v, which may yet pass: see --replace, and the operating guide", earlier.Origin)
	}
	if err := beginVouched(dir, &next); err != nil {
		return nil, err
	}
	next.Signatures = []record.Vote{{Member: self.ID, Signature: seed.Signer().Sign(next.Statement(n.ID()))}}
	return &next, saveDeclaration(dir, n, next)
}

// DeclareAmendment is Declare for an amendment that the lost history may have signed. It must pass before
// any restore, which would otherwise be its rival. The origin is only checked, and must be made again afterwards.
func DeclareAmendment(dir string, seed record.Seed, n *record.Network, origin []byte, next record.Roster) error {
	self, listed := n.Roster().MemberByKey(seed.Signer().Key())
	if !listed {
		return fmt.Errorf("the key in %s is not on the council: check --dir", dir)
	}
	origin, _ = splitOrigin(origin)
	s, err := state.Load(n, origin)
	if err != nil {
		return err
	}
	if !s.Key().CanPassTo(&next) || !s.TagKey().CanPassTo(&next) {
		return errors.New("an amendment may have passed that keeps too few of the backup's members: use a newer copy, or see --replace, and the operating guide")
	}
	if earlier, err := readRoster(dir, declarationFile, n); err != nil {
		return err
	} else if earlier != nil && earlier.Hash() != next.Hash() {
		return errors.New("an amendment may have passed, and this member has declared its rival: see --replace, and the operating guide")
	}
	next.Signatures = []record.Vote{{Member: self.ID, Signature: seed.Signer().Sign(next.Statement(n.ID()))}}
	return saveDeclaration(dir, n, next)
}

// saveDeclaration makes next durable, and before it the rosters that it follows. The member may have
// lost those with its data, and the gateways that it still knows may all have been replaced.
func saveDeclaration(dir string, n *record.Network, next record.Roster) error {
	if err := host.WriteFile(filepath.Join(dir, rostersFile), n.File(), 0o600); err != nil {
		return err
	}
	return host.WriteJSON(filepath.Join(dir, declarationFile), next, 0o600)
}

// addDeclaredRosters adds those that saveDeclaration has kept, as far as they verify.
func (cfg *Config) addDeclaredRosters() {
	addRosters(filepath.Join(cfg.Dir, rostersFile), cfg.Network)
}

// publicKeys returns the council's two keys as text, or nil until both are made.
func publicKeys(s *state.State) []byte {
	if s.Key().Public() == nil || s.TagKey().Public() == nil {
		return nil
	}
	return fmt.Appendf(nil, "%x\n%x\n", s.Key().Public(), s.TagKey().Public())
}

// noteKeys writes down the council's public keys, once. Declare checks an origin against them,
// so that whoever made the origin cannot put in keys of their own.
func (m *member) noteKeys() {
	path, keys := filepath.Join(m.Dir, keysFile), []byte(nil)
	m.machine.view(func(s *state.State) { keys = publicKeys(s) })
	if _, err := os.Stat(path); err != nil && keys != nil {
		_ = host.WriteFile(path, keys, 0o600) // tried again in a second
	}
}

// followRosters reads the operator's files, and learns of a restore from the other members or the
// gateways. A member that seems healthy asks too, since all may have disks from an earlier era.
func (m *member) followRosters(ctx context.Context) {
	var asked time.Time
	for ; ctx.Err() == nil; host.Sleep(ctx, askWhenStopped) {
		m.noteKeys()
		m.readOperatorFiles()
		_, well := m.id()
		if well {
			_, _ = m.firstEpoch() // before any client asks, whose puzzle may have taken it into the next
		}
		if well && m.takeGoAhead() { // which must not excuse a later start
			m.excuseGateways()
		}
		if well && time.Since(asked) < askWhenWell {
			continue
		}
		if next := m.declared.Load(); next != nil && len(next.Signatures) > 0 {
			if next.Version > m.Network.Roster().Version+1 {
				m.addDeclaredRosters()
			}
			m.gatherSignatures(ctx, *next)
		}
		m.source.FetchRosters(ctx)
		asked = time.Now()
	}
}

// gatherSignatures adopts a declared roster, if a threshold of members have signed it.
func (m *member) gatherSignatures(ctx context.Context, next record.Roster) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	next.Signatures = nil
	for a := range m.members.AskAll(ctx, m.members.Council(), &control.AskDeclaration{}) {
		var vote record.Vote
		if a.Err != nil || a.Reply.Decode(&vote) != nil {
			continue
		}
		next.Signatures = append(next.Signatures, vote)
		if m.Network.Extend(next) == nil {
			if next.Era == m.Network.Rosters(next.Version - 1)[0].Era {
				m.Log.Warn(`the lost amendment has passed: now run "hopscotchd restore" again`, "version", next.Version)
			} else {
				m.Log.Warn("the council has been restored from a backup", "era", next.Era)
			}
			return
		}
	}
}

// declaration gives this member's signature on the restore that its operator has declared.
func (m *member) declaration() message.Reply {
	if next := m.declared.Load(); next != nil && len(next.Signatures) > 0 {
		return message.Answer(&next.Signatures[0])
	}
	return message.Decline(message.Unknown, "this member's operator has declared no restore")
}
