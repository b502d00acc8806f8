# 1772: Names after a kill and a reload

An independent model's test of the latest fixes found it. After a kill and `nft flush ruleset`, DNS left for link-local and listed IPv6 resolvers, and over IPv4 from sockets that name an interface. Status said that the routes held.

**Cause.** The fix for [1254](1254-a-reload-after-a-kill.md) relied on routes. When an IPv4 lookup fails for a socket that names its interface, Linux takes the target to be on that link and sends all the same. No route can stop that.

**Fix.** Each way out gets a seal: a `tc` filter on the frames that leave, which passes only marked packets, DHCP, neighbour discovery and what is not IP. It outlives the process and a flush. Status reads the seals, and says that DNS leaks if only the routes are whole.

A table with nftables' `owner` flag was considered: it resists a flush only while its process lives.

**Cost.** The kernel needs `clsact` and `cls_bpf`, and `--tun` refuses a line that has the older `ingress` qdisc. While the firewall is missing, listed networks are cut off too. An interface that appears after both the kill and the flush has only the routes, and status says so.

**Test.** `TestNoNameLeaksAfterAKillAndAReload`, `TestTheTUNLeavesOthersFiltersAsTheyWere`.
