package user

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
)

// A command asks the running client over a socket that has the command's name. That is in
// the client's folder, which other users cannot enter. The request and the reply are JSON.
// A socket's path may have only about 100 bytes, so on Linux a longer one goes by way of the open folder, until done is called.
func controlSocket(dir, command string) (path string, done func()) {
	path = filepath.Join(dir, "data", command)
	if len(path) < 100 || runtime.GOOS != "linux" {
		return path, func() {}
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return path, func() {}
	}
	return fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), command), func() { folder.Close() }
}

func askClient[Reply any](ctx context.Context, dir, command string, request any) (reply Reply, err error) {
	socket, done := controlSocket(dir, command)
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	done()
	if err != nil {
		return reply, fmt.Errorf("cannot ask the running client; stop it, and try again: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := errors.Join(json.NewEncoder(conn).Encode(request), json.NewDecoder(conn).Decode(&reply)); err != nil {
		return reply, fmt.Errorf("the running client gave no answer: %w", err)
	}
	return reply, nil
}

// serveRequests answers askClient until ctx ends. The context that answer is given also ends if the command stops waiting.
func serveRequests[Request, Reply any](ctx context.Context, p cli.Process, command string, answer func(context.Context, Request) Reply) {
	host.MakeDir(filepath.Join(p.Dir, "data")) // If that matters, Listen fails.
	socket, done := controlSocket(p.Dir, command)
	defer done()
	os.Remove(socket)
	ln, err := net.Listen("unix", socket)
	if err != nil {
		p.Log.Info(`"hopscotch `+command+`" cannot ask this process`, "err", err)
		return
	}
	host.Serve(ctx, ln, func(ctx context.Context, conn net.Conn) {
		var request Request
		requests := json.NewDecoder(conn)
		if requests.Decode(&request) != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			requests.Decode(new(Request))
			cancel()
		}()
		json.NewEncoder(conn).Encode(answer(ctx, request))
	})
}
