package council

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
)

// enroller notes where a portal's enroller is, and tells it of the others. They are kept only
// in memory, since portals repeat them, and portals check the signatures for themselves.
func (m *member) enroller(req *message.RawRequest) message.Reply {
	var d control.Enroller
	portal, err := m.fromPortal(req, &d)
	if err != nil {
		return m.failed(err)
	}
	m.enrollers.Store(portal.Key, d)
	var all control.Enrollers
	for _, portal := range m.Network.Roster().Portals {
		if known, ok := m.enrollers.Load(portal.Key); ok {
			all = append(all, known.(control.Enroller))
		}
	}
	return message.Answer(&all)
}
