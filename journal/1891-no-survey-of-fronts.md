# 1891: No survey of fronts (bugs 441 and 1448)

A model's reading of the code found [441](1161-what-a-prober-and-a-survey-give-away.md): before it paid, a client sent its front bytes in no known protocol, and tried port 8443, which showed the border who uses Hopscotch. [1448](1448-borders-that-spare-fronts.md) is that the result was wrong under a border that spares fronts, so vouchers were wasted.

**Cause.** To learn whether a line passes what no browser sends, one must send that. And what passes to a front says nothing certain of a relay.

**Fix.** The probes are gone. Every client says that its line is strict, until its own relays have shown that `tls` is blocked. The question to STUN servers stays, since browsers ask it too.

| other option | why not |
|---|---|
| Probe only after a `tls` relay has failed | A censor then marks a relay's users by blocking it |
| Ask for another carrier at the first or second move | A strict line would waste a voucher at every block, or whenever a fresh relay is blocked already, against D77 |

**Cost.** Under a border that blocks all `tls` relays and passes others, a newcomer pays for three useless relays, where it paid for at most one: that is open bug 1892. No client that keeps unmarked can tell that border from a strict one that has blocked those addresses. The wallet's log of failures keeps it from paying that again for 28 days; if it moves to a strict line meanwhile, that costs one voucher.

People gather on the `tls` relays at port 443, and the others are mostly a reserve. The model's runs in 1161 put the same share of relays in the censor's hands, and 315 users on a relay at the 99th percentile in place of 277, when only 14% of relays are on `tls`. They were not repeated.

**Tests.** `TestAClientSendsAFrontNothingThatABrowserWouldNot` and a third border in `TestAStrictLineCostsOnePuzzleForEachRelay`, on real processes. `TestALineThatBlocksTLSIsRemembered`.
