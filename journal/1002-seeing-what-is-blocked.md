# 1002: Seeing what is blocked

While users were shut out in five ways, every server said `ok`. No metric had a carrier, a front, bytes or a version.

## Carriers

Servers already see both halves, so clients report nothing. A portal counts the connections that come through each carrier. A member counts those who ask about a relay while its portal says that it serves.

`BlockingWave` counted paid moves, and so missed everyone who had no voucher, or for whom no relay was left. It now uses the second count, less its average over the last day, since shaky lines add to it too.
In the test, 72 people are cut off on the fake clock, and `promtool` runs the shipped rule on what the member published. It fires for a block, and not when the same relays die.

## Fronts

Only a client knows that a front failed.

- **Telling the portal, through the tunnel,** looks anonymous. But a hostile gateway can give one address a front of its own, or fail its fronts in a pattern. The report would then tie that address to a session. Rejected.
- **Telling any gateway about all of them** would show it which other gateways a client keeps. Rejected.
- **Telling each gateway about its own fronts,** on the direct connection that has just worked, shows it little that it does not know. It costs no request. It goes in the query, since the shipped front passes no header. Chosen.

So a gateway whose fronts are all blocked hears no failures. Its successes fall to nothing.

Not built: clients' versions and providers. Each would help to tell people apart.
