package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/hopscotch/internal/testbed/tier"
)

// A tab is one of Chromium's.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	flags := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("accept-lang", "fa-IR"), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, flags...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return tab{t, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

// run runs a script, again if it fails, as it does while the page is being replaced.
func (b tab) run(script, want string) (result string) {
	b.t.Helper()
	eventually(b.t, "the page has "+want, func() (err error) {
		if result, err = chromedp.Run(b.ctx, chromedp.Evaluate[string](script)); err != nil {
			return err
		}
		return contains([]byte(result), want)
	})
	return result
}

func (b tab) shows(text string) string {
	b.t.Helper()
	return b.run(`document.readyState == "complete" ? document.body.innerText : ""`, text)
}

// click presses a button once, or follows a link, and waits until the page shows some text.
func (b tab) click(selector, text string) string {
	b.t.Helper()
	b.run(fmt.Sprintf(`document.querySelector(%q).click(); "pressed"`, selector), "pressed")
	return b.shows(text)
}

// picture saves a screenshot, which "go test -artifacts" keeps.
func (b tab) picture(name string) (file string) {
	var png []byte
	eventually(b.t, "the page stands still", func() (err error) {
		png, err = chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		return err
	})
	file = filepath.Join(b.t.ArtifactDir(), name+".png")
	check(b.t, os.WriteFile(file, png, 0o600))
	return file
}

