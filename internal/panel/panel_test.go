package panel

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proto/record"
)

// A rig is a panel, and the client behind it. Its puzzles take a minute.
type rig struct {
	Panel
	status         client.Status
	runs           []Choice
	running, given int
}

func newRig(t *testing.T) *rig {
	r := &rig{status: client.Status{Phase: client.Connected}}
	r.Now = time.Now
	r.Run = func(ctx context.Context, c Choice, started func(Client, string, ...Part)) error {
		if c.Link == "bad" {
			return errors.New("the link is damaged or cut short: copy all of it again")
		}
		r.runs, r.running = append(r.runs, c), r.running+1
		started(r, "proxy")
		<-ctx.Done()
		r.running--
		return nil
	}
	t.Cleanup(r.Close)
	return r
}

func (r *rig) Status() client.Status  { return r.status }
func (r *rig) LastInvitation() string { return "" }

func (r *rig) Invite(ctx context.Context, _ int) (string, error) {
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case <-time.After(time.Minute):
		r.given++
		return "invitation", nil
	}
}

func (r *rig) press(text string, buttons ...string) {
	for _, button := range buttons {
		r.Press(url.Values{"do": {button}, "text": {text}})
	}
}

// Bug 4378.
func TestAPrivateLinkIsUsedOnlyOnceThePersonTrustsIt(t *testing.T) {
	r := newRig(t)
	link := record.PrivateLink{Link: record.Link{Network: record.Hash{1}, Gateways: []record.Gateway{{URL: "https://gateway.test/"}}}}.String()
	r.press("Use this: "+link, connect, connect)
	if page := r.Page(phrase.English); len(r.runs) > 0 || !strings.Contains(strings.Join(page.Text, ""), "will see your address") {
		t.Fatalf("it ran %v, and says %q", r.runs, page.Text)
	}
	if r.press("", distrust, trust); len(r.runs) > 0 {
		t.Fatal("a link that was declined is used")
	}
	r.press(link, connect)
	if r.press("", trust, trust); len(r.runs) != 1 || r.runs[0].Link != link {
		t.Errorf("it ran %v", r.runs)
	}
}

func TestPressingTwiceGivesAwayOneVoucher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.press("", invite, connect, connect, invite, cancel, invite, invite)
		time.Sleep(time.Hour)
		r.press("", invite)
		time.Sleep(time.Hour)
		r.press("", disconnect)
		if page := r.Page(phrase.English); r.given != 1 || len(r.runs) != 1 || r.running != 0 || page.Sections[0].Field.Text != "invitation" {
			t.Errorf("%d given, %d of %d clients still run, and the page is %+v", r.given, r.running, len(r.runs), page)
		}
	})
}

func TestABadLinkIsKeptAndExplained(t *testing.T) {
	r := newRig(t)
	r.press(" bad\n", connect)
	if page := r.Page(phrase.Choose("ru")); page.Field.Text != "bad" || page.Error != "Ссылка повреждена или обрезана: скопируйте её заново целиком. " {
		t.Errorf("%+v", page)
	}
}

func TestTLSIsDroppedOnlyOnceOfferedAndOnlyUntilDisconnecting(t *testing.T) {
	r := newRig(t)
	r.status = client.Status{Phase: client.Checking, OfferDNS: true}
	r.press("link", connect, withoutTLS, overDNS)
	r.status.OfferWithoutTLS = true
	r.press("", withoutTLS, disconnect, connect)
	if want := [4]Choice{{Link: "link"}, {"link", true, false}, {"link", true, true}, {}}; len(r.runs) != 4 || [4]Choice(r.runs) != want {
		t.Errorf("it ran %v", r.runs)
	}
}

func TestDNSIsUsedOnlyOnceOfferedAndOnlyUntilDisconnecting(t *testing.T) {
	r := newRig(t)
	r.status = client.Status{Phase: client.Starting}
	r.press("link", overDNS, connect, overDNS)
	r.status.OfferDNS = true
	r.press("", overDNS, disconnect, connect)
	if want := [3]Choice{{Link: "link"}, {Link: "link", OverDNS: true}, {}}; len(r.runs) != 3 || [3]Choice(r.runs) != want || r.running != 1 {
		t.Errorf("%d still run, of %v", r.running, r.runs)
	}
}

func TestAHandedOutNetworkIsNamedFirstAndAPrivateRelayCanBeLeft(t *testing.T) {
	r := newRig(t)
	origin := Origin{Network: "abc123", Handed: true}
	r.Origin = func() Origin { return origin }
	if page := r.Page(phrase.English); !strings.Contains(page.Text[0], "abc123") {
		t.Errorf("%+v", page)
	}
	origin = Origin{Network: "abc123", PublicLink: "public link"}
	r.press("", r.Page(phrase.English).Buttons[1].Name)
	if page := r.Page(phrase.English); r.runs[0].Link != "public link" || page.Figures[0].Value != "abc123" {
		t.Errorf("it ran %v, and shows %+v", r.runs, page)
	}
}

func TestQuitIsOfferedWhileConnectedAndIsNoFailure(t *testing.T) {
	r := newRig(t)
	r.Quit = func() {}
	r.press("", connect)
	r.press("", r.Page(phrase.English).Buttons[1].Name)
	if page := r.Page(phrase.English); !page.Last {
		t.Errorf("%+v", page)
	}
}
