package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"example.com/hopscotch/internal/proto/record"
)

func TestAFileIsReadAsWindowsSavesIt(t *testing.T) {
	want, path := record.NewSeed(), filepath.Join(t.TempDir(), "key")
	for _, e := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		saved, err := e.NewEncoder().Bytes(fmt.Appendf(nil, "%x\r\n", want[:]))
		if err == nil {
			err = os.WriteFile(path, saved, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, err := ReadKey(path); err != nil || got != want {
			t.Errorf("a key in %v was misread: %v", e, err)
		}
	}
}
