package message_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

const vectorFile = "../../../docs/vectors.json"

// TestVectors holds the code to the vectors that are published for other implementations.
func TestVectors(t *testing.T) {
	home := recordtest.Home(42)
	identity := recordtest.Seed("identity")
	table := council.Table(1, 20)
	epoch, _ := table.Header().Verify(council.Network)
	regionSecret := epoch.RegionSecret(home.Secret)
	proof, _ := table.Proof(epoch.ShardOf(regionSecret.Region()))
	relay := council.Seat(home.ID, 1, regionSecret.Region(), 0, 1)
	at := council.Params().Start(1)

	voucher := record.Voucher{Key: identity.Signer().Key(), Epoch: 1, Effort: puzzle.Cheap.Effort}
	solution, _ := puzzle.Solve(t.Context(), voucher.Puzzle(network, epoch.Beacon()), puzzle.Cheap)
	voucher.Signatures = council.Votes(voucher.Statement(network))
	homeRequest := message.HomeRequest{Epoch: 1, ReplyKey: identity.Box().Key(), Voucher: &voucher}
	homeRequest.Sign(network, identity.Signer(), nil)
	question := message.Question{Time: at, Have: relay.Signer.Key()}
	question.Sign(network, identity.Signer())
	said := fact.Claim{Relay: relay.Signer.Key(), State: fact.Serving, Said: at, Since: at.Add(-time.Second), Heard: at, Gap: time.Second / 4, Carrying: at}.
		Sign(network, recordtest.Seed("portal").Signer())
	move := homeRequest
	move.Move = &message.Move{Time: at, Relay: relay.Signer.Key()}
	move.Sign(network, identity.Signer(), new(recordtest.Seed("friend").Signer()))
	// The identity gives its voucher to a friend. It also owns a private relay.
	invitation, friend := record.Invitation{Link: council.Link(), Seed: identity, Voucher: voucher}, recordtest.Seed("friend")
	invited := message.HomeRequest{Epoch: 1, ReplyKey: friend.Box().Key(), Voucher: &voucher}
	invited.Sign(network, friend.Signer(), new(identity.Signer()))
	privateHome := message.PrivateHome(identity.Signer().Key())
	private := record.PrivateLink{Link: council.Link(), Secret: privateHome.Secret}
	_, private.Key = bls.SignAlone(identity.Derive("private sealing key"), privateHome.Name().Statement(network))
	request := &message.Lookup{Epoch: 1, RegionSecret: regionSecret}
	reply := message.Reply{Status: message.Retry, Time: at, RetryAfter: time.Second, Reason: "busy"}

	code := func(v wire.Coder) string { return hex.EncodeToString(wire.Marshal(v)) }
	fixed := map[string]string{
		"roster": code(council.Roster()), "network": network.String(), "link": council.Link().String(),
		"identity_seed": code(&identity), "identity_key": voucher.Key.String(), "identity_box": code(&homeRequest.ReplyKey),
		"header": code(new(table.Header())), "home": code(&home), "region_secret": code(&regionSecret),
		"region": record.Hash(regionSecret.Region()).String(), "shard": code(&proof),
		"home_name": code(new(home.Name())), "sharing": code(new(council.Dealer().Sharing())), "home_key": code(new(council.HomeKey(home.ID))),
		"puzzle_seed":           hex.EncodeToString(voucher.Puzzle(network, epoch.Beacon())),
		"puzzle_solution_8_kib": hex.EncodeToString(solution), "voucher": code(&voucher),
		"home_request": code(&homeRequest), "question": code(&question), "fact": code(&said), "move": code(&move),
		"contact":    code(&relay.Contact),
		"invitation": invitation.String(), "friend_seed": code(&friend), "invited_home_request": code(&invited), "private_link": private.String(),
		"server_seed": code(new(recordtest.NodeSeed(0))), "sealed_request_content": code(message.Encode(request)), "reply_content": code(&reply),
	}
	// The identity's voucher is also armed for its friend, as in the move.
	arming := message.NewArming(network, identity.Signer(), voucher, friend.Signer().Key(), at)
	fixed["arming"] = code(arming)
	fixed["ticket_request"] = code(ticket.NewRequest(network, arming, friend.Box().Key(), friend.Signer(), identity.Signer()))
	fixed["short_move"] = code(message.NewShortMove(network, friend.Signer(), voucher.Key, *move.Move, nil))
	question.Need, question.Hold = at.Add(time.Second), &message.Hold{For: message.MaxHold, Known: message.Summary{Relay: question.Have}, Serving: true}
	fixed["held_query"] = code(question.Unsigned())
	passRequest, held := pass.Ask(network, identity, home, 1)
	held.Votes = council.Votes(held.Statement(network))
	fixed["pass_request"], fixed["pass"] = code(passRequest), code(&held.Pass)
	for _, m := range council.Roster().Members {
		part := council.Dealer().Share(m.ID).Sign(home.Name().Statement(network))
		fixed[fmt.Sprint("home_key_part_", m.ID)] = code(&part.Value)
	}
	if *update {
		sealedRequest, _, _ := message.Seal(network, server.Key(), request)
		_, replier, _ := recipient.Open(network, server, sealedRequest)
		// These three are sealed with fresh randomness, so they can be opened but not made again.
		fixed["sealed_request"], fixed["reply"] = hex.EncodeToString(sealedRequest), hex.EncodeToString(replier.Seal(reply))
		fixed["registration"] = hex.EncodeToString(relay.Register(at.Add(time.Minute)))
		b, _ := json.MarshalIndent(fixed, "", "  ")
		if err := os.WriteFile(vectorFile, append(b, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}

	var vectors map[string]string
	if b, err := os.ReadFile(vectorFile); err != nil || json.Unmarshal(b, &vectors) != nil {
		t.Fatalf("cannot read the vectors: %v", err)
	}
	for name, got := range fixed {
		if got != vectors[name] {
			t.Errorf("%s: got %s, want %s", name, got, vectors[name])
		}
	}
	raw := func(name string) []byte {
		b, _ := hex.DecodeString(vectors[name])
		return b
	}
	req, _, err := recipient.Open(network, server, raw("sealed_request"))
	if err != nil || code(req) != vectors["sealed_request_content"] {
		t.Fatalf("sealed request: got %+v, %v", req, err)
	}
	requestKey, context, _ := server.Open(network, "sealed request", raw("sealed_request")[1:message.RequestHeadSize])
	head, payload := message.SplitReply(raw("reply"))
	got, err := message.ReplyCipher(context).Open(nil, nil, head[4:], nil)
	digest, ok := bytes.CutPrefix(got, raw("reply_content"))
	if err != nil || !ok || len(digest) != len(record.Hash{}) {
		t.Fatalf("reply: got %x, %v", got, err)
	}
	if common, err := (message.PayloadKey{Seed: record.Seed(requestKey), Digest: record.Hash(digest)}).Open(payload); err != nil || len(common) > 0 {
		t.Errorf("the reply's payload: got %x, %v", common, err)
	}
	entry, err := record.VerifyRegistration(council.Network, raw("registration"))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := entry.Open(council.HomeKey(home.ID)); err != nil || got.Contact() != relay.Contact {
		t.Errorf("registration: got %+v, %v", got, err)
	}
}
