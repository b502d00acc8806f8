# The client is one state machine

**Result.** All that decides when a client dials, complains and pays is now `client/internal/connect/machine`: `Step(now, event)` returns
actions and the next deadline. Its package comment has seven rules, and each has transcripts. A seeded simulation runs it through random lines, relays and answers
of the council, on a fake clock. It is not much smaller than what it replaced: SIZES.

**Problem.** An opened app, a broken tunnel and a tunnel in doubt took three paths. Strikes, freezes, "full" and the deadline each had a clock of their own, and
they reset each other: a relay that mixed a few kilobytes with changes of portal held a client for 72 s. Asking whether a time was past also set a timer. Every
test ran on real sockets, and those of the deadline took a minute each.

**What replaced the modes.**

| was | is |
|---|---|
| doubt | a late connection is one more candidate in the ordinary search |
| three strikes, a minute's shunning, and an excuse for changing portals | an empty connection rests its relay, as "full" does, and three count as silence. The council knows whether the portal restarted |
| a freeze, with its own 40 s and its own way to move | one deadline for the home, which only a connection of 15 s or 256 KiB ends. Two short connections in a row change only the pings, the offer and the wait after a move |
| a verdict, then a separate race and a loop of redemptions | each answer is followed by two fresh dials, and then the next request |
| outbidding | `proto/ladder` |

Each rule is a function that returns *when* it is due, and the step runs those that are. So no timer is set as a side effect.

**Removed, and what it had bought.**
- *A memory of failures for each network.* A relay that was only filtered works on the next network, and then nobody moves. No scenario changes networks, so this was not measured.
- *Withdrawing an offer when a dial gets further.* The council now spends at once or not at all, so the withdrawal was never in time.
- *A time limit on each dial.* Later dials push the old ones out.
- *Judging each dial by itself* (until ROUNDS). Judging them by rounds is 40 lines shorter. At first it was 0.15 to 0.7 s slower in the transcripts, since each
  idle redial began a new round. A gap of a second once the line is known to work took that back.

**Kept apart.** A late tunnel gets one dial before any gateway is opened, and 2.5 s if its relay proves its key. Opening both at once saves a round trip. But when
a portal is short of time everybody is late together, and their handshakes and complaints make it later still.

**What the simulation found** before any live run did.
- A connection's life included the time that its stall went unnoticed. So on a line of 3 s a freezing relay lived for 15 s, and was never left.
- A relay that was silent for 40 s, and then passed two short connections, held a client for over a minute. One stall after the deadline is now enough.
- With a round trip under 115 ms a relay that had just died was paid for: see [281](281-four-ways-to-pay-by-mistake.md).
- The former relay was dialled too late to save a voucher, and each of its stages restarted the complaint.

The simulation's council and tunnel are models. The tests in `connect` still run the real driver, tunnel and requests against a scripted council.

FIGURES

**Left.** A hint that the network has changed would be one more event, which ends the search and begins another. Nothing sends one yet, so it was not built.
