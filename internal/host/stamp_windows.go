package host

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// birth returns a file's ID, if its disk keeps those, as NTFS does. Copies may keep the date of birth here.
func birth(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	var info windows.ByHandleFileInformation
	var flags uint32
	h := windows.Handle(f.Fd())
	if windows.GetVolumeInformationByHandle(h, nil, 0, nil, nil, &flags, nil, 0) != nil ||
		flags&windows.FILE_SUPPORTS_OPEN_BY_FILE_ID == 0 || windows.GetFileInformationByHandle(h, &info) != nil {
		return ""
	}
	return fmt.Sprintf("file %08x%08x", info.FileIndexHigh, info.FileIndexLow)
}
