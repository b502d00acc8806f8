package council

import (
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/message/control"
)

// desk notes where a portal's desk is, and tells it of the others. They are kept only
// in memory, since portals repeat them, and portals check the signatures for themselves.
func (m *member) desk(post *message.Post) message.Reply {
	var d control.Desk
	portal, err := m.fromPortal(post, &d)
	if err != nil {
		return m.failed(err)
	}
	m.desks.Store(portal.Key, d)
	var all control.Desks
	for _, portal := range m.Network.Roster().Portals {
		if known, ok := m.desks.Load(portal.Key); ok {
			all = append(all, known.(control.Desk))
		}
	}
	return message.Answer(&all)
}
