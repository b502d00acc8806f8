# 1233: a closed port showed a relay to every portal

**Found** by an independent model's test of the guards on who may learn what. A default volunteer behind NAT applied at all 8 portals.

**Cause.** The answer "unreachable" sent the relay on to the next enroller.

**Fix.** It keeps to the enroller that answered, and asks a second only once every door has had its time. Asking the date and seeking lost grants keep to its circle too: see journal 1234.

**Cost.** An enroller that cannot call out may put a relay with an open port on `punch`. With no disk and no council, a relay finds its grants only within its circle.

**Test.** `TestARelayWithNoOpenPortAppliesAtOnePortal`.

**Fixed only in part.** An independent model's test of the fix still had a relay show its address to every portal: when all portals restarted together, and with a wrong `--advertise` or a firewall that rejects the ingresses. It also found that the fix causes bug 1641: if two of three enrollers cannot call back, the third is never asked. No test shows these yet.
