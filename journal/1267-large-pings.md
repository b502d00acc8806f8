# 1267: Large pings

An independent model's test of the client found it. Under `--tun`, a large IPv6 ping is answered for any address.

**Open.** The filter misses fragments. A fix was drafted but not tested: drop the stack's ICMP as it is written.

**Test.** `TestNoPingIsAnsweredHoweverLarge`.
