# One race for a move

**Problem.** Two random schedules, each a restore on lines of 1.3 to 2.5 s with 3% loss, failed `recovery`: people whose home had no
relay waited up to 90 s. The phase "checking" held 30 to 50 s of that, but not because checks were slow. A client ran
the race three times. It gave up on its relay (13 s, in the history that we read), had a spare refused as void, raced again, had the other refused, and
raced again before it began a puzzle. The hint that named the first good epoch did not make it drop the second spare, and was zero once that
epoch was half over. Besides, any puzzle of over 10 s started another race, and the voucher then waited for its end.

**Options.**

| | |
|---|---|
| Shorter races | They are what keeps a slow line from being taken for a block. Not tried. |
| Drop every spare at the first refusal | A refusal may be about that voucher alone. It also comes only after the race. Not tried. |
| **Say in every reply which vouchers count, and race on through the puzzle** | Chosen. |

**Choice.** Members put `first_voucher` in their replies, in place of the hint, and a client believes enough of them to include an
honest one. So the check that says that a relay is gone also says that the spares are void, and the puzzle starts then, beside the last
dials. A race is given up only with a voucher at hand. Until then it goes on, and asks the council again every 10 s. A refusal leads to the
next spare, not to a new race. No limit on dials has changed.

One run each, on a loaded machine. A move is an ask that gave up on its home, and the longest include time in which the council was down.
The plain seeds are `trial.Random`'s first four with a restore, lines of 1.5 s or more, and a loss figure of 3% somewhere.

| schedule | `recovery` violated | median move, s | longest, s | re-hops (mistaken) |
|---|---|---|---|---|
| `found-515212813` | 3 → 0 | 55.5 → 23.5 | 83.7 → 42.6 | 24 (0) → 24 (0) |
| `found-920428860` | 4 → 0 | 48.8 → 20.4 | 89.6 → 48.1 | 37 (0) → 36 (0) |
| the same on ordinary lines | 0 → 0 | 7.6 → 2.1 | 38.5 → 29.4 | 42 (0) → 42 (0) |
| 838 | 4 → 0 | 54.8 → 26.1 | 81.3 → 46.4 | 14 (0) → 14 (0) |
| 2857 | 0 → 0 | 28.5 → 21.3 | 43.8 → 48.3 | **0 (0) → 38 (8)** |
| 2654, after only | 0 | 22.6 | 47.8 | 23 (0) |
| 1630, after only | 0 | no moves | | 0 |
| `smoke`: blocks, on ordinary lines | 0 → 0 | 4.6 → 4.7 | 4.7 → 4.7 | 8 (0) → 8 (0) |

**The price** shows in 2857, where relays restart for 23 s. A restored home gets no successor, so the council calls it vacant. The old
client was so slow to leave that its relay came back first. The new one leaves, and 8 did so within 4 s after the relay's process
had started again.

**What is left.**
- A newcomer has not heard from the council, so for two epochs after a restore it solves one puzzle in vain. Newcomers now have the longest
  waits, up to 63 s with the council down for part of it.
- A relay that takes connections and says nothing still gets 14 round trips, 35 s on these lines, even after "vacant".
- 838 and 2654 fail `identities`, 838 before the change too. One member is already down when the other three get old disks. It
  keeps its own, so the checker sees no restore, but it lacks the identity that the three had just issued.
