# A shift for a part-time relay

**Result.** A relay that says it is part-time may succeed a gone relay after half an hour, in a home that can spare a successor. While such relays are a tenth of volunteers, 99% carry people
on their first day. When they are half, 17% do. A relay that is stopped carries on until its successor has registered.

**Problem.** Probation is six unbroken hours, so in the model no relay that is up for three hours a day ever carried anyone.

**Where one can sit.** Each seat shows a home one more relay, and P5 allows that only when its last has gone. So places are limited by deaths and by the homes' budgets, in any design that keeps both. These were reasoned, and not built:

- *A new home.* An open home closes when its relay goes. 64 of them, eight times a day, would use up a rung's credit of 16 a day.
- *In turns with a live relay.* That gives a person two relays.
- *Another home each day.* Its address would soon reach a Sybil, and later homes would pay to leave it. So on later days it only stands by in its first home.
- *Every new relay, in the ordinary draw.* About 3 to 5% would be drawn within three hours. With first choice, full-time relays would take most of the places. Hence the flag, which a terminal sets.

**Figures.** A tenth of Varnia for 20 days, no censor, one seed. Half of the part-timers vanish without withdrawing. Each cell is the vouchers that 200,000 people spent on moves, and the share of part-timers used on their first day.

| churn, part-timers | no shifts | shifts, whose end counts as a silence | **shipped** |
|---|---|---|---|
| 20%, a tenth | 1,051; 0% | 1,339; 99% | 1,128; 99% |
| 20%, half | 1,050; 0% | 1,749; 19% | 1,796; 17% |
| 60%, a tenth | 63,102; 0% | 65,365; 94% | not run |
| 60%, half | 64,832; 0% | 65,245; 12% | not run |

**So people do pay a little more:** at worst one more voucher in 5,000 person-days. A phone's mean stays at 3 s a day. A part-timer that returns can take a home's fifth seat, and then go.
Grants for a shift run one epoch ahead and not 13, so that seat is soon free again. In a council outage such a home has grants for only 6 to 12 hours.

**The rule on two silences.** We first kept it whole, and seated relays only in their first two hours. Homes were then refused a successor about 280 times a run, against 2, for up to an hour. The table hardly shows that, since
the model has nobody who stays connected. So the end of a shift is not counted. A censor that knocks relays out gains at most that part-timer: with half of 8,000 relays part-time, 500 identities peaked at 12.0% known, against 10.0% with no shifts.

**Fakes.** A /16 gets a shift only if none of its relays was seated at that portal for a week. A seat still costs a fresh address, but it can come after half an hour, as it must if a laptop's is to.

| 1,000 fake addresses in | moves | with `claim_part_time` | served at worst | with it |
|---|---|---|---|---|
| four /16s | 51,900 | 52,572 | 98.2% | 98.4% |
| 1,000 /16s | 52,376 | 55,936 | 95.0% | 95.1% |

That is one seed, and we do not know whether the 7% is chance. How often honest volunteers in crowded /16s lose their turn was not measured.

**Stopping.** The ledger already knew when a seat was first used, so it now tells the portal whether a withdrawn relay is still needed. On real processes a relay stopped in 0.6 to 1.2 s in ten tries, and each download was whole.
On the fake clock, with a successor 1.4 s away, it carried on for 3.3 s, and the client was then without a relay for 0.5 s. The promise to stop within 5 s stays, so a successor that takes over 4 s is not waited for.
