//go:build !linux

package update

func checkPrivileges(program, scratch string) error { return nil }

func copyPrivileges(from, to string) error { return nil }
