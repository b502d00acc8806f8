package host

import (
	"context"
	"net"
	"sync"
)

// Serve gives each connection that ln accepts to handle, in a goroutine of its own,
// and closes it when that returns. Once ctx ends or ln fails, it closes ln and every
// connection, and waits for the handlers. It returns nil if ctx has ended.
func Serve(ctx context.Context, ln net.Listener, handle func(context.Context, net.Conn)) error {
	var running sync.WaitGroup
	defer running.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	// This is waited for, so that the caller can listen at the same address again.
	running.Go(func() {
		<-serving.Done()
		ln.Close()
	})
	for {
		conn, err := ln.Accept()
		if err != nil && ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		running.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(serving, func() { conn.Close() })()
			handle(serving, conn)
		})
	}
}
