package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/proto/record"
)

func TestOnStatusMayCallTheClient(t *testing.T) {
	var c *client.Client
	called, markCalled := context.WithTimeout(t.Context(), time.Minute)
	defer markCalled()
	c, err := client.New(client.Config{
		Link: record.Link{Gateways: []record.Gateway{{URL: "https://gateway.invalid/"}}}.String(), Store: client.Dir(t.TempDir()),
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
		OnStatus: func(client.Status) {
			c.SetOnBattery(true)
			markCalled()
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	go c.Connect(called)
	if <-called.Done(); called.Err() != context.Canceled {
		t.Fatal("the call never returned")
	}
	c.Close()
}
