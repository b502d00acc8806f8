# 1434: homes that are out of seats

**Found by** an independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** After five relays in a few days a home gets no successor, and its people pay.

**Cause.** A dead relay holds its seat for 14 epochs, since its grants are signed ahead. [Entry 1602](1602-attempts-on-the-councils-open-bugs.md) covers budgets and retired homes.

**Attempt.** The commit "Try freeing a home's last two seats within two epochs" held those seats only one epoch ahead, and moved a relay out of them once another was free. These are moves in `scenarios/model/volunteers/part-time.toml`, with 4,000 relays and no part-timers, for 20 days, one seed:

| short seats | a fifth of relays go each day | three fifths do | homes in a short seat |
|---|---|---|---|
| none | 996 | 65,553 | |
| one | 787 | 43,529 | 0.4% and 6% |
| two | 224 | 18,546 | 2.3% and 18% |

**Why it was undone.** A seat that is soon free may have been given again in a lost history. So a restore from a backup over an epoch old took a sound relay from each of those homes, which keep it today. That is one wrong answer for another.

## The fix: short seats

A restore now loses blocks only by exception, so the attempt was taken up again. No more than three of a home's seats are granted beyond the next epoch. A relay in another is granted epoch by epoch, and in full as soon as an earlier relay's grants run out.
The attempt had fixed which seats were short, and moved relays between them. Counting does without that: no relay changes its seat or term, and no seat has a new field.
A seat is still free only when no grant for it is out, so P3 holds whatever portals do.

**Knock-outs.** Seats that are soon free help a censor who knocks relays out to see their successors. What marks its homes is that their relays come back. These forms differ in what a home gets once two have. The model is at a tenth of Varnia, with `--turnover 0.01`. The peak was the same in all.

| form | `knock-out-long`, mean known, by seed |
|---|---|
| before | 12.7, 12.4, 12.7% |
| short seats alone | 15.7, 15.2% |
| (a) no successor, if five of its relays were lost within a full grant's life | 12.5, 12.2, 12.3% |
| (b) no successor, if four were seated within it | 16.3, 16.5, 16.5% |
| (c) full grants in every seat | 13.5, 12.8, 13.2% |
| **(b) and (c)** | **12.6, 12.6, 12.7%** |

Form (a) is best against the censor, but can refuse an honest home that the earlier rules would have served, whose standbys all go at once. Forms (b) and (c) ask no more than full grants did. We expected (b) to do as well as (a), and do not know why it is worse than nothing.
Form (b) did ask more, and these figures come from a model that tripped it too soon. [Entry 2480](2480-trying-to-break-short-seats.md) corrects both.

Before / after:

| scenario | known, peak | mean | moves |
|---|---|---|---|
| `sleeper`, seed 1 | 57.5% / 57.65% | 29.2% / 29.1% | 227,974 / 219,562 |
| seed 2 | 56.83% / 57.8% | 28.8% / 29.1% | 228,796 / 219,347 |
| seed 3 | 57.6% / 57.53% | 29.2% / 29.2% | 229,081 / 220,175 |
| `knock-out-long` | 32.98% / 32.98% | 12.7% / 12.6% | 44,539 / 43,943 |
| `knock-out-silent` | 23.5% / 23.5% | 20.8% / 21.0% | 16,284 / 15,077 |
| `enumeration` | 11.72% / 11.72% | 2.12% / 2.12% | 32,309 / 30,871 |
| `part-time` | | | 1,761 / 761 |
| `nat` | 11.65% / 11.65% | 0.781% / 0.781% | 124,389 / 56,515 |

`sleeper`'s peak rises by a third of a point on average, and its seeds spread over 0.8. So the guess below, that any fix gives it two points, was wrong.
Fourteen more scenarios were run under form (a), one seed each. No peak rose, and of the means only `3-silent`'s, from 7.44% to 7.5%. Under `followed` the peak fell from 9.1% to 7.1%.

**The price.** A home in a short seat has grants for 6 to 12 hours of a council's outage (bug 1430). It has the same relay again when the council is back, and pays nothing. The attempt counted 2.3% of homes in such a seat, and 18% at high churn; that was not measured again.
After a restore that loses blocks, a short seat whose grants had ended may have been given again, so its home loses its relay. [Entry 2250](bugs/2250-a-restored-time-that-comes-in-steps.md) has what that took.

**What is still open.** A home is refused within its budget if both its short seats' relays go within two epochs, or if it looks knocked out. To honour the whole budget with five seats, no grant could run over four epochs ahead, since the budget is full again four epochs after a death. That would cut every home's 72 hours to 24.
A spent budget and a retired home still cost a voucher too.

**Tests.** `internal/seating/short_test.go`, and on a whole network `internal/testbed/seats_test.go`.

## More short seats, tried and undone

These are moves under `nat`, where three fifths of relays go each day, with one seed. About 28,000 follow its one strike.

| seats that are granted in full | moves |
|---|---|
| three, as shipped | 56,596 |
| two | 44,681 |
| one | 43,204 |

