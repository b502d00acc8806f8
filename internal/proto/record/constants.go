package record

import "errors"

// The protocol's constants.
const (
	Seats    = 5 // k: the most relays that a region has in an epoch
	Replicas = 8 // nodes that store each region: three may be down, and two majorities share two

	MaxMembers      = 16   // of the council
	MaxGateways     = 64   // in a roster
	MaxPortals      = 1024 // in a roster
	MaxRosters      = 4096 // versions in the life of a network
	MaxName         = 255  // bytes in a host name, address or URL
	MaxRegistration = 4096 // bytes in an encoded registration
)

// Why a record is refused. Malformed ones give wire.ErrMalformed.
var (
	ErrForged  = errors.New("signature missing or wrong")
	ErrExpired = errors.New("expired")
	ErrEarly   = errors.New("not valid yet")
	ErrSealed  = errors.New("cannot be opened with the key held")
)
