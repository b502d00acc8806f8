package frontdoor

import (
	"context"

	"example.com/hopscotch/internal/limit/quota"
)

// OwnerOf returns whose share a Job's request counts against: that of [CallerOf], divided among the clients that it names.
func OwnerOf(ctx context.Context) quota.Owner {
	s, _ := ctx.Value(senderKey{}).(sender)
	return s.owner()
}
