# 1896: A line that comes after boot

An independent model's test of the fix for [1404](1404-without-the-firewall.md) found it. After a restart and `nft flush ruleset`, root's `curl --interface` got out by a virtual line.

**Cause.** `tun-hold` runs before there are routes, so it seals only the hardware that is there.

**Open.** No fix was tried. The unit would have to keep running, and follow the lines as `--tun` does.

**Test.** `TestAVirtualLineIsSealedAfterARestart`, which is marked.
