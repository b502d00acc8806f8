// Package wiretest fuzzes decoders.
package wiretest

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/hopscotch/internal/proto/wire"
)

// Fuzz decodes arbitrary bytes as the type of each example, starting from the
// examples themselves. Whatever decodes must encode to the same bytes again.
func Fuzz(f *testing.F, examples ...wire.Coder) {
	for i, example := range examples {
		f.Add(uint8(i), wire.Marshal(example))
	}
	f.Fuzz(func(t *testing.T, which uint8, b []byte) {
		example := examples[int(which)%len(examples)]
		v := reflect.New(reflect.TypeOf(example).Elem()).Interface().(wire.Coder)
		if err := wire.Unmarshal(b, v); err != nil {
			if bytes.Equal(b, wire.Marshal(example)) {
				t.Fatalf("%T: the example does not decode: %v", v, err)
			}
		} else if again := wire.Marshal(v); !bytes.Equal(again, b) {
			t.Fatalf("%T: %x decodes, but encodes as %x", v, b, again)
		}
	})
}
