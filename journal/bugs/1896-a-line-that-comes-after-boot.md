# 1896: A line that comes after boot

An independent model's test of the fix for [1404](1404-without-the-firewall.md) found it. After a restart and `nft flush ruleset`, root's `curl --interface` got out by a virtual line.

**Cause.** `tun-hold` runs before there are routes, so it seals only the hardware that is there.

**Fix.** The unit still shuts the machine before the network comes up. It then runs `tun-hold --follow`, which seals new lines as `--tun` does. That rests while `--tun` runs, and ends once the firewall, routes and rules have all gone. It looks again after sealing, so it leaves no seal behind a `tun-off`. Sealing every virtual interface was rejected, since that would cut off guests.

**Cost.** One more process until then. As under `--tun`, a new line has only the firewall and the routes for up to a second.

**Test.** `TestAVirtualLineIsSealedAfterARestart`. systemd and the restart are imitated.
