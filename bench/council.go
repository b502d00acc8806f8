package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

const councilScenario = `
mode = "live"
seed = 1
duration = "1m"
[population]
nodes = 8
relays = 8_000
clients = 100_000
[demand]
rate = 1
`

// overloadCouncil has all seven members share one core, behind a gateway that has others.
// Each request redeems a new voucher, so it needs a block and five members' answers.
func overloadCouncil() {
	dir := must(os.MkdirTemp("", "council"))
	defer os.RemoveAll(dir)
	s, layout := must(scenario.Parse([]byte(councilScenario))), plan.Layout{Council: 7, Gateways: 1, Portals: 1}
	layout.Octet, layout.Port = 253, uint16(10_000+os.Getpid()%6000)
	check(layout.Complete(s))
	w := must(founding.Found(s, layout, false))
	check(w.Begin(time.Now(), time.Second))
	binary, network := shipped(dir), filepath.Join(dir, "network")
	check(os.WriteFile(network, w.Network.File(), 0o600))
	start := func(m *plan.Member, flags ...string) process {
		home := filepath.Join(dir, m.Name())
		check(host.WriteFile(filepath.Join(home, "key"), must(w.SeedOf(m).MarshalText()), 0o600))
		return spawn(binary, append([]string{string(m.Role), "--dir", home, "--network", network, "--listen", m.Addr.String()}, flags...)...)
	}

	defer start(w.Members(scenario.Gateway)[0]).end()
	// The council answers a newcomer only once a portal has saved its checkpoint.
	portal, operator := filepath.Join(dir, "portal"), filepath.Join(dir, "operator.key")
	check(host.WriteFile(filepath.Join(portal, "key"), must(w.SeedOf(w.Members(scenario.Portal)[0]).MarshalText()), 0o600))
	check(host.WriteFile(operator, must(w.Operator().MarshalText()), 0o600))
	defer spawn(binary, "portal", "--dir", portal, "--network", network, "--operator-key", operator,
		"--enroller", freeAddr(), "--ingress", freeAddr(), "--egress", "127.0.0.1").end()
	os.Setenv("GOMAXPROCS", "1")
	defer os.Unsetenv("GOMAXPROCS")
	var members []process
	for _, m := range w.Members(scenario.Council) {
		check(w.Install(m, filepath.Join(dir, m.Name())))
		members = append(members, start(m))
		defer members[len(members)-1].end()
	}
	conns := make([]*gatewayhttp.Client, 64)
	for i := range conns {
		conns[i] = gatewayhttp.New(w.Network.Roster().Gateways[0], dialAny)
		defer conns[i].Close()
	}
	send := func(ctx context.Context) (served, hinted bool) {
		return redeem(ctx, w, conns[rand.IntN(len(conns))])
	}
	until(func() error {
		if served, _ := send(context.Background()); !served {
			return errors.New("the council does not serve")
		}
		return nil
	})
	patience = 3 * time.Second
	defer func() { patience = time.Second }()
	ramp("a council of seven", send, 60, members...)
}

func redeem(ctx context.Context, w *founding.World, gateway *gatewayhttp.Client) (served, hinted bool) {
	roster, network, seed := w.Network.Roster(), w.Network.ID(), record.NewSeed()
	signer, epoch := seed.Signer(), roster.Params.EpochAt(time.Now())
	voucher := &record.Voucher{Key: signer.Key(), Epoch: epoch, Effort: roster.Params.ClientEffort}
	voucher.Signatures = w.Certify(voucher.Statement(network))
	request := &message.HomeRequest{Epoch: epoch, ReplyKey: seed.Box().Key(), Voucher: voucher}
	request.Sign(network, signer, nil)

	batch := &message.Batch{Want: uint8(roster.Threshold)}
	var replyKeys []*message.ReplyKey
	for _, m := range roster.Members {
		sealedRequest, replyKey, err := message.Seal(network, m.Box, request)
		check(err)
		batch.SealedRequests, replyKeys = append(batch.SealedRequests, message.Addressed{To: m.Key, SealedRequest: sealedRequest}), append(replyKeys, replyKey)
	}
	var reply message.Reply
	body, err := gateway.Post(ctx, wire.Marshal(message.Encode(batch)), message.MaxDeadline)
	if err != nil {
		_, busy := errors.AsType[*gatewayhttp.BusyError](err)
		return false, busy
	}
	check(wire.Unmarshal(body, &reply))
	var d message.Delivered
	if reply.Decode(&d) != nil {
		return false, reply.Status == message.Retry
	}
	homes := 0
	for i, o := range d.Outcomes {
		answer, err := replyKeys[i].Open(o.Reply)
		if err == nil && answer.Status == message.OK {
			homes++
		}
		hinted = hinted || o.Delivery == message.Busy || err == nil && answer.Status == message.Retry
	}
	return homes >= int(roster.Threshold), hinted
}
