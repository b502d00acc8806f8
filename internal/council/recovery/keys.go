package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// keysFile has the council's PublicKeys, and then networkMark and the network's ID. Earlier programs wrote only the keys.
const networkMark = "network "

// PublicKeys returns the council's two keys as text, or nil until both are made.
func PublicKeys(s *state.State) []byte {
	if s.Key().Public() == nil || s.TagKey().Public() == nil {
		return nil
	}
	return fmt.Appendf(nil, "%x\n%x\n", s.Key().Public(), s.TagKey().Public())
}

// notedKeys returns the keys that the member in dir has noted for a network, or nil, and whether the file names that network.
func notedKeys(dir string, network record.Hash) (keys []byte, named bool, _ error) {
	file, err := os.ReadFile(filepath.Join(dir, keysFile))
	keys, name, named := bytes.Cut(file, []byte(networkMark))
	if errors.Is(err, os.ErrNotExist) || named && string(bytes.TrimSpace(name)) != network.String() {
		return nil, false, nil
	}
	return keys, named, err
}

// NoteKeys writes down the council's PublicKeys, once for each network. Declare checks an origin against them,
// so that whoever made the origin cannot put in keys of their own.
func NoteKeys(dir string, network record.Hash, keys []byte) {
	if _, named, err := notedKeys(dir, network); err == nil && !named && keys != nil {
		_ = host.WriteFile(filepath.Join(dir, keysFile), slices.Concat(keys, []byte(networkMark+network.String()+"\n")), 0o600) // The caller keeps trying.
	}
}

// checkKeys refuses a state with other keys than the member in dir has noted.
func checkKeys(dir string, s *state.State) error {
	noted, _, err := notedKeys(dir, s.Network().ID())
	if err == nil && noted != nil && !bytes.Equal(noted, PublicKeys(s)) {
		return fmt.Errorf("the backup does not have the council's keys, which are in %s: trust neither it nor whoever made it", keysFile)
	}
	return err
}
