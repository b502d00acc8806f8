# "Full" is an answer

**Problem.** A full portal closed the carrier, and a full relay's 503 counted as a failed dial. The council said that the relay was
alive, so the client took it for blocked, spent a voucher, and helped to retire it.

**Where the portal says it.** Neither of the first two was built.

| | |
|---|---|
| a welcome to every new session | a round trip more for everyone |
| only a frame that ends the session | the client has said "connected", and the person's first request is lost |
| in the handshake, with the certificate | no round trip; signed; probes pass as before |

We chose the last, and kept the frame for sessions that give way later. Any handshake that replaces TLS has room for three bytes in its
second message.

**What it proves.** That the path is not blocked. Our first thought was that the portal's word, unlike the relay's, could be waited on
for ever. It cannot: a hostile relay can forward its users through a second ticket that is not in service. So each answer has an end: 30 s
for "not in service", 2 minutes for a full relay, and 10 for a full portal, which a relay cannot bring about alone. These are
judgements, not measurements.

**Leaving.** The client then redeems a voucher as a newcomer. That needed no change at the council, and counts nothing against the relay.
The price is that the client loses its lane, and that a relay which is always full is never retired for it: each user whom it is given
loses two minutes and a puzzle.
