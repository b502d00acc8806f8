# 3520: Trying to break claims, the grace and the plain way (bugs 3520 to 3523)

This is a check of [3370](3370-few-connections-to-a-gateway.md), [3280](3280-late-gateways-were-asked-twice.md) and [3371](3371-a-bad-line-is-no-reason-to-drop-tls.md), by someone who wrote none of them. All four faults were found by reading, and then shown by a test.

## Fixed

**3520: a stranger could have everyone's parked replies dropped.** Replies shared 32 MiB, first come first served, and the newest was dropped. Someone who never claims pays for no download, and 16,384 replies of 2 KB fill that. The same requests took every place, after which nobody else was parked.
Anyone can be parked, even at a gateway with no front, by sending `X-Forwarded-For`. Places and bytes are now one pool of 64 MiB, in which the sender with the most loses one. Senders are told apart as at the front door.

| option | verdict |
|---|---|
| Park nothing once half the bytes are taken | Not built. Replies come after the parking, and the stranger would still stop all parking |
| Drop the largest reply | Not built. Many small ones would then push out lookups and homes |
| **Share by sender** | Chosen. It replaces the lot's own counting |

**3521: a claim lasted 5 s, which a slow line misses every time.** On a line that freezes, a connection is left after 9,000 bytes, so the claim often needs a new one: three round trips and the pause. That is too late from a round trip of 1.6 s, or of 1 s with two lost packets. The request was then sent again, to be parked again.
A claim now lasts 20 s. An abandoned request can therefore run to its own deadline, at most 10 s, and not for 5.

## Open

**3522: two guards can renew the grace.** The first stays silent, and the second answers just before a third would be asked. A hedge that wins gives the allowance back, and they change places. Four requests took 11.4 s, where the rule before the grace allows them 0.9 s each.
They must still answer, so nobody is locked out. Not giving it back when the two guards only swap would mend this, but also changes honest waves, and there was no time to measure those.

**3523: behind a proxy, no council means no plain way.** The client cannot tell that from an outage behind a proxy that answers early. To guess wrongly shows a relay to the border, which harms all its people for good, so the order of the promises favours waiting.
But it is a bug and not a limit. An honest proxy could be told from an early one by a dial that must fail, and the rule also holds when a gateway answers and only the council is down. The person can run without the proxy. It had neither a row nor a line in the changelog.

## What held

| tried | result |
|---|---|
| The council carries out a move, and for 45 s every claim is lost. That is what a restart, a theft or a replay looks like to the client | One payment and a relay, in 20 worlds of 20: `TestAMoveWhoseClaimsAreLostIsPaidForOnce` |
| A scratch build whose gateways park every waiting request after 25 ms, with the fixes above | Twelve tests of the testbed passed, once each. They cover frozen and very slow lines, relays behind NAT, blocked gateways and passing faults |
| The wave behind three CDNs, on real processes and three cores, with the fixes | It passed, in one run. The slowest pages took 5.6, 5.3 and 2.4 s |

These were only read:

- **Time and hedging** run from the first request, and no claim restarts them. So parking can only widen a clock's bracket, and cannot put a hedge off.
- **A stolen claim** gives a sealed reply, which the front would have carried anyway.
- **Linking.** A claim is random, and goes by the same path as its request: direct, or through the tunnel. If the network changes between the two, the gateway can link both addresses, as it could when the request was sent again.
- **Clients of bb53a529** take a parked reply for "busy". Rosters and releases are never parked.
- **A dead gateway behind a live CDN** costs the 2 s of grace only if the CDN is silent, and then loses its place.
- **A refused claim** is repeated every 0.2 to 0.4 s whatever wait was asked, for up to 10 s. So a ban can cost about 33 more requests for each parked one, which 3370's count leaves out. It is bounded, and was left.
- **Bug 3402** was not fixed in the carrier. A hello with no name is refused as before, so P8 stands where bug 440 left it.

**Changed tests** that were compared with fee3cec7: those of `gatewayhttp`, `lifelinehttp`, `schedule` and `discover`, the client's `plain_test.go`, and the CDN's wave. None has a looser limit. The wave's load is lighter, as 3370 says. `TestWhatIsParkedIsBounded` now checks the pool's 64 MiB, and that its places match the replies kept.

**Not tried:** a flood, or a gateway killed between a request and its claim, on real processes; real programs of bb53a529 against a gateway that parks; strangers in many networks, who get a share for each.
