// Package gather has the machines of a run wait for each other, and brings their output to the
// first, where it can be judged. It moves times and files, and nothing that it receives is run.
//
// It is test equipment, and trusts whoever can reach it with all but paths.
package gather

import (
	"archive/tar"
	"bufio"
	"compress/flate"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

// A sender gives its index in four bytes, a tar archive, and the index again to show that it is whole, all deflated. It is answered
// with one byte once all of that is in files. Until then it keeps trying.
const (
	received   = 1
	retryEvery = 250 * time.Millisecond
)

// A roll is a set of machines.
type roll map[int]bool

func (r roll) String() string { return fmt.Sprint(slices.Sorted(maps.Keys(r))) }

func allButFirst(machines int) roll {
	r := roll{}
	for machine := 1; machine < machines; machine++ {
		r[machine] = true
	}
	return r
}

// Send delivers a machine's directory to the receiver at addr, which may start later.
func Send(ctx context.Context, addr string, machine int, dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	for {
		if err := sendOnce(ctx, addr, machine, dir); err == nil || !host.Sleep(ctx, retryEvery) {
			return err
		}
	}
}

func sendOnce(ctx context.Context, addr string, machine int, dir string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	buffered := bufio.NewWriterSize(conn, 1<<20)
	out, _ := flate.NewWriter(buffered, flate.DefaultCompression) // Only a bad level fails.
	index := binary.BigEndian.AppendUint32(nil, uint32(machine))
	out.Write(index) // Close reports the error.
	archive := tar.NewWriter(out)
	if err := errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close()); err != nil {
		return err
	}
	out.Write(index)
	if err := errors.Join(out.Close(), buffered.Flush()); err != nil {
		return err
	}
	var said [1]byte
	if _, err = io.ReadFull(conn, said[:]); err == nil && said[0] != received {
		return errors.New("another program has the receiver's port") // The run's proxy does, until the first machine's part ends.
	}
	return err
}

// Receive puts the output of machines 1 to machines-1 in directories of their own below dir.
// It closes ln, and if ctx ends first, it says which machines are missing.
func Receive(ctx context.Context, ln net.Listener, machines int, dir string) error {
	ctx, done := context.WithCancel(ctx)
	defer done()
	context.AfterFunc(ctx, func() { ln.Close() })
	var (
		senders sync.WaitGroup
		mu      sync.Mutex
		missing = allButFirst(machines)
		failure error
	)
	for machines > 1 {
		conn, err := ln.Accept()
		if err != nil {
			break
		}
		senders.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			machine, err := receive(conn, dir)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = err
			} else if delete(missing, machine); len(missing) == 0 {
				done()
			}
		})
	}
	senders.Wait()
	if len(missing) > 0 {
		return errors.Join(fmt.Errorf("the output of machines %v is missing", missing), failure)
	}
	return nil
}

func receive(conn net.Conn, dir string) (machine int, err error) {
	in := flate.NewReader(bufio.NewReaderSize(conn, 1<<20))
	var index, again uint32
	if err := binary.Read(in, binary.BigEndian, &index); err != nil {
		return 0, err
	}
	if err := unpack(tar.NewReader(in), filepath.Join(dir, fmt.Sprint("machine-", index))); err != nil {
		return 0, err
	}
	if err := binary.Read(in, binary.BigEndian, &again); err != nil || again != index {
		return 0, fmt.Errorf("the output of machine %d was cut short", index)
	}
	if _, err := io.Copy(io.Discard, in); err != nil { // Closing with bytes unread could lose the answer.
		return 0, err
	}
	_, err = conn.Write([]byte{received})
	return int(index), err
}

func unpack(archive *tar.Reader, dir string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil && header.Typeflag == tar.TypeReg {
			err = save(root, header.Name, archive)
		}
		if err != nil {
			return err
		}
	}
}

func save(root *os.Root, name string, content io.Reader) error {
	if err := root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	file, err := root.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
