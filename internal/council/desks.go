package council

import (
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/message"
)

// desk notes where a portal's desk is, and tells it of the others. They are kept only
// in memory, since portals repeat them, and portals check the signatures for themselves.
func (m *member) desk(post *message.Post) message.Reply {
	var d message.Desk
	if err := post.Decode(&d); err != nil {
		return m.failed(err)
	}
	roster := m.machine.network.Load().Roster()
	if _, listed := roster.Portal(d.Portal); !listed || !d.Verify(m.Network.ID()) {
		return m.failed(state.ErrUnlisted)
	}
	if err := m.timely(d.Time); err != nil {
		return m.failed(err)
	}
	m.desks.Store(d.Portal, d)
	var all message.Desks
	for _, portal := range roster.Portals {
		if known, ok := m.desks.Load(portal.Key); ok {
			all = append(all, known.(message.Desk))
		}
	}
	return message.Answer(&all)
}
