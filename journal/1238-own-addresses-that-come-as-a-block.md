# 1238: own addresses that come as a block

**Found** by an independent model's check against outside systems. With a /29 on `lo`, clients reached a firewalled port.

**Cause.** The exit knew only the addresses that interfaces list.

**Fix,** in part. It hides the whole of each IPv4 prefix on loopback.

**Open:** `ip route add local`. Asking the kernel for the route would cover that, but the test networks make their whole internet in this way, and must first be rebuilt.

**Test.** `TestTheExitHidesABlockOnLoopback`; `TestTheExitHidesABlockThatIsRoutedLocally` is marked.
