# An idle client hangs up

**Result.** A client that has had no stream for 30 to 60 s ends its session, and is dormant: it sends nothing on any carrier until it is next used, or its refresh or a spare voucher is due. People with open
streams wait no longer in a wave than before. Nothing was run on a phone, so we have counted packets and not measured a battery.

Packets to and from the client, by tcpdump, in five idle minutes that began 110 s after one page. One run each, on the demo with six-hour epochs. A burst follows two seconds of silence.

| carrier | before (d002d8d): packets, bursts | after (9c0c16e) |
|---|---|---|
| `udp` | 73, 33 | 0 |
| `tcp` | 24, 8 | 0 |
| `web` | 18, 6 | 0 |

The last packet came 78 to 83 s after the page, since the first refresh keeps a stream to a gateway for up to 45 s. The refresh that follows every hour or two was not in the sample.

| option | why not |
|---|---|
| Drop QUIC's keep-alive, and keep the tunnel's pings | A NAT forgets a flow in about 30 s, and a flow cannot change address. Each later use would look like a stall, and the pings would still wake the radio about once a minute |
| Keep the connection, and stop all pings | The same, and relay and portal could never tell an idle client from one that has gone |
| Hang up only on `udp`, or only on phones | Two behaviours to test, and the other carriers ping too |

None of these was built.

## The wave

`promises/online` on six cores, and the same with its events 75 s later so that about a third of those cut off are dormant. Seconds from the fault to a page: median, and worst. Each cell is one run, of about 50 people with
a download open or 150 dormant. No download broke, and nobody moved by mistake. One more run of the old code was void, and is left out.

| | before | after |
|---|---|---|
| download open | 3.29, 3.66 | 3.46, 4.11; 3.36, 3.64 |
| download open, later wave | 3.32, 3.92; 3.43, 3.91 | 3.08, 3.57; 3.43, 4.00 |
| dormant, later wave | | 2.74, 3.36; 3.12, 3.70 |

`wave.toml` itself was not run.

## What it costs

- The first page after a pause waits for a handshake: one to three round trips.
- The border sees more handshakes, which are what rules on sizes recognise. It no longer sees a steady keep-alive.
- A client that starts dials its relay and a gateway together, which shows the border that relay. Doing so at every waking would be much worse, so a woken client gives its relay 400 ms beyond a round trip first. A radio that is slower
  to wake than that will still cause it. The figure is a guess.
- A dormant client does not notice that its relay has died, so the successor is fetched while the person waits.
- One idle connection of any app's keeps the client awake, and behind a VPN a phone will usually have one.

## A phone's hints

**The network changed:** the client gives up its connection and searches afresh, without waiting for an answer to be late. A dormant one does nothing. Connections to gateways are left alone, since failing their requests would demote the
client's guards. **On the battery:** it begins no puzzle for a second spare. It still earns the first, because a block would otherwise cost a puzzle at the worst moment, and it finishes one that has begun.
