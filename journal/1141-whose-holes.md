# 1141. Whose holes? (bug 420)

**Problem.** A relay opens 100 holes a second, since each takes a place in its volunteer's router. A call shows only that its sender has the home's secret, and it may name any address.
So one member can take them all. The portal's own calls are spared, so it vouches for the relay. The others get no receipt, and pay at the bound on doubt.

**How far it goes.** It reveals no relay, and ends no connection. A censor with that identity could block the relay, and cost the same vouchers. What it gains is 5 minutes on the lifeline in place of 10 s.

The fourth of these was built and undone, with addresses kept as secret hashes. Through a flood, an address that had connected before got its hole. A first call was still refused, so the marked test still failed. The rest were only reasoned.

| design | why not |
|---|---|
| The portal's calls fail with the rest, so that the home gets a free successor | The flooder is shown that too. It would learn five relays for a few kilobytes a second, and then the others would pay all the same |
| Share the holes by the address that is named | The flooder invents addresses, in its neighbours' own providers |
| Gateways share calls by their source | Behind a front, a gateway sees only the front |
| Keep holes for addresses that have connected before | The relay would hold its users' addresses after they have gone. It helps no newcomer, and nobody after a restart or a change of address |
| A cookie in the hole's datagram, which proves the address in later calls | The relay holds nothing, but it helps the same few |
| Work in each call | What a relay can check 10,000 times a second, a graphics card does far faster than a hundred phones |
| The identity signs each call | This would work. But an untrusted relay could then follow a person from one address to the next |

What should work is an anonymous token for each call, of which an identity can draw only so many. That is a new issuer and a new format. So this is a bug, and no limit.

It was later fixed with the lifeline's pass: see [5560](5560-counting-calls-by-a-pass.md).
