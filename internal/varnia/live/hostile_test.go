package live

import (
	"net"
	"testing"
)

func TestTheCensorTakesNoPortThatAClientMayHaveLeft(t *testing.T) {
	const firstChosenBySystems = 32768
	for range 100 {
		conn, err := dialFromCensorPort(t.Context(), "127.0.0.1:9")
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		if port := conn.LocalAddr().(*net.UDPAddr).Port; port >= firstChosenBySystems {
			t.Fatalf("it sends from port %d", port)
		}
	}
}
