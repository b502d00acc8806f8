# A lane for open ports

**Result.** Whoever says that they cannot punch a hole gets an open port. While ports are scarce nobody else does, and homes on them are paid for only by the vouchers of those who say so.
A censor that says so too still does ten times the harm to those people, since nothing can check the claim.

**Figures.** A tenth of Varnia for 30 days, one seed: 90% of relays behind NAT, 60% gone daily, and a fifth of people unable to punch. P3 and P5 held in every run.

| censor | seating | all known: peak | ports known: peak, mean | those people served: worst, final | users on a relay, p99 | newcomers' wait, p95 |
|---|---|---|---|---|---|---|
| 500 identities | shipped | 11.7% | 0%, 0% | 95.7%, 98.2% | 229 | 45 s |
| 500, claiming | shipped | 6.5% | 61.7%, 3.9% | 17.7%, 97.2% | 230 | 46 s |
| | no steering or lanes | 6.5% | 61.7%, 3.9% | 17.7%, 96.2% | 579 | 46 s |
| 500 a day, claiming | shipped | 1.5% | 13.7%, 9.9% | 93.2%, 96.1% | 241 | 41 min |
| | no steering or lanes | 2.5% | 23.2%, 16.5% | 91.9%, 93.4% | 561 | 8 min |
| | steering, but no lanes | 1.1% | 9.9%, 4.9% | 93.5%, 96.9% | 455 | 39 min |

The last row flatters its design: the model's censor judges a rung by the homes on offer to those who claim nothing. One that just leaves each home at once learnt 56 ports for 200 puzzles, on other people's credit, and at most 19 with lanes
(`TestOtherPeoplesVouchersBuyACensorNoOpenPorts`). The price of a narrow lane is that newcomers in it climb the ladder sooner. Each rival is one line of `ports.go`: `portsScarce` returns false, or `laneOf` returns the rung.

**Scarcity goes by /16s.** By relays, a few networks of fakes behind NAT could have everyone steered to them.

**A wrong guess.** We first let a wish to avoid punched relays count like any other. But one blocked address makes that wish, so every mover went to the ports. And with ports under an eighth it was ignored, so a line
that drops punched flows had no way out. Now it is ignored while ports are scarce, and the client makes the claim after two such relays have failed.
