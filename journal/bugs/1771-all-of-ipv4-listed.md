# 1771: All of IPv4 listed

An independent model's test of the latest fixes found it. `--direct ::ffff:0:0/96`, which lists of reserved networks contain, sent all of IPv4 past the tunnel.

**Cause.** Since 54931d58 a mapped network is read as the IPv4 network within it, here 0.0.0.0/0.

**Fix.** A mapped network wider than one /8 is refused, with the reason. Ignoring it would hide a mistake.

**Test.** `TestNoReservedNetworkOfIPv6ListsIPv4`.
