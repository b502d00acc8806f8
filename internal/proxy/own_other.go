//go:build !linux

package proxy

func ownConnections() map[ends]bool { return nil }
