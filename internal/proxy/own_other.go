//go:build !unix

package proxy

func ownConnections() map[ends]bool { return nil }

func usersConnections() map[ends]bool { return nil }
