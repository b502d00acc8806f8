# 4360: a relay behind NAT could not reach a far sibling (also 4417)

**Found** in [3120](3120-trying-to-break-quick-verdicts.md): with a sibling 0.84 s away it lost its seat in 9 worlds of 12, even with 20 s.

**Cause.** That entry took it for a race with the verdict, and looked for a way to ask the sibling. But seven such round trips are 6 s. The enroller and the ingress shared one timeout of 4 s, and need five round trips between them, so each attempt failed and no patience would have done.

**Fix.** Each has its own timeout. By arithmetic a round trip of 1.3 s now fits. An attempt at a portal that takes the application and then hangs can last 8 s, while others are tried beside it.

**Test.** `TestARelayBehindNATHasTimeToReachASiblingASecondAway`.
