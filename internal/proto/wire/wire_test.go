package wire_test

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

type sample struct {
	Flag  bool
	Small uint16
	At    time.Time
	Name  string
	Blobs [][]byte
	Next  *leaf
}

type leaf struct{ N uint32 }

func (l *leaf) Code(c *wire.Codec) { c.U32(&l.N) }

func (s *sample) Code(c *wire.Codec) {
	c.Version()
	c.Bool(&s.Flag)
	c.U16(&s.Small)
	c.Time(&s.At)
	c.String(&s.Name, 4)
	c.Blobs(&s.Blobs, 2, 2)
	wire.Option(c, &s.Next)
}

var example = sample{true, 0x102, time.UnixMilli(3), "ab", [][]byte{{9}}, &leaf{7}}

const (
	head = "01" + "01" + "0102" + "0000000000000003"
	tail = "010109" + "0100000007"
)

func TestLayout(t *testing.T) {
	b := wire.Marshal(&example)
	if got, want := hex.EncodeToString(b), head+"026162"+tail; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	var back sample
	if err := wire.Unmarshal(b, &back); err != nil || !reflect.DeepEqual(back, example) {
		t.Fatalf("got %+v, %v", back, err)
	}
	for n := range b {
		if wire.Unmarshal(b[:n], new(sample)) == nil {
			t.Errorf("the first %d bytes decode", n)
		}
	}
}

func TestRefusals(t *testing.T) {
	for name, text := range map[string]string{
		"another version":   "02" + head[2:] + "026162" + tail,
		"a third boolean":   "0102" + head[4:] + "026162" + tail,
		"a time too late":   head[:8] + "ffffffffffffffff" + "026162" + tail,
		"a padded length":   head + "82006162" + tail,
		"over the limit":    head + "056162636465" + tail,
		"a length of 2^63":  head + "80808080808080808001" + tail,
		"something further": head + "026162" + tail + "00",
	} {
		b, _ := hex.DecodeString(text)
		if err := wire.Unmarshal(b, new(sample)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzCodec(f *testing.F) { wiretest.Fuzz(f, &example, &sample{}) }
