package message

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on a batch.
const (
	MaxSealedRequests     = record.Replicas + record.MaxMembers
	MaxSealedRequest      = 8 << 10
	MaxSharedPayload      = 2 << 10 // a home request to the largest council fits
	MaxSealedRequestReply = (record.Seats + 1) * record.MaxRegistration
	MaxDeadline           = 10 * time.Second
)

// A Batch asks a gateway or a portal to pass sealed requests on. The answer is
// Delivered, and is sent at the first of three moments: every sealed request has an
// outcome; Linger has passed since Want of them were answered; the Deadline.
type Batch struct {
	Epoch          uint32 // whose directory lists the nodes addressed
	Want           uint8
	Linger         time.Duration
	Deadline       time.Duration // at most MaxDeadline
	SealedRequests []Addressed
	// SharedPayload is appended to every sealed request. If it is not empty, the payloads
	// of the replies are shared too: see Delivered.
	SharedPayload []byte
}

// Seal fills the batch with one request to all of the servers, and returns the keys to
// their replies. A server whose box key is unusable gets a nil one, and will not answer.
func (b *Batch) Seal(network record.Hash, request Request, servers []record.Peer) (replyKeys []*ReplyKey) {
	var key PayloadKey
	key, b.SharedPayload = sealRequestPayload(request)
	for _, server := range servers {
		head, replyKey, _ := sealHead(network, server.Box, key)
		b.SealedRequests = append(b.SealedRequests, Addressed{server.Key, head})
		replyKeys = append(replyKeys, replyKey)
	}
	return replyKeys
}

// SealedRequest returns what to send to one of the servers.
func (b *Batch) SealedRequest(i int) []byte {
	return slices.Concat(b.SealedRequests[i].SealedRequest, b.SharedPayload)
}

// Addressed is a sealed request for a listed node or council member.
type Addressed struct {
	To            record.Key
	SealedRequest []byte
}

func (*Batch) Kind() Kind { return KindBatch }

func (b *Batch) Code(c *wire.Codec) { b.CodeWithin(c, MaxSharedPayload) }

// CodeWithin is Code with another limit on SharedPayload.
func (b *Batch) CodeWithin(c *wire.Codec, maxShared int) {
	c.U32(&b.Epoch)
	c.U8(&b.Want)
	c.Duration(&b.Linger)
	c.Duration(&b.Deadline)
	wire.List(c, &b.SealedRequests, MaxSealedRequests)
	c.Bytes(&b.SharedPayload, maxShared)
}

func (a *Addressed) Code(c *wire.Codec) {
	a.To.Code(c)
	c.Bytes(&a.SealedRequest, MaxSealedRequest)
}

// A Delivery is the delivery status of a sealed request, as reported by whoever forwarded it.
type Delivery uint8

const (
	Late        Delivery = iota // no answer yet
	Answered                    // see Delivered.Reply
	Busy                        // shed unopened; see RetryAfter
	Unreachable                 // the server is down or cut off
	Unlisted                    // neither a council member nor a node of the epoch
)

// An Outcome is the result for one sealed request.
type Outcome struct {
	Delivery      Delivery
	RetryAfter    time.Duration
	Reply         []byte
	SharedPayload uint8 // which of Delivered's follows Reply, counting from 1; 0 for none
}

func (o *Outcome) Code(c *wire.Codec) {
	wire.OpenEnum(c, &o.Delivery)
	c.Duration(&o.RetryAfter)
	c.Bytes(&o.Reply, MaxSealedRequestReply)
	c.U8(&o.SharedPayload)
}

// Delivered has an outcome for each sealed request of a batch, in order.
type Delivered struct {
	Outcomes       []Outcome
	SharedPayloads [][]byte // all different
}

func (d *Delivered) Code(c *wire.Codec) {
	wire.List(c, &d.Outcomes, MaxSealedRequests)
	c.Blobs(&d.SharedPayloads, MaxSealedRequests, MaxSealedRequestReply)
}

// Reply returns the whole sealed reply of one of the servers.
func (d *Delivered) Reply(i int) []byte {
	o := d.Outcomes[i]
	if o.SharedPayload == 0 || int(o.SharedPayload) > len(d.SharedPayloads) {
		return o.Reply
	}
	return slices.Concat(o.Reply, d.SharedPayloads[o.SharedPayload-1])
}
