package proxy

import (
	"net/netip"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// Domain returns what a site's names or addresses have in common, of which it can make any number for nothing.
func Domain(name string) string {
	if ip, err := netip.ParseAddr(name); err == nil {
		return netip.PrefixFrom(ip.Unmap(), min(ip.Unmap().BitLen(), 48)).Masked().String()
	}
	name = strings.ToLower(strings.TrimSuffix(name, "."))
	if registered, err := publicsuffix.EffectiveTLDPlusOne(name); err == nil {
		return registered
	}
	return name
}
