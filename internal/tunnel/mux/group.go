package mux

// A Group is streams that together get one share, both ways, however many they are: such as those of one device in a household.
// Any but group 0 also borrows no more of [Limits.Shared] than it leaves.
type Group uint8

// Groups is how many there can be.
const Groups = 32

// With a crowd of its streams waiting, such a group has none go first. Each of many downloads has little to send at a time.
const crowd = 8

func withRoomFor[T any](group Group, byGroup []T) []T {
	return append(byGroup, make([]T, max(0, int(group)+1-len(byGroup)))...)
}

// A rota is the streams that wait for a turn. Groups take turns of about maxTurn bytes, and streams take theirs within those.
type rota struct {
	groups        []fifo
	streams, busy int // the streams that wait, and the groups that have any
	serving       int // a group
	served        int // bytes, in its turn
}

func (r *rota) len() int { return r.streams }

func (r *rota) push(s *Stream) {
	r.groups = withRoomFor(s.group, r.groups)
	if r.groups[s.group].len() == 0 {
		r.busy++
	}
	r.groups[s.group].push(s)
	r.streams++
}

func (r *rota) pop() *Stream {
	for r.served >= maxTurn || r.groups[r.serving].len() == 0 {
		r.serving, r.served = (r.serving+1)%len(r.groups), 0
	}
	s := r.groups[r.serving].pop()
	if r.groups[r.serving].len() == 0 {
		r.busy--
	}
	r.streams--
	r.served += HeaderSize + s.out.len
	return s
}

// of returns how many of a group's streams wait.
func (r *rota) of(group Group) int {
	if int(group) >= len(r.groups) {
		return 0
	}
	return r.groups[group].len()
}

// sharers returns into how many parts something is divided, for one more stream of a group.
func (r *rota) sharers(group Group) int {
	if r.of(group) == 0 {
		return 1 + r.busy
	}
	return r.busy * (1 + r.of(group))
}
