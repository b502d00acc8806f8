package censor

import (
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestHostileRelaysWatchAndMeddleOnceAwake(t *testing.T) {
	dir := t.TempDir()
	log, err := history.Create(dir, "relay")
	if err != nil {
		t.Fatal(err)
	}
	log.Log(history.Run{Start: time.Now()})
	eye := NewEye(log, func(netip.AddrPort) {})

	const writes = 200
	sent := strings.Repeat(Canary, writes)
	carry := func(b scenario.RelayBehaviour, wake time.Time) string {
		client, relay := net.Pipe()
		go func() {
			defer client.Close()
			for range writes {
				io.WriteString(client, Canary)
			}
		}()
		got, _ := io.ReadAll(eye.Carry(history.Member{Role: scenario.Relay}, []scenario.RelayBehaviour{b}, wake)(relay))
		return string(got)
	}
	if got := carry(scenario.Swallow, time.Now().Add(time.Hour)); got != sent {
		t.Error("it meddled in its sleep")
	}
	if got := carry(scenario.Swallow, time.Time{}); got != "" {
		t.Error("it swallowed too little")
	}
	if got := carry(scenario.Alter, time.Time{}); got == sent || len(got) != len(sent) {
		t.Error("it altered nothing, or the length")
	}
	if got := carry(scenario.Repeat, time.Time{}); len(got) <= len(sent) {
		t.Error("it replayed nothing")
	}

	eye.Close()
	log.Close()
	if h, err := history.Read(dir); err != nil || len(h.Searched) != 1 || h.Searched[0].Canaries != 4*writes {
		t.Errorf("it did not see every canary: %+v, %v", h, err)
	}
}
