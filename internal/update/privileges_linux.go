package update

import (
	"errors"
	"syscall"
)

// capabilities is what setcap gives a file. A relay that lost it could not open port 443, and would become another relay.
const capabilities = "security.capability"

// checkPrivileges tries copyPrivileges on a scratch folder.
func checkPrivileges(program, scratch string) error {
	if copyPrivileges(program, scratch) != nil {
		return errReadOnly
	}
	return nil
}

// copyPrivileges gives a file another's owner and capabilities.
func copyPrivileges(from, to string) error {
	err := copyOwner(from, to)
	value := make([]byte, 64)
	n, lacks := syscall.Getxattr(from, capabilities, value)
	if lacks != nil {
		return err
	}
	return errors.Join(err, syscall.Setxattr(to, capabilities, value[:n], 0))
}
