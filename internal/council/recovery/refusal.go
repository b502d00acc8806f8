package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ErrUnheard means that a restore may be whole once more witnesses are heard.
var ErrUnheard = errors.New("too few portals and gateways have shown their logs")

// ErrUnproved means that a restore was not signed, since it may lose something, and its operator has not allowed that.
var ErrUnproved = errors.New("nothing was signed, since this restore may lose what people have been given")

var errNewMember = errors.New("the blocks that follow the backup are sealed to the members of that time, and this one joined later: have one of their operators make the origin")

const lossyAdvice = "If nothing more can be found, add --lossy, which gives up whatever is missing, and voids every unspent voucher"

func (s source) String() string { return cmp.Or(s.file, s.witness.String()) }

// trouble says why a testimony proves nothing, or returns "".
func (t testimony) trouble() string {
	switch {
	case t.position == unanswered:
		return "has not answered"
	case t.position == unreadable:
		return "cannot be read"
	case t.position == nowhere:
		return "has no checkpoint of this network's, or a damaged one"
	case t.position > onChain:
		return "shows a block that the restore lacks"
	case t.provenance == doubtful:
		return "has a new disk, or one that was put back from a copy, or is not up to date"
	case t.provenance == likely:
		return "cannot show that it has not gone back"
	case t.source == theCopy:
		return "cannot show that the member did not go on without it"
	}
	return ""
}

// explain adds to a verdict what is wrong with each source, and what the operator can do.
func (l *logs) explain(e evidence, verdict error) error {
	troubles, answered := map[string]bool{}, map[source]bool{}
	for _, s := range l.shelves {
		answered[s.source] = answered[s.source] || !s.silent
	}
	for _, t := range e.testimonies {
		_, sits := l.network.Roster().Member(t.member)
		if why := t.trouble(); why != "" && t.position != unanswered && (sits || t.position > onChain) {
			troubles[fmt.Sprintf("\n  %v %s", t.source, why)] = true
		}
	}
	for _, v := range l.volumes() {
		if v.failed && !v.silent {
			troubles[fmt.Sprintf("\n  %v cannot be read", v.source)] = true
		}
	}
	advice, unheard := "", false
	for s, did := range answered {
		if !did {
			troubles[fmt.Sprintf("\n  %v has not answered", s)], unheard = true, true
		}
	}
	if unheard {
		verdict = fmt.Errorf("%w, and %w", verdict, ErrUnheard)
		advice += "\nPortals show their logs only while the council is down. So stop any member that still serves, and start those that have not answered."
	}
	if _, has := answered[theCopy]; has {
		advice += "\n" + LogCopyLink + " must be the link to the folder that the member last wrote to, with that disk mounted. A backup may have turned it into a folder."
	} else if len(l.network.Roster().Members) == 1 {
		advice += "\nIf the member kept its log on another disk until it was lost, link that folder as " + LogCopyLink + " again."
	}
	if folders, _ := notedFolders(l.dir); len(folders) > 0 { // It is only advice.
		advice += fmt.Sprintf("\nAt some time the member kept its log in %q.", folders)
	}
	advice += "\nA newer backup may have what is missing, and so may the disk of a member, or of a portal or gateway that was replaced."
	if e.judge(true) == nil {
		advice += "\nNothing is lost if " + e.proviso() + ". If you are sure of that, add --vouch."
	}
	return fmt.Errorf("%w:%s%s", verdict, strings.Join(slices.Sorted(maps.Keys(troubles)), ""), advice)
}

// proviso returns all that an operator would be vouching for.
func (e evidence) proviso() string {
	const current = "no disk that has answered has gone back to a snapshot or a copy"
	if e.testimonies = slices.DeleteFunc(slices.Clone(e.testimonies), func(t testimony) bool { return t.source == theCopy }); e.judge(true) == nil {
		return current
	}
	return LogCopyLink + " led to this folder until the server was lost, which was at about the time at which the backup now ends, and " + current
}
