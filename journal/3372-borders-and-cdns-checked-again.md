# 3372: Borders and CDNs, checked again

The nine cases that first showed the faults of [2301](2301-a-bad-way-spoils-a-good-one.md) and [2320](2320-few-connections-to-the-origin.md) to [2322](2322-a-route-that-is-not-in-use.md) were run twice on real processes, after [3370](3370-few-connections-to-a-gateway.md). None showed its fault.
Their rig needed two changes. It wanted `/healthz` to be just `ok`, which a new portal now follows with a warning. And one control demanded a stall of over a second.

| case | result |
|---|---|
| A banned name, whose penalty falls on its neighbour | A page after 23 and 30 s. With no penalty, 0.4 s |
| A front's first address stalls | A page after 1.2 s |
| The roster's front leaves its CDN, and the council restarts | A page after 6.3 s |
| A lifeline refuses with 421, or 503 | A page within 1.3 s. Its `/healthz` still said `ok` a few seconds after the 503s began |
| `udp` is blocked one way | Downloads stood for 2.6 s in one run, beside 0.5 s with both ways blocked; in the other for 1.4 s, beside 1.3 |
| An unused IPv6 route or address changes | No stall of over 2 s |
| 20 people on 16 connections to a lifeline | All had a later page within 3 s |
| Bodies of 8 KB at most | The upload arrived, and nothing was refused |
| A router grants another port | The relay enrolled |

## What is not so

- **A bad way can still hide a good one:** bugs 2421, 2423 and 2424. A lifeline has no reserve of domains (2427), and no commercial CDN has been tried (2430).
- **Bug 440.** A scanner fares as at Caddy 2.11.2, but a border that has read the name in a hello still needs only 708 bytes. Nothing was built. Each option in [1161](1161-what-a-prober-and-a-survey-give-away.md) and [2280](2280-a-name-that-no-scanner-has.md) only raises that price, since a relay must bound what strangers cost it and Caddy does not. The same border can also see that the name does not resolve to the address.
- **Bug 3145** now gives a warning, and no more. More places for waiting requests would pass its test, and fail against a censor with more networks. Servers need a budget of their own, and so must sign their requests.

**A gateway behind any proxy may park.** The independent checker's lying front is one, and an honest answer could have passed it inside a claim. It now fetches claims itself before it tampers, and its scenario passed. The independent client makes no claims.
