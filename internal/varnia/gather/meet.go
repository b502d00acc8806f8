package gather

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"example.com/hopscotch/internal/host"
)

// helloTime is how long a caller has to give its index.
const helloTime = 10 * time.Second

// Meet waits until all the machines have called it, and returns to each the same moment: when the last one
// came, by the clock of the first, which listens at addr. They may meet there any number of times.
func Meet(ctx context.Context, addr string, machine, machines int) (time.Time, error) {
	if machine == 0 {
		return await(ctx, addr, machines)
	}
	for {
		if met, err := attend(ctx, addr, machine); err == nil || !host.Sleep(ctx, retryEvery) {
			return met, err
		}
	}
}

func attend(ctx context.Context, addr string, machine int) (time.Time, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return time.Time{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := binary.Write(conn, binary.BigEndian, uint32(machine)); err != nil {
		return time.Time{}, err
	}
	var met int64
	err = binary.Read(conn, binary.BigEndian, &met)
	return time.UnixMilli(met), err
}

func await(ctx context.Context, addr string, machines int) (time.Time, error) {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		return time.Time{}, err
	}
	defer ln.Close()
	defer context.AfterFunc(ctx, func() { ln.Close() })()
	var waiting []net.Conn
	missing := allButFirst(machines)
	for len(missing) > 0 {
		conn, err := ln.Accept()
		if err != nil {
			return time.Time{}, fmt.Errorf("machines %v did not come: %w", missing, err)
		}
		defer conn.Close()
		var index uint32
		conn.SetReadDeadline(time.Now().Add(helloTime))
		if binary.Read(conn, binary.BigEndian, &index) == nil {
			delete(missing, int(index))
			waiting = append(waiting, conn)
		}
	}
	ln.Close() // before anyone can come to the next meeting
	met := time.Now().UnixMilli()
	for _, conn := range waiting {
		_ = binary.Write(conn, binary.BigEndian, met) // A machine that has died since is the checker's business.
	}
	return time.UnixMilli(met), nil
}
