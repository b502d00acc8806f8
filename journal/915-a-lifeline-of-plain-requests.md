# A lifeline of plain requests, which portals dial

**The problem.** A person was offline until the system had judged their relay. With the council down that was as long as the outage: `dark-wave` had a p99 of 96 s at 2c2c532b.
A second relay helps a censor who follows people, so the way out has to be public, and so has to pass a CDN.

## The stream

| option | verdict |
|---|---|
| The `web` carrier behind the front | Not built. It upgrades a connection and then sends no WebSocket frames, and a session would end with each connection that the front cuts |
| One request at a time, carrying both ways, as meek does | Not built. A write waits for the open poll, so either idle polls are frequent or typing is slow |
| KCP or QUIC in requests, as dnstt and Snowflake do | Not built. Their timers and windows would run above TCP's and below the session's, and HTTP already says which exchange failed |
| Pushes and pulls at offsets | **Chosen.** Both can be repeated, so there is no retransmission state: a failed request is sent again |

What the tests changed:

- The server first read ahead only one answer, so each pull found a quarter of a buffer: 204 KB/s at a round trip of 150 ms. Reading two ahead gives over 300 KB/s.
- Pulls of a fixed 64 KiB would be 3.6 s of silence on a line of 150 kbit/s, which the tunnel takes for a late answer. They now grow and shrink with the line; the longest silence there is under 1.5 s.
- The first request was tried only once, so a front that cut it failed the dial. It is now repeated like any other.
- The lifeline's bytes were not counted as a sign that the line works. With the gateways blocked too, the client dialled its relay so rarely that it took over a minute to move. It now takes under 12 s.

One hazard was found by reasoning. If the client named the stream, a late copy of its first request could bring a finished stream back, with other bytes at the same offsets. So the server names it.

200 seeded runs lose 15% of requests and 15% of answers, and repeat 15% up to a minute late. Forty streams run through the shipped nginx file, over HTTP/1.1 and HTTP/2, while it buffers, cuts any request after 2 s and any idle connection after 0.3 s, and is killed once. Every byte is checked. No commercial CDN was tried.

## Who dials whom

| option | verdict |
|---|---|
| The lifeline enrols as a relay | It would learn every ingress, and sits behind the same fronts as gateways |
| It dials enrollers, as portals do | It must learn them from the council and keep them on disk, and is useless after losing its disk while the council is down |
| Portals dial it from their egress | **Chosen.** It learns what a web site does, and needs only a roster. The price is one more public address, which can be flooded |

It is a role of its own, and not part of the gateway, so that bulk traffic never queues before a request for a relay. The two share their HTTPS server, `internal/server/frontdoor`.

A portal that loses power showed two mistakes. An idle uplink does not notice, so calls went there and waited; the lifeline now pings a portal that it has not just heard.
And an answer was allowed 2 s beyond the dial's time, of which a handover waits six times: a connection at the dead portal took 19.5 s to fail. A margin of 1 s did not help by itself, since the wait for that ping then counted as part of the dial. So that part is capped too.

## Yielding

The first plan put the lifelines' sessions in the portal's group that is always evicted first. But then anyone who kept a portal full could break the downloads of everyone who touched a lifeline, which would otherwise have waited safely in their relay's share.
So all lifelines have one relay's share. In a wave that is the largest, and goes first. Their handshakes always wait behind relays', and the process lowers its own priority.

## Load

One `hopscotchd lifeline` on two cores, doing its own TLS, with 4,000 clients and two stand-in portals that echo. Three runs gave about the same figures.

| | |
|---|---|
| a new client, with its TLS handshake | 3.4 ms of processor |
| 4,000 idle streams | a third of a core, and 500 MB |
| all moving 100 KB each way | 12 MB/s for each core |
| all with full buffers | 2.3 GB |
| an echo during 1,900 forged calls a second | 5 ms at the median, as without them |

In the first two runs the portals shared a process and one core with all the clients. One of them stopped reading for yamux's 10 s, its uplink closed, and its 2,000 streams ended, as a relay's would. In a process of their own none did.

## In a wave

`dark-wave` at a third of its size (2,000 people, 40 relays), on three cores, once:

| | p99 for a relay | p99 by any path |
|---|---|---|
| the crowd that comes while the council is down | 83.8 s | 4.15 s |
| those online | 90.9 s | 4.78 s |

All 5 interrupted downloads went on. 163 people used the lifeline, for 29 MB.
An earlier run at full size on the same cores was void. Only 384 of 595 people were online when it began, before any fault, and it never recovered.
