# Runs that prove nothing: a late start, a slow flood, a failed link

## A run that begins too soon

The rules take it that every relay is registered at time zero, and nothing made sure. This is the population of
`brief/overload.toml` with its council starved, for 25 s with no crowd, on a machine whose load was about 100:

| | relays not ready at time zero | `recovery` violations | the last, at |
|---|---|---|---|
| 9e95291, its own warm-up of 13.5 s | 587 | 65 of 438 | 12.9 s |
| 9e95291, a warm-up of 5 s | 985 | 138 of 437 | 16.6 s |
| with this change | 702, then 102, then none | 0 of 458 | |

These are the same violation as the 182 of [071](071-the-gateway-holds-back-the-crowd.md), in the same world, and of the same order. That is very
likely their cause, but that history is lost, so it cannot be shown. A first try, with 39 of 75 relays late behind a starved
council, gave none: they must be seconds late, not just late.

The checker now voids such a run, from the history. Waiting in place is not possible, since time zero is in the first
roster. So a run on one machine founds the network again with twice the warm-up, up to twice: above, 14, 29 and 58 s.

## A flood that falls behind

In `floods`, at a load of about 60, the one sender skipped 31,022 of 99,900 messages at the gateways, and none at the other
roles. It used three cores, and reached its limit of 6,000 messages under way.

The guess was that sealing and signing were the cost. In a profile of junk for gateways they were 7%, and the TLS handshake
62%. Half of that needs the server's answer, and the rest cannot be kept ready without a TLS client of our own: not tried. So junk
is now prepared from 10 s ahead, but what mends it is more senders: as many processes as the rate needs even if the target holds
every message for the full 10 s, which here is five. Between them they hold the same 10,000 idle connections. At a load of
100 and more, all 499,500 messages went on time, in one run. They took 360 s of processor time, where 468,478 had taken 335 s,
so **the sender is no cheaper**. A message begun a second late now counts as skipped; before, it counted as sent.

## A link that fails for real

Machines now probe one another by UDP ([live-runs.md](../docs/testing.md)). Two choices keep that from excusing too much.
A probe is lost only if it is never answered, because a time limit would turn overload into an excuse. And a failed link is laid
to one end, because with both blamed one bad machine would make every portal count as failing.
`TestARealLinkFailureIsLogged` cuts off one of three network namespaces with nftables for 40 s. That run had no
violation, and 20 of P1 with the failure left out of its log. (A cut of 20 s was logged too, but did no harm.) It has not run on real machines. A
machine that is frozen until its socket's buffer fills looks like a failed link.

## A test that failed once

`TestClosedCarrierIsFreed` had nothing to do with `-cover`: alone it passed 300 times of 300 with it. With 4,000 other timers
running it hung. A WebSocket's stopped deadline timers refer to its socket, and the runtime drops stopped timers only when they
are a quarter of a processor's. That is bounded, and no leak. Cutting the carrier's reference to its socket would have made the test
pass even with the leak that it guards against, so the test makes the runtime purge instead (de9d328). It then passed 20 of 20 beside
those timers, and still fails without the fix of 1762b84.
