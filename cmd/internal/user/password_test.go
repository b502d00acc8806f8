package user

import (
	"net"
	"os"
	"testing"
)

func TestAProxyBeyondLoopbackKeepsOnePassword(t *testing.T) {
	dir, everywhere := t.TempDir(), &net.TCPAddr{IP: net.IPv6unspecified}
	if password, err := proxyPassword(dir, &net.TCPAddr{IP: net.IPv6loopback}); password != "" || err != nil {
		t.Errorf("on loopback it has %q: %v", password, err)
	}
	first, err := proxyPassword(dir, everywhere)
	if again, _ := proxyPassword(dir, everywhere); len(first) != 16 || again != first {
		t.Errorf("it had %q, and then %q: %v", first, again, err)
	}
	for written, want := range map[string]string{
		"correct horse\n": "correct horse", "\ufeffcorrect horse \r\n\r\n": "correct horse",
		"\xff\xfea\x00b\x00c\x00d\x00e\x00f\x00g\x00h\x00i\x00j\x00k\x00l\x00\r\x00\n\x00": "abcdefghijkl", // by PowerShell
		"": "", "\n": "", "short": "", "first of two\nlines of text": "", "пароль для семьи": "",
	} {
		os.WriteFile(passwordFile(dir), []byte(written), 0o600)
		if got, err := proxyPassword(dir, everywhere); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gave %q: %v", written, got, err)
		}
	}
}
