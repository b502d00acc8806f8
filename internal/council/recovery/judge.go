package recovery

import (
	"errors"
	"fmt"
	"slices"

	"example.com/hopscotch/internal/proto/record"
)

// The proof that a restore is whole.
//
//  1. The chain runs unbroken from the backup to its end: each block names the last one's hash, and the council signed it.
//     Each also confirms the state that the last one led to.
//  2. Nobody is told anything that must last until a threshold of members have each said it.
//  3. An honest member says it only once a quorum of witnesses have its checkpoint for that block.
//  4. So if enough witnesses to meet every such quorum still have a checkpoint on the chain, that member said nothing later.
//  5. If the other members are too few for a threshold, even with all who may be hostile, nobody was told anything later.
//
// Step 4 fails if disks have gone back without a trace. A checkpoint that is not on the chain may be the only sign of that.
//
// A lone member also waits for its log-copy, but only while that is linked. No disk that is left need know that the link
// was removed, so the copy takes the witnesses' place only on the word of the operator, who alone can remove it.

// A position is where a checkpoint lies.
type position int

const (
	unanswered position = iota // its source did not answer
	unreadable                 // its source cannot read it
	nowhere                    // it is missing, damaged or another network's
	onChain                    // or before the chain
	offChain                   // an honest member signed it, but it is past the chain's end, or names another block
	forked                     // the council decided another block at its height
)

// A provenance says whether a checkpoint is the last that its source was given.
type provenance int

const (
	doubtful provenance = iota // the file is new, or a copy
	likely                     // nothing shows that, but it may have gone back with the backup
	original
)

// A testimony is what one source has for one member.
type testimony struct {
	source     source
	member     uint16
	position   position
	provenance provenance
	era        uint32 // of the checkpoint, unless that lies nowhere
	height     int64
}

// A source is a witness, or else a file of the operator's own member.
type source struct {
	witness witness
	file    string
}

var theCopy = source{file: LogCopyLink}

// Evidence is all that a restore has found.
type evidence struct {
	era, newestEra uint32           // the chain's, and the latest of which anyone knows
	end            int64            // the height of the chain's last block
	rosters        []*record.Roster // from the one in force at that block, up to the newest
	testimonies    []testimony
}

var errTooFew = errors.New("too few portals and gateways can show that nothing followed")

// judge returns nil only if the evidence proves that the chain has all that anyone was told, and otherwise what is missing.
// Vouched is the operator's word that no disk has gone back without a trace, and that any log-copy was linked to the end.
func (e evidence) judge(vouched bool) error {
	if e.era != e.newestEra {
		return fmt.Errorf("the blocks lead only to era %d, and there has been an era %d", e.era, e.newestEra)
	}
	for _, t := range e.testimonies {
		switch {
		case t.position == forked, t.position == offChain && !vouched && t.height <= e.end:
			return fmt.Errorf("the council has had another block %d, so it once went back, and forgot what it had given out", t.height)
		case t.position == offChain && !vouched:
			return fmt.Errorf("the council decided %d blocks, and no log has block %d", t.height, e.end+1)
		}
	}
	for _, r := range e.rosters {
		mayHaveSaid := r.HonestAmong() - 1 // those who may be hostile
		for _, m := range r.Members {
			if !e.bounds(r, m.ID, vouched) {
				mayHaveSaid++
			}
		}
		if mayHaveSaid >= int(r.Threshold) {
			return errTooFew
		}
	}
	return nil
}

// bounds reports whether a member, if it is honest, said nothing beyond the chain under a roster.
func (e evidence) bounds(r *record.Roster, member uint16, vouched bool) bool {
	proves := func(s source) bool {
		return slices.ContainsFunc(e.testimonies, func(t testimony) bool {
			return t.source == s && t.member == member && t.position == onChain && (t.provenance == original || t.provenance == likely && vouched)
		})
	}
	witnesses, proofs := witnessesOf(r), 0
	for _, w := range witnesses {
		if proves(source{witness: w}) {
			proofs++
		}
	}
	return proofs >= QuorumOf(len(witnesses)).Restart || len(r.Members) == 1 && vouched && proves(theCopy)
}
