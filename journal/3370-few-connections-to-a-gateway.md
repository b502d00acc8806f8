# 3370: Few connections to a gateway, and a CDN's own `Retry-After` (bugs 2429 and 2431)

## Waiting requests kept the rest out

Each portal keeps a request open at each gateway, and each person who is cut off a question, for 5 s. So a CDN with 200 connections passed 40 questions a second, where one gateway's share of a wave is 3,000 people.

| option | verdict |
|---|---|
| End the oldest questions, with an answer that means "no news" | Not built. Every wave has a plateau that looks like a limit, and each repeat would cost the members a question. It needs a new case in the rule for paying, too |
| Park the request, and know its repeat by its hash | Not built. A second attempt with the same bytes would get the first one's reply, and bracket the members' time wrongly |
| **Park it, and give its sender a claim** | Chosen. The work goes on, so the servers behind do nothing more. It is all in the transport, and covers lookups, calls and portals alike. [The lifeline's way](2320-few-connections-to-the-origin.md) to find a ceiling is reused unchanged |
| Also remember the highest number for 30 s, so that the portals' flat number is not taken for a ceiling | Built, and dropped before it was committed. Calm claims fell only from 4.1 to 2.8 a second, and one miscounted connection would have hidden a real ceiling for a minute |

On the fake clock, with 100 ms to the gateway. Each person makes four requests, of which one is held for 4 s. The figures are the seconds that those took beyond the servers' own time, of which 0.4 are the round trips: for the median person, and the slowest. "Before" is one run, and "after" the median of 60.

| connections, portals, people | refused: before | after | queued: before | after |
|---|---|---|---|---|
| 16, 1, 48 | 5.0, 12.0 | 0.9, 2.8 | 8.1, 10.6 | 0.8, 1.3 |
| 16, 16, 20 | 11.5, 42.4 | 1.2, 2.7 | 9.1, 11.0 | 0.9, 1.2 |
| 16, 32, 20 | 16.9, 43.3 | 1.0, 2.9 | 27.4, 28.5 | 0.8, 1.4 |
| 200, 48, 1,000 | 13.1, 24.1 | 1.7, 5.3 | 18.4, 19.0 | 1.1, 2.0 |

**It costs** requests. Behind those limits there are three or four times as many as people make. With no limit, 48 portals and six clients' requests a second, it makes four claims a second, which is 35 cents a day for a gateway. A wave of 3,000 then makes 1,300 claims beside its 12,000 requests, and its slowest person lost 0.2 s in the worst of 60 runs.
A portal that is between two claims hears of a call up to 0.4 s late. A gateway that clients reach directly parks nothing.

## A wait that was believed at once

A CDN that lacks a connection may ask for any wait, and so may one that bans. Only Varnish's 5 s were doubted. Now a front's 429 is, and any page for 503. A server's own refusal has no body, and is believed at once, as is any other status.
[2872](2872-a-wave-at-the-doors.md) feared pressing a CDN that means it. That is bounded: by the pauses, about 16 requests in 5 s for each ban, which is fewer than a person in a call makes. The same doubt now covers gateways, where a refusal cost the stated time and now costs 2 s.
If a CDN replaces the body of a busy server's 503 with a page, that is doubted too.

## A test that had passed because of the bug

`TestAWaveBehindACDNWithEveryLimitHasTrafficWithin8Seconds` blocks every relay, and has 48 people load three pages on the lifeline. With parking its third page took 10 to 21 s.
Before, the clogged gateway had slowed their moves. Now all had moved twice by then, and begun puzzles of 16 times the effort: about 100 threads wanted the three cores that the servers ran on too.
Its puzzles are now the cheapest. Its people, limits and deadlines are the same, and it has a third CDN, which refuses with 429 and asks for 10 s. In one run the slowest page took 4.0 s behind Varnish, 2.2 s behind HAProxy and 3.5 s behind the third. The code from before took 24.6 s behind that one.

One case takes 2 to 2.8 cores, over half of that for its clients. So its cases now run one at a time: two at once on three cores took 11 s before, and 20 and 22 s after. **Its margin is still thin on a full machine.** On three cores of a host with over 200 runnable threads, four more cases took 3.3, 4.9, 6.1 and 8.1 s at most, and the last of those is a failure.

**Tests.** `TestPortalsAndAWaveAreServedThroughFewConnections`, `TestAFrontWithNoLimitCostsFewClaims`, `TestMoreRequestsWaitAtAGatewayThanItsFrontHasConnections`, and `TestACrowdIsServedThroughFewConnections`, whose CDN now asks for 10 s.
