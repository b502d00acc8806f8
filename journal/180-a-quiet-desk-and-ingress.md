# A quiet desk and ingress

**Problem.** Both spoke TLS with an ALPN of ours, and showed the operator's key to anyone who said hello. A volunteer's ISP saw that
hello, and then a 29-byte record every 0.6 s ([103](103-what-a-stranger-sees.md)).

**Choice** (b3ea2c3). Both listen with the `tcp` carrier. Each ingress has a key of its own, which the desk gives to admitted relays. A relay
dials in a shape that follows from its private key, and that travels under the portal's, so neither its clients nor other volunteers can work it out.

**Proving the relay's key.** The options were reasoned about, and only the last was built.

| | why not |
|---|---|
| TLS inside the carrier, as [156](156-wiring-the-carriers-in.md) proposed | every byte is encrypted twice, attaching takes another round trip, and the certificates stay |
| a Noise pattern with the dialer's static key, such as IK | a second handshake in the carrier, for one caller |
| **the relay signs the Noise handshake's hash** | it is the channel binding of the Noise specification, section 11.2, and costs no round trip |

A sibling has the operator's key and is shown hellos, so a test has it replay one at another ingress.

**The time.** An ingress answers a flight only if its stamp lies within the present run ([150](150-no-flight-is-answered-twice.md)), and a
volunteer's clock may be hours out. So the desk's `Decision` gives the time, and a relay that its ingress ignores asks a desk again. The
desk then cannot ask for a stamp itself, and refuses only the flights that it remembers.

**What is left.**
- A recorded flight is answered once more by a desk that has restarted, and once by each sibling's desk. A secret for each desk's address
  would end the second, but a portal does not know the name by which links call it. Not built: a desk's address is in the same link as its secret.
- Whoever has an ingress's secret can tell its trunks from other streams. He knows its address anyway.
- The old TLS had a post-quantum key exchange, and Noise NK has none. Tickets and labels lose that. Clients' tunnels keep their own.
- No classifier was trained on captures of trunks. `TestIdleTrunksHaveNoSizeOrRhythmInCommon` checks only that twenty relays differ.
