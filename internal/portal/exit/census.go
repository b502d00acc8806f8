package exit

import (
	"hash/maphash"
	"maps"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// maxCensus is sample enough, however many users there are, and maxVisits of each one's sites.
	maxCensus, maxVisits = 4096, 16
	// answerWait is how long a site that has taken a connection has to send something.
	answerWait = controlEvery / 2
)

// A census gives each user one vote on whether sites can be reached, however often they try. Its zero value is empty.
type census struct {
	mu    sync.Mutex
	users map[string]map[uint64]visit // by a hash of the site
}

var censusSeed = maphash.MakeSeed()

// A visit sums up one user's tries at one site.
type visit struct {
	answered bool      // bytes came back
	due      time.Time // when that should have happened by
	known    bool      // the site has answered someone before
}

func (c *census) note(owner quota.Owner, target string, v visit) {
	user, site := strings.Join(owner, "/"), maphash.String(censusSeed, target)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users == nil {
		c.users = map[string]map[uint64]visit{}
	}
	if c.users[user] == nil && len(c.users) < maxCensus {
		c.users[user] = map[uint64]visit{}
	}
	visits := c.users[user]
	before, tried := visits[site]
	if visits != nil && !tried && len(visits) < maxVisits || tried && !before.answered && v.answered {
		visits[site] = v
	}
}

// take counts those whom most sites have answered and those whom most have not, and forgets all visits that have had their time.
// A site that has answered before counts twice, since sites that never answer are common.
func (c *census) take(now time.Time) (served, unserved int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for user, visits := range c.users {
		good, bad := 0, 0
		maps.DeleteFunc(visits, func(_ uint64, v visit) bool {
			switch {
			case v.answered:
				good++
			case now.Before(v.due):
				return false
			case v.known:
				bad += 2
			default:
				bad++
			}
			return true
		})
		if bad > good {
			unserved++
		} else if good > 0 {
			served++
		}
		if len(visits) == 0 {
			delete(c.users, user)
		}
	}
	return served, unserved
}
