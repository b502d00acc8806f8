# Controls may be hostile

**Problem.** [161](161-ways-round-the-new-defences.md) stopped a portal's verdicts with 5 relays beside 10. We put such relays in the
simulation: always just heard, and answering either late or at once. The rule of [110](110-silence-counts-only-beside-controls.md) failed both ways.
Late answers held up verdicts in all 7 mixes, and prompt ones cost a sound relay in 15 of 525 runs of a portal in trouble.

**Causes.** Controls were drawn from those heard within half a beat, which doubled the share of any that pinged often. And a third
of the relays are half of a sample of eight in a quarter of all draws, each of which started the count again.

**Options.**
- *Keep the controls that answered in time,* as 161 proposed. Prompt hostile relays would then hold every place. Not built.
- *Ask every relay.* Exact, but thousands of handshakes four times a second, which any one relay could bring on by going quiet. Not built.
- *Samples of 15 and then 63, both drawn as the round begins.* Built first, and not committed. With 160 hostile of 360 one seed had no verdict in 30 s.
  When half died at once, the samples were full of the dead and the verdict missed its 4 s.
- *Samples of 15, 63 and 255, each drawn when it is needed,* from all that are not quiet. Chosen. The first needs two thirds, since it
  is too small for half to mean much. With the last goes one relay from each /16, for when most relays are in a few networks.

**Measured** in the simulation, 300 seeds each. Seconds from death to verdict; the hostile relays answer after 2.5 s.

| hostile | honest | median | worst |
|---|---|---|---|
| 0 | 20 to 119 | 2.55 (it was 2.45, in 25 seeds) | 3.25 |
| 5 | 10 | 2.95 | 3.55 |
| 8 | 10 | 3.15 | 3.7 |
| 29 | 32 | 5.0 | 5.7 |
| 100 | 200 | 3.65 | 5.2 |
| 160 | 200 | 4.75 | 6.65 |
| 120, in two networks | 30 | 6.15 | 6.7 |

No sound relay was lost, in 15 kinds of fault, nor in 7 of them with 33% to 40% of the relays prompt and hostile. The fifteenth is new:
the rule now waits a little longer for slow controls, and no older fault noticed a planted flaw that ignores a relay's own lag.
`mute-site.toml` (`--council 7 --portals 3`) replaced no sound relay. The attack of 161 was not repeated on a running network.

**Left.** Counting by network cuts both ways: whoever has two thirds of a portal's networks can end a round after a second, though
he has few of its relays. That matters only while the portal can connect to him and not to the others. If it cannot hear the others either,
a tenth of the relays are enough, as before, since nothing tells that from a die-off. A relay's age is not used.

## Why waits grew in small networks

We suspected the time to a verdict, the new source of time, and "not in service". The asks' phases show something else.

- **Relays that forward nothing** are the whole slow tail of `smoke` (8 of 8 asks over 2.5 s) and `hostile-nodes-02` (42 and 68 re-hops in 2,702 asks; p99 4.5 and 5.1 s).
  In 9e95291 a client's complaint brought a probe, and the failed probe a successor: the first few users waited 4 to 8 s, and the rest at most 1.2 s.
  Now a relay that speaks on its trunk is never gone, so each user waits 4.6 s and pays to leave. In `smoke`, 9e95291 also happens to
  seat no client at the hostile relay.
- **`greedy`** connected 97.2% of asks against 98.8%. Those that failed spent nearly all their time waiting to redeem a voucher, after
  their home had been left vacant. Users left 14 homes against 7, with 29 refills against 36. We did not find why. The machine was saturated.
- **`relays-crash`** shows no loss on a calm machine: p99 1.24 s against 1.25 s, run side by side. Only about 20 asks in 2,660 meet a fault,
  so a few more move the p99 far. On a saturated machine it was 4.2 and 4.6 s, against 12.6 s.

Nothing was changed for these. The options for a relay that forwards nothing, none of them built:
- *Call it gone if it proves its key and then fails a probe.* A flood can push a probe out of the relay's door after that proof, and a
  relay with a cap on its rate makes probes queue with all other handshakes. Either would earn a successor again. A safe form needs the relay's
  acceptance of the probe, an idle trunk, and other relays' probes as controls. A hostile relay would then forward probes alone.
- *Tell the client that probes fail too,* so that it leaves without its last dial. By the phases that saves 1.6 s of 4.6, for a new finding in the protocol.
- *Shorten the client's patience.* It would bring back mistaken re-hops on poor lines.