The censor knew as much in each. So two would save most of what can be saved at that churn. But a home would have grants for 6 to 12 hours once it had lost two relays in 3.5 days, and not three. At the usual churn that is about 16% of homes in place of 3%, by a Poisson count, and each of those also loses its relay to a restore that loses blocks. That is a wrong answer too.
Nor does even one end the bug: a dead relay, the one in service and a budget of four are six.

## Other designs, on paper

Seats are short because a grant that has been signed cannot be taken back. These look for a way round that. None was built, so 1434 and 1430 stay open, with k at 5.

| design | why not |
|---|---|
| Free a seat once most replicas have saved a notice for each of its epochs, and have replicas keep to five relays | P3 holds however many nodes are hostile. A portal that keeps its grants and one hostile replica would list a sixth. It is the vacated seat below, with more messages |
| Keep far grants in shares at the replicas, who delete them on notice | The same, with a threshold of hostile replicas. Every relay would also need them at each epoch of an outage |
| Give the home a new key, or a new name, with each successor | Its people hold the old key for the same 72 hours, and a Sybil keeps both |
| Have a relay that leaves sign its grants away | The dead do not, and a hostile one can register all the same |
| Do not count a relay that the home has known already | That changes P3, and someone who was away does learn it |
| A home that is out of seats, but within its budget, waits and nobody pays | A short seat is free in 6 to 12 hours. People would spend those on the lifeline, to save a puzzle |

A dead relay with its 72 hours, the one in service and a budget of four are six. So one of those three numbers must fall, or k rise, or P3 rest on portals or nodes.

## The design that lost: a seat is vacated

It is commit cbfb487a, with a whole-network test in 2c546161, and was deleted within the hour. P3's k may rise only if no censor in the threat model's tables gains.
Under it a hostile portal could list eight, `sleeper` gained about two points, and three checks had to be loosened to let it pass: the council's simulation, seating's property test and the test of two histories.
Those are as strict again as before. A second reader then found six relays in an epoch with honest portals too, if one had been cut off from the council, and two in one seat after a restore that lost blocks. The rest of this section is as it was written then.

**No form has everything.** Say that one relay has died with its 72 hours of grants, another serves, and the budget is full again. Four more successors in one epoch make six relays with grants for it. So five *signed* grants an epoch, 72 hours for each relay, and the published budget cannot all hold.

**Choice.** Keep five *used* grants. A portal hands a relay its grants only as their epochs come, and drops the rest when it goes. Since [960](960-notices-at-the-replicas.md) it also tells the replicas of those epochs, which covers an old disk. So when no seat is empty, the home gives that of a relay which has been gone for four epochs and whose portal is heard. Members endorse nothing more for that relay, not even for the present epoch.
The budget never allows five successors in under four epochs, so that wait refuses nobody.

**What that gives up.** [Entry 310](310-five-seats.md) made P3 hold against a hostile portal too. One that keeps its dropped grants can now list eight relays in an epoch, of which the extra three are its own. The council's simulation, whose portal keeps everything, failed in 7 of 16 schedules. It now checks that such a portal gets a second relay in a seat only after the wait, and no more than the budget, and that an honest one never does.
After a restore that loses blocks, the backup's relay keeps a seat that the lost history may have vacated.

**The model,** at a tenth of Varnia with `--turnover 0.01`. Peaks in the two knock-out scenarios were the same in every form.

| form | `knock-out-long`, mean known, by seed | `knock-out-silent` | `part-time`, moves |
|---|---|---|---|
| before | 12.7, 12.4, 12.7, 12.3% | 20.8% | 1,761 |
| vacated after two epochs | 14.6% | 21.2% | 42 |
| after four | 15.7, 15.5, 15.5, 15.1% | 21.2% | |
| and not if two of the seated relays have come back | 13.3, 13.0% | 20.8% | |
| not if any of the home's relays has | 13.2, 13.0, 13.3% | | |
| not if two of them have | 12.9, 12.9, 13.1% | 20.8% | 1,138 |
| **the same, but for returns after a shift** | the same: it has no part-timers | | **123** |

The first guess was that a longer wait would deny the censor its gain. It did not: its standbys die in time, as any relay does. What parts its homes from honest ones is that their relays come back. It keeps 0.2 to 0.5 of a point, about the spread between seeds.

Every other scenario that was run, before / after, one seed:

