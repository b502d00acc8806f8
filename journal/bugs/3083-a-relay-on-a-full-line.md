# 3083: a relay on a full line was now and then replaced

`TestARelayWhoseSharedLineIsFullIsKept` gives a relay 6 KB/s, with one queue for all its traffic, for 90 s. In a few seeded worlds its portal gave it up, and its home was shown a successor. Nobody paid.
Limit 49 concedes a line that an attacker fills. This one was filled by a single honest person, so it was a bug.

**A wrong guess** was that the client's own comparison filled the line. Asking for its bytes in pieces ([3203](3200-trying-to-make-people-pay.md)) did not end it.

**Cause,** from traces of three worlds. The portal filled the line itself.

1. The client's connection stalled, so the queue emptied, and the client asked about its relay.
2. One handshake of the portal's then took only 0.3 s. That ended the excuse for a full line, and set the next ones a quarter of a second apart.
3. A handshake takes about 0.3 s of that line, so four a second are more than it carries. The person's traffic came back too. No later handshake ended within its 8 s, and up to 32 were open at once.
4. Both the excuse and the spacing went by handshakes that had *ended well*. So the portal kept dialling, and gave the relay up 20 s later.

**Fix.** The first round trip of a dial, to the relay's kernel, shows the queue long before the handshake ends. Both rules now go by that too.

**A first try** excused any failed handshake whose connection had been accepted, while the uplink was slow. `TestNoRelayHoldsItsUsersByStandingStillAgainAndAgain` showed that a relay which keeps standing still could then hold its people for 4 minutes. Its kernel answers promptly, so the round trip must be slow as well.

| code | worlds that failed |
|---|---|
| 3f07f41a | 1 of 80 |
| with the portal's quicker verdicts | 3 of 80 |
| with a comparison's bytes in pieces | 1 of 120 |
| fee3cec7 | 6 of about 130 |
| fixed | **0 of 164** |

The two halves of the fix were not measured apart. `TestARelayWhoseLineFillsAllAtOnceIsKept` holds the excuse.

    .ci/run -repeat 120 -only TestARelayWhoseSharedLineIsFullIsKept slow
