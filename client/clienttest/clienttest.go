// Package clienttest exposes the client's inner parts to the test country, the
// benchmarks and the end-to-end tests, which forge wallets and make requests that
// no honest client would. Applications must not use it: it changes without notice.
package clienttest

import (
	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
)

// The connection logic.
type (
	Seeker = connect.Seeker
	Config = connect.Config
	Claim  = connect.Claim
	Lookup = connect.Lookup
	Phase  = connect.Phase
	Status = connect.Status
)

const (
	Solving   = connect.Solving
	Moving    = connect.Moving
	Waiting   = connect.Waiting
	Connected = connect.Connected
)

var NewSeeker = connect.New

// Requests of gateways, replicas and the council.
type (
	Runner     = discover.Runner
	Gateways   = discover.Gateways
	Complaint  = discover.Complaint
	RetryError = discover.RetryError
)

var (
	NewRunner   = discover.New
	NewGateways = discover.NewGateways
	ErrRefused  = discover.ErrRefused
	ErrUnknown  = discover.ErrUnknown
)

// Saved state.
type (
	Wallet   = wallet.Wallet
	Identity = wallet.Identity
	Spare    = wallet.Spare
	Relay    = wallet.Relay
	Place    = wallet.Place
)

const (
	Spares    = wallet.Spares
	MaxPlaces = wallet.MaxPlaces
)

var (
	DecodeWallet = wallet.Decode
	Remember     = wallet.Remember
)
