package wallet_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// While the gateways are blocked, a relay that is forgotten cannot be found again.
func TestBugTryingALinkErasesRelays(t *testing.T) {
	c := recordtest.New(recordtest.Roster(1, time.UnixMilli(1_800_000_000_000)))
	links := map[rune]*record.PrivateLink{'a': {Key: c.HomeKey(2)}, 'b': {Key: c.HomeKey(3)}}
	// 'o' is the ordinary link. The client begins with its own relay, and only 'a' finds one later.
	for _, uses := range []string{"oo", "bo", "abo", "aoa", "aba", "aboba", "aoboao"} {
		w, found := example(), map[rune]bool{'o': true}
		relay := w.Relays[0]
		w.Relays[0].Key[0] = 'o'
		for i, use := range uses {
			w.UsePrivate(links[use])
			if knows := len(w.Relays) > 0; knows != found[use] || knows && w.Relays[0].Key[0] != byte(use) {
				t.Errorf("after %q it knows %d relays, or another link's", uses[:i+1], len(w.Relays))
			}
			if use == 'a' {
				relay.Key[0], found[use] = 'a', true
				w.Relays = []wallet.Relay{relay}
			}
			var err error
			if w, err = wallet.Decode(w.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	}
}