func TestAPersonConnectsAndInvitesAFriendOnThePage(t *testing.T) {
	need(t, "chromium")
	need(t, "zbarimg")
	n, home := startDemo(t), t.TempDir()
	check(t, os.Symlink("/usr/bin/true", filepath.Join(home, "xdg-open")))
	b := openTab(t)
	b.do(chromedp.EmulateViewport(900, 1000))
	app := spawn(t, filepath.Join(home, "log"), []string{"HOME=" + home, "XDG_CONFIG_HOME=" + home, "PATH=" + home, "HOPSCOTCH_SOCKS=127.77.0.1:0"}, binary(t, "page"))
	var leads []string
	eventually(t, "a file leads the browser to the page", func() error {
		leads, _ = filepath.Glob(filepath.Join(home, "*.html"))
		text, _ := os.ReadFile(strings.Join(leads, ""))
		return contains(text, "http://127.0.0.1")
	})
	if info, err := os.Stat(leads[0]); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatal("other users can read the page's secret: ", err)
	}
	chromedp.Do(b.ctx, chromedp.Navigate("file://"+leads[0])) // It is left at once, which may count as an error.
	b.shows("ترجمهٔ ماشینی")
	b.picture("start-fa")

	b.click("a[lang=ru]", "машинный перевод")
	link := n.link()
	b.do(chromedp.SetValue("textarea", link[:len(link)-5]))
	b.click("[value=connect]", "Ссылка повреждена")
	b.run(`document.querySelector("textarea").value`, link[:len(link)-5])
	b.picture("error-ru")

	b.do(chromedp.SetValue("textarea", "hopscotch-relay://abc"))
	b.click("a[lang=en]", "Not connected")
	b.run(`document.querySelector("textarea").value`, "hopscotch-relay://abc")
	b.click("[value=connect]", "That link is for volunteers")
	b.do(chromedp.SetValue("textarea", "سلام \u200f"+link+"\u200e.\n"))
	text := b.click("[value=connect]", "Invite a friend")
	n.browse(&member{Addrs: map[string]string{"socks": regexp.MustCompile(`127\.77\.0\.1:\d+`).FindString(text)}})

	// Another site cannot press a button, even if it has learnt the secret.
	page := b.run("location.href", "?lang=en")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><form method="post" action="%s"><button name="do" value="quit">Win</button></form>`, page)
	}))
	defer site.Close()
	b.run(fmt.Sprintf(`if (!window.left && location.origin != %q) window.left = location = %[1]q; location.origin`, site.URL), site.URL)
	b.click("button", "ERR_")
	b.do(chromedp.Navigate(page))

	b.click("a[lang=zh]", "邀请朋友")
	b.click("[value=invite]", "给一位朋友的邀请")
	invitation := b.run(`document.querySelector("textarea").value`, "hopscotch-invite://")
	scanned, _ := exec.Command("zbarimg", "--quiet", "--nodbus", b.picture("invitation-zh")).Output()
	check(t, contains(scanned, invitation))
	n.browse(n.newcomer(invitation))
	b.click("[value=dismiss]", "邀请朋友")
	b.click("[value=again]", "可能已被使用")
	b.click("[value=dismiss]", "邀请朋友")

	b.click("[value=disconnect]", "未连接")
	if conn, err := net.Dial("tcp", regexp.MustCompile(`127\.77\.0\.1:\d+`).FindString(text)); err == nil {
		conn.Close()
		t.Error("the proxy is still open")
	}
	b.do(chromedp.SetValue("textarea", " "))
	b.click("[value=connect]", "邀请朋友") // with the saved identity
	b.click("[value=disconnect]", "未连接")
	b.click("[value=quit]", "已停止")
	<-app.exited
	if left, _ := filepath.Glob(filepath.Join(home, "*.html")); len(left) > 0 || !app.ProcessState.Success() || contains(read(t, home, "log"), link[20:60]) == nil {
		t.Errorf("it left %v, ended with %v, or logged the link", left, app.ProcessState)
	}
}

func TestThePageFollowsTheClientAndDisturbsNothing(t *testing.T) {
	tier.Timed(t)
	need(t, "chromium")
	n, home := newNetwork(t), t.TempDir()
	n.env = append(n.env, withAllowance)
	n.start()
	check(t, os.Symlink("/usr/bin/true", filepath.Join(home, "xdg-open")))
	check(t, os.Symlink("/usr/bin/false", filepath.Join(home, "firefox")))
	me := &member{Dir: filepath.Join(home, "client")}
	app := spawn(t, filepath.Join(home, "log"), []string{"HOME=" + home, "PATH=" + home}, binary(t, "page"), "page", "--socks", "127.77.0.2:0", "--dir", me.Dir)
	eventually(t, "there is a page", func() error { return contains(read(t, home, "log"), "http://") })
	b := openTab(t)
	b.do(chromedp.EmulateViewport(360, 1400), chromedp.Navigate(string(read(t, me.Dir, "status-page"))))
	b.do(chromedp.SetValue("textarea", n.link()))
	b.click("[value=connect]", "دعوت از یک دوست")
	b.click("[value=invite]", "کپی")
	b.run(`"spills: " + (document.documentElement.scrollWidth > innerWidth)`, "spills: false")
	b.picture("narrow-fa")
	b.click("a[lang=en]", "Connected.")
	n.awaitPass(me)

	// lag returns how long after a change the page shows it.
	lag := func(text string) time.Duration {
		began := time.Now()
		b.shows(text)
		t.Logf("the page said %q after %v", text, time.Since(began).Round(10*time.Millisecond))
		return time.Since(began)
	}
	const touched = `[window.same, getSelection(), document.activeElement.value, document.querySelector("input").value].join()`
	b.do(chromedp.SetValue("input", "half typed"))
	b.run(`window.same = "same"; document.querySelector("[value=browse-firefox]").focus(); getSelection().selectAllChildren(
		[...document.querySelectorAll("bdi")].find(figure => figure.innerText.startsWith("127."))); `+touched, "same,127.77.0.2:")
	before := b.run(touched, ",browse-firefox,half typed")
	n.kill(n.all("relay")...)
	eventually(t, "the client is on the lifeline", func() error { return contains(read(t, me.Dir, "status.json"), `"lifeline":true`) })
	if lag("You are on the lifeline") > time.Second {
		t.Error("that is over a second")
	}
	check(t, contains([]byte(b.shows("An invitation for one friend")), "Open Firefox"))
	if after := b.run(touched, ""); after != before {
		t.Errorf("the page, its selection, its focus and its text were %q, and are %q", before, after)
	}
	b.click("a[lang=fa]", "مگابایت از حجم خط اضطراری")
	b.click("[value=dismiss]", "نمایش آخرین")
	b.picture("outage-fa")
	b.click("a[lang=en]", "You have had no relay for")

	app.Process.Signal(syscall.SIGSTOP)
	b.shows("does not answer")
	app.Process.Signal(syscall.SIGCONT)
	b.shows("Open Firefox")
	app.Process.Kill()
	if lag("has stopped") > time.Second {
		t.Error("that is over a second")
	}
	// Another program that takes the port is not believed.
	<-app.exited
	ln, err := net.Listen("tcp", b.run("location.host", ":"))
	check(t, err)
	defer ln.Close()
	var asked atomic.Int32
	go http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		fmt.Fprint(w, "<main><h1>Connected.</h1></main>")
	}))
	if !holdsWithin(patience, func() bool { return asked.Load() > 1 }) || strings.Contains(b.shows("has stopped"), "Connected") {
		t.Error("the page stopped asking, or believed a stranger")
	}
}
