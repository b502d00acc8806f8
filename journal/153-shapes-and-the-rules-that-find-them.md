# Shapes, and the rules that still find them

**Problem.** One fixed rule found every flow of the old carrier. The target is that no rule learned from 100 relays finds over 5% of 100 others, beyond what the
carrier's broad class gives away.

**The test** is `cd bench && go run ./border rules`. Through each of 200 relays, a real session fetches one HTTPS page and idles for 1.5 s. The other traffic is about 620 flows of Chromium
and curl at nginx and Caddy, WebSockets included, and 1,100 through shadowsocks-libev, which stands for the class of random streams. A rule is one or two tests, on the
size of a given packet, burst or TLS record, on that of any packet or record, on one of the first 128 bytes, or on the ClientHello's fingerprint. It must match none of half of the other
traffic. The censor keeps twenty rules, and is credited with the one that does best on the new relays. These are the last two runs:

| of 100 new relays | exact sizes and bytes | sizes within 16 bytes | sizes in any range | China's rule for encrypted streams, of 200 |
|---|---|---|---|---|
| TLS and WebSocket, as before | 100 | 100 | 100 | 0 |
| `tcp` | **2, 1** | 10, 11 | 99, 100 | 0 |
| `udp` | **2, 3** | 22, 17 | 100, 99 | 199, 200, were it applied to UDP |
| `web`, nginx | 100, then 24 | 34, 14 | 100, 100 | 0 |
| `web`, Caddy | 99, then 100 | 99, 100 | 99, 100 | 0 |

**Met:** exact rules, on `tcp` and `udp`. **Missed:** all the rest.
- Wide ranges find nearly all, with no false match in about 870. They see a tunnel's handshake: "the client's second burst has 2,828 to 7,671 bytes". Padding cannot make a post-quantum
  hello small. Our other traffic is far less varied than a border's, so the censor's real cost is unknown. Hiding this needs cover traffic or delays, which were not tried.
- On nginx the rule is two full-sized segments at certain places. On Caddy it is that the server's sixth burst is 24 bytes, the size of TLS's closing alert. We think both come from every
  visit following one script, but did not vary it to see.
- Every `tcp` prefix passes China's rule (Wu et al. 2023), which blocked 1,108 of 1,112 shadowsocks flows. The same rule, skipping 96 bytes, blocks all 200. Relays with no
  prefix would make that rule less complete, but would be dead in China from the first day.

**What the test changed.**
- Later packets were first padded at random. A flow has many small ones, so it showed many sizes, and "any packet of 212 bytes" found 17% of `udp` relays. Padding to a few sizes of the relay's own
  brought that to 3%. The loser is all before the commit "carrier: pad later packets to a few sizes of the relay's own, not at random".
- Both web servers send the `101` in a record of its own, always 195 or 205 bytes. It now has padding.
- Our client sent TLS's closing alert, which Chromium does not. That was the 100 and the 99 in the first run above.

**What we changed in the test.** All of Chromium's WebSockets at first resumed a TLS session, so a fresh hello picked us out. Its pages now also open WebSockets to sites that they have not
seen. Those 255 hellos have the same fingerprint as ours, once uTLS's Chrome 133 is brought up to Chromium 156. That will go stale, and we never resume.

**Later.** Most of the flows through shadowsocks here had failed after their hello. [190](190-two-sizes-for-each-relay.md) mends that, and replaces these shapes.
