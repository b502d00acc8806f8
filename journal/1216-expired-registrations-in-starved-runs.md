# 1216: expired registrations in starved runs were not seen again

**Found by** two void runs of the checker. They were blamed on a pause of the whole machine.

**What was tried.** Five runs of `scenarios/promises/smoke.toml` on real processes, whose leases last 10 s:

| run | P2 checked | violated |
|---|---|---|
| all processes on one core, for 100 s | 588 | 0 |
| the same, and all stopped together for 14 s, twice over (both void) | 460 and 387 | 0 |
| two networks on one core, one with three members paused (both cut short) | 5 and 2 | 0 |

The last two were starved so badly that they show little. Most of their lookups missed P1's 30 s.

**Open.** No cause is known, and no test shows it. `TestAPauseWhileAskingCannotTurnBackTheClock` and `TestTheTimeCatchesUpAfterMachinesWerePaused` cover the suspected one.

**Seen once more,** by the audit on a starved machine ([1931](1931-ci-starved-its-own-timed-checks.md)). A lookup printed a lease 58 ms after its end, and then took 1.1 s to exit. A lease must have 250 ms left when it is judged, so a pause of 0.3 s before the printing would explain it.
