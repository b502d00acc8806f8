# 1020: Bug 324, and why every block is outwaited

**Problem.** [965](965-a-wave-or-one-path.md) let a client skip the 5 s in which a fault of its own path may pass, if members had heard many claims of blocks. In a wave, such a fault then cost a voucher after about a second.
A provider's passing fault can also make the wave by itself, since it hits many people at many relays in the same second.

| option | why not |
|---|---|
| Ask for more neighbours, or more relays | A block and a fault of 4 s are the same run for their first 4 s, to any number of witnesses |
| The portal says that the relay's other sessions have stopped | The same, and a hostile relay can stop them |
| Move at once, and refund the voucher if the relay comes back | The person has then seen two relays for one puzzle |
| Have the ledger accept the move early, and reveal the home on a second request | It saves the block's 0.3 s, for a new state in the ledger |
| **Always wait** | Chosen |

Only the last was built. No design can pay within 4 s and be free for a fault of 5 s, so `wave`'s target of 4 s to a relay is given up. A wasted voucher outranks it. The lifeline carries people from about 4 s.

The members' gauge, `blocked` in a question, `wave` in its answer, the second question to all members and the shorter time for `udp` are deleted.

**Cost,** in the simulation at a round trip of 160 ms: from a launch to a new relay takes 6.6 s, where it took 2.25 s on `tcp` and 3.5 s on `udp`.

**Tests.** `TestOnlyALastingFaultOfOnePathCostsAVoucher` now asks for 5 s in every case, and `TestAWaveIsLeftOnlyIfItLasts` lifts a whole wave after 5 s. The transcripts of blocks, and the simulation's clear case, wait longer by what the rule adds.
