package founding

import "example.com/hopscotch/internal/proto/record"

// A Setting is a number that a network's founders may choose.
type Setting struct {
	Name, Usage string
	Value       *uint32
}

// Settings returns those in p.
func Settings(p *record.Params) []Setting {
	return []Setting{
		{"puzzle-kib", "a puzzle's hash fills `N` KiB", &p.PuzzleKiB},
		{"client-effort", "each of the 16 searches in a client's puzzle takes `N` hashes", &p.ClientEffort},
		{"node-effort", "each of the 16 searches in a node's puzzle takes `N` hashes", &p.NodeEffort},
		{"min-nodes", "the first directory waits for `N` nodes", &p.MinNodes},
		{"node-probation", "later nodes must stay up for `N` epochs", &p.NodeProbation},
		{"nodes-per-prefix", "admit at most `N` nodes from one prefix", &p.NodesPerPrefix},
	}
}
