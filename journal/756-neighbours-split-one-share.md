# 756: Bug 256, users of one provider split one share of a relay at its cap, and pay to leave (open)

**How it showed.** A sound relay with `--max-rate 160KB` had the 19 users that this bears, and all downloaded. Nine were in one /16. All nine paid to move within 75 s, and none of the other ten (D18). In a second run five did. With each in a /16 of its own, none did.

**Found by** a tester of the fix of [bug 229](729-a-fair-share-seems-a-stall.md), on real processes on a busy machine.

**Cause.** The council allows 8 KiB a second for each user, but a relay shares its rate by /16 first. Those nine had 1.6 kB/s each, and under about 2 kB/s still counts as a stall.

**Test.** `TestBugUsersOfOneProviderPayToLeaveARelayAtItsCap`, which is expected to fail in some runs. It gives one client that share, and fails about half the time.

**Not tried.** Sharing by address would let one network take a relay's whole rate. More patience would let a hostile relay keep its users on a trickle.
