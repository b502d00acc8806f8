package connect

import (
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// A portal can answer every ping while its exit carries nothing. So the client notes whether sites answer. That
// is only for the person to know: it is no reason to pay, since the portal gives up its relays by itself.

const (
	// siteWait is how long a site may take, and siteLife how long its silence is remembered.
	siteWait, siteLife = 10 * time.Second, 2 * time.Minute
	// recentSites is how many are remembered, and leastSilent how many of their streams must have brought nothing.
	recentSites, leastSilent = 8, 3
)

// A site is a target of streams. It is kept only in memory.
type site struct {
	target  string
	streams []*tunnel.Stream // the latest, since one last had an answer
	first   time.Time        // when the first of those was opened
	last    time.Time
}

func (s site) answered() bool { return slices.ContainsFunc(s.streams, (*tunnel.Stream).Answered) }

// sites are the latest, the oldest first. The Client's lock guards them.
type sites []site

func (l sites) with(target string, stream *tunnel.Stream) sites {
	if strings.HasSuffix(target, tunnel.UDPSuffix) { // Many datagrams get no answer.
		return l
	}
	s := site{target: target, first: time.Now()}
	if i := slices.IndexFunc(l, func(s site) bool { return s.target == target }); i >= 0 {
		if !l[i].answered() && time.Since(l[i].last) < siteLife {
			s = l[i]
		}
		l = slices.Delete(l, i, i+1)
	}
	s.streams, s.last = append(s.streams[max(len(s.streams)+1-leastSilent, 0):], stream), time.Now()
	return append(l[max(len(l)+1-recentSites, 0):], s)
}

// silent reports whether three quarters of them have sent nothing. An exit may still reach one, which every device polls.
func (l sites) silent() bool {
	var answered, silent, streams int
	for _, s := range l {
		switch {
		case time.Since(s.last) > siteLife && !(s.answered() && slices.ContainsFunc(s.streams, (*tunnel.Stream).Live)): // A long download still counts.
		case s.answered():
			answered++
		case time.Since(s.first) >= siteWait:
			silent, streams = silent+1, streams+len(s.streams)
		}
	}
	return streams >= leastSilent && silent >= 3*answered
}
