module example.com/hopscotch/bench

go 1.26.8

require (
	example.com/hopscotch v0.0.0
	github.com/quic-go/quic-go v0.67.0
	github.com/xtaci/smux v1.5.58
)

require (
	github.com/andybalholm/brotli v1.0.6 // indirect
	github.com/coder/websocket v1.8.15 // indirect
	github.com/klauspost/compress v1.20.1 // indirect
	github.com/libp2p/go-buffer-pool v0.1.0 // indirect
	github.com/libp2p/go-yamux/v5 v5.1.0 // indirect
	github.com/refraction-networking/utls v1.8.2 // indirect
	go.uber.org/mock v0.6.0 // indirect
	go.yaml.in/yaml/v3 v3.0.6 // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/net v0.64.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
)

replace example.com/hopscotch => ../
