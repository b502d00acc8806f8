package browser

import (
	"bytes"
	"slices"
	"testing"

	utls "github.com/refraction-networking/utls"

	"example.com/hopscotch/internal/knownbug"
)

// A server may leave out an intermediate that the hello names. This package has only the system's roots, so it may name none.
func TestTheHelloNamesNoIntermediateThatTheProgramLacks(t *testing.T) {
	knownbug.Open(t, 1309, "the hello names an intermediate")
	we2 := []byte{4, 0xd6, 0x79, 9, 11} // Google's WE2, after its length
	spec, err := hello(Fetch)
	if err != nil {
		t.Fatal(err)
	}
	if slices.ContainsFunc(spec.Extensions, func(e utls.TLSExtension) bool {
		g, ok := e.(*utls.GenericExtension)
		return ok && g.Id == trustAnchorsExtension && bytes.Contains(g.Data, we2)
	}) {
		t.Error("the hello names an intermediate")
	}
}
