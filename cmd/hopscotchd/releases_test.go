package main

import (
	"fmt"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestAHandedOutFileNamesEachGatewayThoughEachFrontHasItsOwnURL(t *testing.T) {
	for gateways := 2; gateways <= 4; gateways++ {
		var fronts []record.Gateway
		for i := range 2 * gateways {
			fronts = append(fronts, record.Gateway{URL: fmt.Sprintf("https://domain%d.example/", i), Addr: fmt.Sprint("gateway", i%gateways)})
		}
		drawn := map[string]bool{}
		for range 200 {
			named := map[string]bool{}
			for _, front := range someFronts(fronts, gateways) {
				named[front.Addr], drawn[front.URL] = true, true
			}
			if len(named) != gateways {
				t.Fatalf("of %d gateways it names %v", gateways, named)
			}
		}
		if len(drawn) != len(fronts) {
			t.Errorf("it draws only %v", drawn)
		}
	}
}
