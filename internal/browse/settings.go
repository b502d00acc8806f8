package browse

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed user.js
var firefoxSettings string

// chromiumFlags serve Chrome and Edge too. Journal 2990 says what each was seen to stop.
var chromiumFlags = []string{
	// Ways around the proxy: addresses that it would skip, names, calls, QUIC, and multicast.
	"--proxy-bypass-list=<-loopback>",
	"--host-resolver-rules=MAP * ^NOTFOUND, EXCLUDE 127.0.0.1", // With ~NOTFOUND, that word is looked up by multicast.
	"--webrtc-ip-handling-policy=disable_non_proxied_udp",
	"--disable-quic",
	"--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns,DialMediaRouteProvider,DnsOverHttps,OptimizationHints,AutofillServerCommunication,msImplicitSignin",
	// A guest's visits never reach the disk, and it has no extensions, which could change the proxy.
	"--guest", "--disable-extensions", "--disable-sync",
	// What it fetches unasked would use up the lifeline's allowance.
	"--disable-background-networking", "--disable-component-update", "--disable-breakpad",
	// Questions and notices. Without --test-type, a bar says that the rule for names is unsafe.
	"--no-first-run", "--no-default-browser-check", "--disable-search-engine-choice-screen", "--password-store=basic", "--use-mock-keychain", "--test-type",
}

// newProfile makes a folder for one run of the browser, whose proxy is at a port of 127.0.0.1.
func (b browser) newProfile(port int) (string, error) {
	if err := os.MkdirAll(b.profiles, 0o700); err != nil {
		return "", err
	}
	profile, err := os.MkdirTemp(b.profiles, "")
	if err != nil || b.id != "firefox" {
		return profile, err
	}
	settings := fmt.Appendf([]byte(firefoxSettings), "user_pref(\"network.proxy.socks_port\", %d);\n", port)
	return profile, os.WriteFile(filepath.Join(profile, "user.js"), settings, 0o600)
}

func (b browser) arguments(profile string, port int, url string) []string {
	if b.id == "firefox" { // Without --no-remote it may hand the address to a Firefox that is already open.
		return slices.Concat(b.command, []string{"--no-remote", "--profile", profile, url})
	}
	return slices.Concat(b.command, chromiumFlags, []string{fmt.Sprint("--proxy-server=http://127.0.0.1:", port), "--user-data-dir=" + profile, url})
}

// environment returns this process's, without its flags, one of which may be a link. Firefox's crash reporter heeds no proxy.
// Chromium's ignores its flags, and would leave dumps that name the sites in the ordinary browser's folder.
func environment(profile string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(s string) bool { return strings.HasPrefix(s, "HOPSCOTCH_") })
	return append(inherited, "BREAKPAD_DUMP_LOCATION="+filepath.Join(profile, "crashes"), "MOZ_CRASHREPORTER_DISABLE=1", "MOZ_REMOTE_SETTINGS_DEVTOOLS=1")
}