| scenario | known, peak | mean | moves |
|---|---|---|---|
| `1-three-hundred` | 0.75% / 0.75% | 0.156% / 0.156% | 3,030 / 1,996 |
| `2-hostile-nodes` | 11.72% / 11.72% | 2.12% / 2.12% | 33,031 / 30,648 |
| `2-ride` | 7.175% / 7.175% | 1.84% / 1.84% | 29,390 / 27,291 |
| `3-silent` | 11.72% / 11.72% | 7.44% / 7.56% | 28,999 / 27,113 |
| `4-daily-cry-wolf` | 1.85% / 1.85% | 1.28% / 1.22% | 6,920 / 39 |
| `4-daily-grind` | 6.275% / 6.275% | 5.48% / 5.72% | 200,418 / 199,676 |
| `4-daily` | 3.025% / 2.825% | 2.38% / 2.39% | 62,468 / 60,328 |
| `5-million-grind` | 15.45% / 15.45% | 3.15% / 3.15% | 12,426 / 10,708 |
| `5-million` | 12.32% / 12.32% | 12.1% / 12.1% | 4,443 / 2,128 |
| `6-knock-out` | 23.5% / 23.5% | 4.25% / 4.25% | 32,370 / 30,735 |
| `enumeration` | 11.72% / 11.72% | 2.12% / 2.12% | 32,309 / 30,648 |
| `everything` | 77.08% / 77.58% | 34.9% / 34.7% | 5,895,626 / 5,677,011 |
| `fakes-few-networks` | 0% / 0% | 0% / 0% | 12,813 / 10,246 |
| `fakes-many-networks` | 0% / 0% | 0% / 0% | 52,821 / 50,772 |
| `follow` | 38.42% / 38.75% | 29.7% / 29.1% | 910,370 / 861,949 |
| `followed` | 9.125% / 6.35% | 7.8% / 5.43% | 648,456 / 510,024 |
| `habits-daily` | 4.475% / 4.25% | 3.13% / 3.14% | 122,113 / 119,244 |
| `habits-flood-shadow` | 16.2% / 15.95% | 15.3% / 15.2% | 881,321 / 863,486 |
| `habits-flood-squat` | 78.15% / 78.2% | 76.4% / 76.4% | 164,338 / 161,772 |
| `habits-flood` | 16.78% / 17.3% | 15.9% / 16% | 747,190 / 726,725 |
| `habits-grind-squat` | 9.7% / 9.25% | 8.91% / 8.77% | 129,473 / 126,657 |
| `habits-grind` | 9.425% / 9.3% | 8.82% / 8.37% | 728,318 / 686,256 |
| `habits-siege` | 39.15% / 38.2% | 30.2% / 29.7% | 867,352 / 855,274 |
| `hostile-relays` | 0% / 0% | 0% / 0% | 279,208 / 277,243 |
| `ingress-all` | 11.45% / 11.45% | 11.4% / 11.4% | 613 / 6 |
| `ingress-cry-wolf` | 11.45% / 11.45% | 11.4% / 11.4% | 0 / 0 |
| `ingress-one-operator` | 11.45% / 11.45% | 2.56% / 2.55% | 38 / 6 |
| `knock-out-long` | 32.98% / 32.98% | 12.7% / 12.9% | 44,539 / 39,520 |
| `knock-out-silent` | 23.5% / 23.5% | 20.8% / 20.8% | 16,284 / 14,218 |
| `nat-claimed` | 6.525% / 6.525% | 0.411% / 0.411% | 133,757 / 49,375 |
| `nat-followed` | 10.72% / 6.55% | 8.78% / 5.93% | 719,863 / 439,702 |
| `nat-grind` | 1.45% / 1.2% | 1.05% / 0.844% | 183,989 / 58,974 |
| `nat` | 11.65% / 11.65% | 0.781% / 0.781% | 124,389 / 43,662 |
| `sleeper` | 57.5% / 59.1% | 29.2% / 29.8% | 227,974 / 217,255 |
| `squat` | 54.73% / 54.33% | 32.5% / 32.4% | 61,892 / 60,098 |

**The patient censor gains.** `sleeper` peaks at 59.1, 59.3 and 59.1% over three seeds, against 57.5, 56.8 and 57.6%. We take it that a home which ran out of seats used to scatter its people, and so lost its Sybil its hold on them. If so, any fix that keeps those homes together gives the same; no other was run on this scenario.

The censor loses most where it follows people. We take it that fewer people move, and so fewer land beside those who are followed.

**1430 went with it.** A part-time relay had short grants only so that it would not use up a seat. It is now granted as far ahead as any, which [1602](1602-attempts-on-the-councils-open-bugs.md) had tried at the price of 2.5 times the moves.

### What it would have left

**A spent budget.** In one run a home's relays die one after another. In another a censor with an identity there knocks out each as it is shown. Every honest party sees the same silences. A design that serves the first without bound shows the second every relay, against P5. So some run of deaths costs a voucher; only the numbers are choices. Two rations are tighter where a run looks like an attack: two silences within an hour, and two relays that came back.

**A retired home.** A quarter have paid to leave a relay that answers its portal. In one run those who stay are honest, and the informer has left. In another it is among them, and asks for the successor as they do. A free successor for the first goes to the informer in the second, who blocks it and asks again, for no puzzle.

**Its tests,** which went with it. `TestOnlyTheBudgetRefusesASuccessor`, `TestASeatIsVacatedOnlyOnceItsRelayCanBeListedNoMore`, `TestKnockOutsWinNoVacatedSeat`, `TestNobodyPaysForARunOfDeadRelays` and `TestAHomeOnAShiftOutlastsTheCouncilsOutage`. `TestNobodyPaysForAHomeThatIsOutOfSeats` runs a whole network, in which the first relay comes back.
