package gather

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// receiver starts Receive. Its result is to be had once all have sent, or giveUp is called.
func receiver(t *testing.T, machines int, dir string) (addr string, result <-chan error, giveUp func()) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- Receive(ctx, ln, machines, dir) }()
	return ln.Addr().String(), done, giveUp
}

func TestEveryMachinesFilesArrive(t *testing.T) {
	all := t.TempDir()
	addr, result, _ := receiver(t, 3, all)
	content := func(machine int) []byte { return bytes.Repeat([]byte{byte(machine)}, 3<<20) }
	for _, machine := range []int{1, 1, 2} { // One that did not hear the answer sends again.
		own := t.TempDir()
		os.Mkdir(filepath.Join(own, "logs"), 0o755)
		os.WriteFile(filepath.Join(own, "logs", "proxy-0.log"), content(machine), 0o644)
		if err := Send(t.Context(), addr, machine, own); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	for _, machine := range []int{1, 2} {
		got, err := os.ReadFile(filepath.Join(all, fmt.Sprint("machine-", machine), "logs", "proxy-0.log"))
		if !bytes.Equal(got, content(machine)) {
			t.Errorf("machine %d: got %d bytes, and %v", machine, len(got), err)
		}
	}
}

func TestABadArchiveLeavesItsMachineMissing(t *testing.T) {
	archive := func(name string) []byte {
		var b bytes.Buffer
		w, index := tar.NewWriter(&b), []byte{0, 0, 0, 1}
		w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeReg})
		w.Close()
		return slices.Concat(index, b.Bytes(), index)
	}
	for name, sent := range map[string][]byte{"cut between files": archive("a")[:4+512], "leaves the directory": archive("../outside")} {
		all := t.TempDir()
		addr, result, giveUp := receiver(t, 2, all)
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		conn.Write(sent)
		conn.(*net.TCPConn).CloseWrite()
		answer, _ := io.ReadAll(conn)
		conn.Close()
		giveUp()
		if err := <-result; len(answer) > 0 || err == nil || !strings.Contains(err.Error(), "machines [1] is missing") {
			t.Errorf("%s: answered %v, and ended with %v", name, answer, err)
		}
		if _, err := os.Stat(filepath.Join(all, "outside")); err == nil {
			t.Errorf("%s: a file was written outside the machine's directory", name)
		}
	}
}

func TestAnotherProgramsAnswerIsNoReceipt(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			conn.Write([]byte{5, 0xff}) // as a SOCKS proxy refuses
			io.Copy(io.Discard, conn)
		}
	}()
	if sendOnce(t.Context(), ln.Addr().String(), 1, t.TempDir()) == nil {
		t.Error("it took the output for delivered")
	}
}
