# 1602: attempts on the council's open bugs

[Entry 1601](bugs/1601-what-the-council-still-gets-wrong.md) says who found these. Each section says what was built and undone. The rest are arguments by one model, which nobody else has checked. Where a design exists it is named, and the bug stays open.

## 1430: a shift's grants. Built, and undone

A part-time relay was seated as far ahead as any other, and only in a home with four free seats, not three. `scenarios/model/volunteers/part-time.toml`, for 20 days, one seed:

| part-timers | moves, before | after | used on their first day, before | after |
|---|---|---|---|---|
| a tenth of 4,444 | 983 | 2,498 | 99% | 99% |
| half of 8,000 | 1,796 | 6,698 | 16% | 11% |

A seat stays taken for as long as its grants run, so homes ran out of seats. That costs vouchers every day, to prevent a wait in an outage that a part-time relay would seldom outlast.

## 1421: a bare majority of an odd shard. A limit

See [1421](bugs/1421-a-bare-majority-of-an-odd-shard.md).

## 464: lost disks beside a member that is down. A limit with four or seven members

Of 3f + 1 members, say that d are down and a have lost their disks, with d at least 1. The rest decide alone unless d + a is over f. But then those d + a, with f hostile ones, are a quorum. They may have decided a block that only the d honest ones now hold and have acted on.
Those who are up and honest see the same if no such block exists. To vote forks the first run, and to wait stops the second. That covers one down and one lost of four, and one down and two lost of seven.

With five or six members, one down and one lost stop the council too, yet with one hostile member they are no quorum. There the member could rejoin once it had heard more sound members than the hostile ones and those that a quorum can spare. That was not built: a second lost disk at the same height would count the first as sound, which needs a proof of its own.

## 1321: two witnesses of four down

A portal and a gateway save a grant while the other two are cut off. The members go back to snapshots, that portal is down, and that gateway lies. The restart sees just what it would after a plain power cut with one portal down.
So to save without d witnesses, restart without r, and outvote f liars takes d + r + f + 1 of them. Four cannot give 2, 1 and 1. [931](931-a-quorum-of-witnesses.md) and [952](952-four-last-wrong-answers.md) each built one choice.

The third was built and undone: two save, and a restart hears all four. The marked test passed, and `TestNoRestartMissesASave` failed, since one dead gateway then stops a council that has rebooted.

| not built | why |
|---|---|
| Trust a portal alone for its own relays' grants | A restart that misses that portal could then give none of its homes a successor |
| Name each home's heir in advance | It takes one seat of five, which worsens 1434 |
| A shard's majority as the fifth witness | It would work, so this is no limit. Nodes would need a durable store of checkpoints, and anyone can run them |

The guide recommends three gateways. `TestFiveWitnessesGiveASuccessorThoughTwoAreDown` shows that to suffice. The marked test now runs a whole network, where it checked only the quorum's size.

## 1434: out of seats or budget, or retired

A relay that dies and one that is knocked out look alike (limit 49), and P5 bounds what the second may earn. So some run of deaths must cost a voucher in any design, and that part cannot be fixed. The seats are another matter: a dead relay holds its own for three days, since its grants are signed ahead.
It could be freed once replicas had saved a notice for every epoch. The ledger would need proof of that, and limits 147 and 148 would become breaches of P3. A retired home could have a successor too, which would go to the informer who emptied it. [Entry 1434](1434-homes-out-of-seats.md) has an attempt that was built.

## 1432: one member holds up a change

When four grow to five, four shares are needed. A member that stays silent may be hostile, or honest and cheated by a hostile dealer who will then fall silent. To go on in the second case leaves three shares, and the keys are lost for good.
Publishing a silent member's share would let the change pass, but one member fewer could then open every address, against P6. Publicly verifiable dealing would part the two runs. Kyber's shares points, where signing needs scalars, and we will not write our own.

One attempt was built and undone: a change of the council's size went on with a threshold of deals, responses and pledges. The marked test passed, but `TestTheOldCouncilSitsUntilTheNewcomerHasAShare` failed, and so did 12 cases of `TestNoLieLeavesAnHonestMemberWithoutAShare`. It gave the others no time to answer. One that did would spare slow members, and leave the case above.

## 1418, 1419 and 1420: time that no trusted clock has counted

After a reboot with no portal that ran on, an outage and fast clocks look alike. Whatever bound is chosen, 1418 lies under it and 1420 over it. But neither is a limit: if vouchers aged by the epochs that the council has seen, as identities do, any jump could be followed at the price of some leases. That changes what a voucher's epoch means to clients too.
The time is not kept "for good", as 1601 says. It is given back at 1%, which `TestTimeThatFastClocksAddedAtARebootIsGivenBackSlowly` shows.

Two fixes for 1418 were built and undone. The marked test passed with each.

| attempt | what broke |
|---|---|
| Believe an outage of only an hour, unless portals vouch for more | A longer power cut then waits for the operators: `TestAnOrdinaryOutageNeedsNoOperator` |
| Give back all that was gained, as soon as the wall clocks are far behind | It also gave back time that had really passed, so expired leases would be live: `TestPortalsShowAPauseThatTheCouncilsClocksHide`. A narrower rule, for gains at a reboot only, was not built. It would do the same if clocks were wrongly set back after a true outage |

In 1419 a node cannot know that no lease was issued during the stop, so it must wait at least until the council's time has passed those. It could stop raising its floor there, and so wait for the stop and a lease or two, not fifty times the stop. That was not built: from then on it would serve leases that have ended by every true clock, which the checker counts against P2.

## 1407 and 1408: restores

With every member's disk lost, no server has the identities since the backup. Witnesses could keep each block, sealed to the council's key, and not only its checkpoint. That would mend all three harms of 1407, and makes them a second copy of the ledger.

In 1408 no rule can order the two eras. A later restore with a slow clock looks like an old snapshot of an earlier one, which was started while the true server was down. But a client need not choose: it could keep an identity in each era, and follow whichever answers. Wallets and `record.Network` hold one chain of rosters, so that is a new design of both.

## 1413, 430 and 31

- **1413.** A grant already names the key that its contact is sealed to, so a new key could begin at an epoch. But every client must then fetch its home's key again, and released clients would be left with relays that they cannot open. It needs a protocol revision. Address tags would change too. [Entry 5520](5520-new-keys-for-new-members.md) did that.
- **430.** A bounded table cannot remember revocations without end, so one must fill unless links expire. Clearing one member's table now [loses nothing](bugs/1831-the-council-forgets-revocations.md) that the others have, and frees most places, but it still takes an operator.
- **31.** [Entry 531](bugs/531-members-far-apart.md) has two attempts. No third was made.
