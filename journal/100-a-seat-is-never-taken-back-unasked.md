# A seat is never taken back unasked

**Problem.** The second client (`outsider/`, `-only stall`) made one identity open four relays in an epoch, in 3 runs of 8. Grants
are signed 13 epochs ahead. [005](005-directories-and-grants-are-issued-ahead.md) let a dead relay's future seats pass to its
successor, trusting the portal to have dropped the old grants before it reported. But while the council was split, the relay came
back, and the portal read the same grants again from the frozen state. Its old report was decided two epochs later, at the state's
old time, and freed a seat that was by then in use. A portal's old disk could do the same. Both are one mistake: a signed grant
was taken to be dead because of the order in which things had probably happened.

**Options.** Share of clients with a working relay on day 30, in the model, one seed, with turnover
(`varnia sweep --seeds 1 --turnover 0.01` on `reach/1-one`, `reach/4-daily-grind` and `attacks/follow`).

| seats | next to no censor | daily buying | `follow` | safe against |
|---|---|---|---|---|
| reused at once (9e95291) | 100.0% | 99.3% | 97.0% | neither late reports nor old disks |
| never reused while a grant runs (ff549fd) | 98.7% | 97.8% | 72.5% | everything, a hostile portal too |
| the last free seat is revocable (72f63f2) | 99.5% | 98.8% | 83.4% | late reports and old disks |
| all but one seat revocable (a one-line variant of that, not committed) | 99.9% | 99.4% | 95.4% | the same |
| **the last free seat is revocable, and those left without go among the newcomers** (a1c6fde) | 99.5% | 98.8% | 96.5% | the same |

Never reusing a seat is the simplest, and was built first. But 15% of relays die as their home's third in 14 epochs, and that home
then waits a day for a seat. That strands more people than the race did.

**Choice.** The last row. A seat stays its relay's until every grant for it has run out, and no report changes that. The one
exception is a home's last free seat. Its grants go to one portal and never to its disk, and it is freed in two steps:

1. The council records that the relay is gone. From then on members sign nothing more for it.
2. Once a threshold of members have told it so, the portal drops the grants and reports `Released`, naming that absence. The state
   takes it only if the relay has been gone ever since.

Too few members are left to sign the grants again, no disk has them, and a release that comes late names an absence that is over.
So it does not matter when, or how often, anything arrives. This removed the three rows of seats for each home, the rule that put
reports off around a handover, and pinning.

**Costs.**
- Half a percent of homes are without a relay at any time, until the next epoch. A member who asks meanwhile spends a voucher.
- If a portal restarts while the council is down, its relays in revocable seats (about 15%, by calculation) get no further epochs.
  Those who know such a relay can still use it. With all but one seat revocable that would be half of all relays, which is why
  that row lost despite its figures.
- A hostile portal can still put two of its own relays in a revocable seat. It could as well give their addresses away.

**Wrong guesses.** That the budget of refills follows from the seats, and could go. It did while no seat was reused. Once one could
be, the second client's `greedy` showed a home 10 relays in 150 s, and the budget came back. The table was measured without it.

And that a trickle of extra re-hops is harmless. Under `follow` it was fuel: they filled the re-hoppers' homes beside
followed people, and were followed in turn. They have not been blocked, so they now go where newcomers go.

**Also.** An entry now waits 10 s for a block, not a minute, so a council that was stalled seldom acts on old news. Nothing rests
on that.

**The simulation** (`internal/varnia/councilsim`) runs the shipped state under late and repeated reports, stalls, lagging members,
old portal disks and restores. Its portal is the worst that the rules allow, and not the shipped one, whose part has tests of its own.
1,000 schedules at beab492, with 2,575 stalls, 507 restores and 32,081 releases, broke nothing. It catches three planted flaws within a few seeds. A fourth, releasing on one member's word, was not caught in some 100 seeds: that
needs every other member to lag at just the wrong moment. Only the portal's own test covered it. (That guess was wrong: lagging members never answered. See [160](160-an-audit-of-the-checks.md).)
