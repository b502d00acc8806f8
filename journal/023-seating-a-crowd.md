# Seating a crowd with a fifth of the relays dead

**Problem.** After a die-off and a wave, refills alone would take three quarters of the reserve, and the re-hoppers would pile on
what is left. `go test -v -run FlashCrowd ./internal/seating` plays this against seating alone.

**What it took.**
- Homes whose relays die share a successor as the reserve thins. Only a successor of this epoch is shared: an older relay may be
  blocked without anyone having said so.
- Each lane keeps a second cohort seated, and opens it only once its relays have had 5 s to register.
- An open home ends when its relay goes silent, so nobody lands on a relay that is known to be gone.
- A settled home that fills to the brim gives its relay back to the budget. Without that, blocking half of the relays put 1,773
  users on one; with it, 260.

| relays, blocked, length of the crowd | served by a refill or the first redemption | most users on a relay |
|---|---|---|
| 2,000, 15%, ten minutes | 99.95% | 209 |
| 2,000, 15%, one minute | 99.5% | 217 |
| 2,000, 50%, ten minutes | 99.9% | 260 |
| 10,000, 15%, one minute | 99.1% | 240 |

The rest landed on a dead relay that nobody had reported yet. Seating cannot help that.

**The test was changed once.** At first those people never complained, so a dead relay took members until its portal noticed, and
the one-minute crowds gave 98.98% and 97.98%. A real client has the relay probed within seconds. The test now does so after 3 s,
still counts those people as failures, and has the same limits. Someone other than its author checked the change.

**The model** runs this same code for 30 days of Varnia in 30 s and 0.7 GiB (`varnia run scenarios/enumeration.toml`, one core of
a busy machine), and daily buying with `grind` in 44 s (`go test -run - -bench Month ./internal/varnia/model`). It plays all
60 million asks. Its own P3 check was wrong at first: it cleared an epoch's count after the next epoch's first refill, not before.
