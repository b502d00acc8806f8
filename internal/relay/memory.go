package relay

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/uplink"
)

// notes are what a relay keeps on disk. Losing them costs a puzzle and the
// month's count, and nothing that a client depends on.
type notes struct {
	Link     string          `json:"link"` // the one that the relay had when it wrote them
	Token    []byte          `json:"token,omitempty"`
	Enroller string          `json:"enroller,omitempty"` // of the last portal that knew it
	Ingress  uplink.Endpoint `json:"ingress,omitzero"`   // of the same
	Seen     netip.Addr      `json:"seen,omitzero"`      // the address that portals last saw
	Mapped   netip.AddrPort  `json:"mapped,omitzero"`    // what the router last forwarded
	Siblings []string        `json:"siblings,omitempty"`
	Month    string          `json:"month,omitempty"`
	Bytes    int64           `json:"bytes,omitempty"`
}

// A memory holds the notes. It is safe for concurrent use.
type memory struct {
	path string // empty for none
	log  *slog.Logger

	mu    sync.Mutex
	notes notes
}

// loadMemory reads the notes. If the link has changed, it keeps only the month's
// traffic: the old operator's key may be stolen, so its portals must never be called.
func loadMemory(dir string, link uplink.Link, log *slog.Logger) *memory {
	m := &memory{log: log, notes: notes{Link: link.String()}}
	if dir == "" {
		return m
	}
	m.path = filepath.Join(dir, "data", "relay.json")
	var saved notes
	text, err := os.ReadFile(m.path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		log.Warn("cannot read the relay's notes, so it will enrol again", "err", err)
	case saved.Link == m.notes.Link:
		m.notes = saved
	default:
		m.notes.Month, m.notes.Bytes = saved.Month, saved.Bytes
	}
	return m
}

func (m *memory) read() notes {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes
}

func (m *memory) update(change func(*notes)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.notes)
	if m.path == "" {
		return
	}
	if err := host.WriteJSON(m.path, m.notes, 0o600); err != nil {
		m.log.Warn("cannot save the relay's notes; check that the disk has room", "err", err)
	}
}
