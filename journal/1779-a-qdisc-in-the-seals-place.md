# 1779: A qdisc in the seal's place

An independent model's test of the fix for [1772](1772-names-after-a-reload.md) found it. If a traffic shaper replaces a line's `clsact` qdisc with `ingress` after `--tun` has started, the seal cannot be put back. Bridged guests then pass, and after a kill and a flush so do bound programs.

**Open.** An interface can have only one of the two. The log and status [say so](1778-a-filter-before-the-seal.md). Deleting the shaper's setup was rejected. A netdev chain in nftables would hold the guests while the client runs, and was not tried.

**Test.** `TestALineWithAnIngressQdiscStaysClosed`.
