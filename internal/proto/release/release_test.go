package release

import (
	"encoding/hex"
	"strings"
	"testing"
)

// Programs that can no longer be changed send these bytes. If this fails, mend the code and not the test.
func TestTheRequestNeverChanges(t *testing.T) {
	ask, want := Ask{Name{1, 31: 2}, 0x30000, 0x10000}, "fe757064617465"+"01"+strings.Repeat("00", 30)+"02"+"00030000"+"00010000"
	if hex.EncodeToString(ask.Encode()) != want {
		t.Errorf("it is %x", ask.Encode())
	}
	got, ok := Parse(append(ask.Encode(), "later"...))
	if !ok || got != ask || Served != 0 || MaxFile != 524288 || Head != (Name{}) {
		t.Errorf("it is read as %v", got)
	}
}

func TestAServerRefusesWhatIsCutShortOrTooLarge(t *testing.T) {
	whole := Ask{Length: 1}.Encode()
	for _, request := range [][]byte{nil, whole[1:], whole[:len(whole)-1], Ask{Length: MaxPiece + 1}.Encode(), Ask{Offset: 1 << 31}.Encode()} {
		_, ok := Parse(request)
		if ok {
			t.Errorf("it took %x", request)
		}
	}
}
