package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/testbed/tier"
)

// forwardPage does as "ssh -L" would, and returns the page's address for a tab.
func (h *home) forwardPage() string {
	page, err := url.Parse(statuspage.URL(filepath.Join(h.dir, h.name)))
	check(h.t, err)
	var ln net.Listener
	var outside sync.WaitGroup // Only the test's own thread is in the country.
	outside.Go(func() { ln, err = net.Listen("tcp", "127.0.0.1:0") })
	outside.Wait()
	check(h.t, err)
	go host.Serve(h.t.Context(), ln, func(_ context.Context, browser net.Conn) {
		if conn, err := h.inside.dial(net.Dialer{}, "tcp", page.Host); err == nil {
			defer conn.Close()
			go io.Copy(conn, browser)
			io.Copy(browser, conn)
		}
	})
	return "http://" + ln.Addr().String() + page.Path
}

func TestAPersonAddsAndRemovesAPhoneOnThePage(t *testing.T) {
	tier.Slow(t)
	need(t, "chromium")
	h := newConnectedHome(t)
	b := openTab(t)
	b.do(chromedp.EmulateViewport(900, 2000), chromedp.Navigate(h.forwardPage()))
	b.shows("گوشی\u200cهای خانواده")
	b.click("[value=household-add]", "برای دستگاه نامی بنویسید")
	const name = "<i>گوشی</i> ۲"
	b.do(chromedp.SetValue("#household input", " \u200f"+name+" "))
	b.click("[value=household-add]", "کدام\u200cیک شبکهٔ خانهٔ خودتان است")
	b.picture("networks-fa")
	b.click(`[value^="household-network `+routerAddr+`"]`, "این کد را اسکن کنید")
	card := scan(t, b.picture("card-fa"))
	b.run(`atob(document.querySelector("a[download='home.conf']").href.split(",")[1])`, card)
	p := h.newPhone().switchOn(card)
	p.awaitCarried()

	b.click("a[lang=ru]", "Было в сети в последнюю минуту")
	check(t, contains([]byte(b.click("[value=household-done]", "Добавить устройство")), name))
	if strings.Contains(b.run("document.body.innerHTML", "household"), "base64") {
		t.Error("the card is still on the page")
	}
	b.picture("device-ru")
	b.click("a[lang=zh]", "最近一分钟内在线")
	b.click(`[value^=household-remove]`, "它会立即停止工作")
	p.awaitCarried()
	b.run(`document.querySelector("[value^=household-yes]").click(); "pressed"`, "pressed")
	b.run(`"buttons: " + document.querySelectorAll("[value^=household-remove]").length`, "buttons: 0")
	p.isOffline()
}

// A mouse presses whatever is under it, and sees only what is in the window.
func TestAPersonWithAMouseRemovesOneDeviceAndSeesANewCode(t *testing.T) {
	tier.Slow(t)
	need(t, "chromium")
	h := newConnectedHome(t)
	for i := range 8 {
		h.household("add", fmt.Sprint("phone ", i), "--address", routerAddr)
	}
	b := openTab(t)
	b.do(chromedp.EmulateViewport(900, 700), chromedp.Navigate(h.forwardPage()+"?lang=en"))
	var x, y float64
	_, err := fmt.Sscan(b.run(`{ const remove = document.querySelector("[value^=household-remove]"); remove.scrollIntoView({block: "center"});
		const box = remove.getBoundingClientRect(); [box.x + 5, box.y + 5, "found"].join(" ") }`, "found"), &x, &y)
	check(t, err)
	for range 4 {
		b.do(chromedp.MouseClickXY(x, y))
		b.shows("Yes, remove it")
	}
	if list := h.devices(); len(list) != 8 {
		t.Errorf("clicks at one spot left %d of 8 devices", len(list))
	}
	_, err = fmt.Sscan(b.run(`{ const box = document.querySelector(".grave").getBoundingClientRect(); [box.x + 5, box.y + 5, "found"].join(" ") }`, "found"), &x, &y)
	check(t, err)
	b.do(chromedp.MouseClickXY(x, y))
	b.run(`"buttons: " + document.querySelectorAll("[value^=household-remove]").length`, "buttons: 7")
	b.do(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)), chromedp.MouseClickXY(x, y))

	b.run(`{ const renew = [...document.querySelectorAll("[value^=household-renew]")].pop(); renew.scrollIntoView(); renew.click(); "pressed" }`, "pressed")
	b.shows("Yes, end its old code")
	b.run(`document.querySelector(".grave").click(); "pressed"`, "pressed")
	b.run(`{ const box = document.querySelector("img").getBoundingClientRect(); "in view: " + (box.top >= 0 && box.bottom <= innerHeight) }`, "in view: true")
	if list := h.devices(); len(list) != 7 {
		t.Errorf("a double click left %d of 8 devices", len(list))
	}
}

// A router has no screen, so its code is scanned from a terminal. That has light letters on a dark ground.
func TestACodeIsScannedFromATerminal(t *testing.T) {
	tier.Slow(t)
	need(t, "script")
	c := newCountry(t)
	h := c.newHome()
	dir := filepath.Join(c.dir, h.name)
	check(t, os.MkdirAll(filepath.Join(dir, "data"), 0o700))
	command := fmt.Sprintf("stty cols 80; LC_ALL=ru_RU.UTF-8 %s household --dir %s add Телефон мамы --address %s", binary(t, "connect"), dir, routerAddr)
	screen, err := exec.Command("nsenter", at(h.inside, "script", "--quiet", "--return", "--command", command, "/dev/null")...).Output()
	check(t, err)
	check(t, contains(screen, "ДО выхода из дома"))
	const dot = 4
	var rows []string
	for line := range strings.Lines(string(screen)) {
		if line = strings.TrimRight(line, "\r\n"); strings.ContainsAny(line, "█▀") {
			for _, half := range []*strings.Replacer{strings.NewReplacer("█", "0", "▀", "0", "▄", "1", " ", "1"), strings.NewReplacer("█", "0", "▀", "1", "▄", "0", " ", "1")} {
				for range dot {
					rows = append(rows, strings.NewReplacer("0", strings.Repeat("0", dot), "1", strings.Repeat("1", dot)).Replace(half.Replace(line)))
				}
			}
		}
	}
	if len(rows) == 0 {
		t.Fatalf("there is no code in %s", screen)
	}
	card := scan(t, c.write("screen.pbm", fmt.Sprintf("P1 %d %d\n%s\n", len(rows[0]), len(rows), strings.Join(rows, "\n"))))
	check(t, contains(screen, strings.ReplaceAll(card, "\n", "\r\n")))
	check(t, contains([]byte(card), "Endpoint = "+routerAddr))
}
