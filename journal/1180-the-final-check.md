# 1180: The final check of revision 3

It was made independently of the code's authors. The [list of promises](../docs/promise-list.md) has the verdicts.

## What the checks did not reach

The audit's networks had no lifeline, STUN server or zone, and random schedules drew nothing new since revision 2.
The audit gained schedules for the lifeline and its accounts, NAT, blind calls, braids, DNS, drains and reloads, a relay that stands still, and a storm on most of those at once.
Random schedules now draw `tls`, NAT, shifts, people online, a failing or hostile lifeline, and a held council. `held-time` is a new trial. Neither check has `--tun` or a front.

The new schedules found bugs 443 and 460, and showed a crashing lifeline carry 13.5 MB of an allowance of 8, before that was fixed.

## The runs

They took 47 minutes on 30 cores, which were about four fifths busy. The first 31 minutes used 47bc7342. The rest had e4d2f7ed too, the fix of bug 461, and **the earlier runs were not repeated with it,** except for 10 that were chosen for their faults of portals or their results.

| | runs at 47bc7342; with the fix | result |
|---|---|---|
| 104 of the 110 fixed trials | 72; 38 | Four broke a promise: bugs 462, 463 twice, and 465. Two showed bugs 31 and 412, as marked. See below for three more. The rest passed |
| 20 fresh random schedules | 19; 1 | 16 passed, two were void, one showed bug 464, and one a fault of the scanner |
| 20 broken builds | earlier that day | All were caught, one only after a repair. Their controls passed with the fix |
| all 203 of the audit's schedules and cases, with the soak | 122; 85 | Two failed, by bugs 460 and 461. One showed bug 443, and some limit 100, as marked |
| all 31 of outsider's scenarios | 26; 5 | Passed |

Beside twenty other runs, `overload-wave` **failed** with a p99 of 13.3 s against 10 s, and `starved-wave` and `overload-late-then-stalled` were **void**. None broke a promise.
They were run again on cores that were about half busy, to tell load from a fault. The first took 8.3 s, the second passed, and the third showed bug 465. A later pass does not undo a failure.

| in the 149 valid runs of trials | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | `identities` | `recovery` |
|---|---|---|---|---|---|---|---|---|---|---|
| checks | 247,241 | 316,055 | 98,377 | 258,949 | 68,217 | 17,628 | 209,358 | 46,159 | 11,496 | 297,836 |
| violations | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 3, all false | 0 | 109 |
| `apart` | 29 | 0 | 0 | 0 | 0 | 0 | 0 | 207 | 382 | 506 |

`poisoned` passed afterwards, with the fix, and is not in those counts. `slow-council` and `hostile-nodes-02` were stopped unfinished, for lack of time.
**Not run:** the whole of `rough-crowd`, the two trials of bug 50, and `--council 7`.

## Failures

**461, fixed: sound relays were replaced after their portals restarted,** against P5. An old schedule found it, `TestAuditPrivateRelays/long`: both relays in service were given up 20 s after they had come back, one while it carried downloads.
A portal refuses a relay's first write if it has yet to hear the council. The relay then waited for its next check, which is also after 20 s, so the two raced. Short leases hide that, and most schedules have them.
The first guess was a portal that had woken from a pause 0.5 s earlier. But the relays were at its sibling, and the fault came without any pause, in one of six runs on real processes.
On the fake clock a plain outage of 22 s is enough. `TestARelayThatReturnsBeforeItsGrantsKeepsItsSeat` failed 5 times of 5 before e4d2f7ed, and passed 30 of 30 after.
`TestAnOutageOfPortalsCostsNothing` could not see it: `Cost` counts only the successors that reach a wallet, and a client whose relay works asks for none.

**460: a portal's short outage resets connections.** In `TestAuditBehindNAT` a cut of 4.8 s broke 7 streams of 518, each with a reset. The relay fails over in 2 s, and the client gives the old portal six times its wait for a late answer, here 2.7 s.
That time does not count while other bytes arrive: beside other traffic, a download outlasted a cut of 12 s. Waiting longer would hang programs whose portal is really dead.

**462: a full portal cost a voucher.** In a valid run of `overload-full-portal`, one person paid after 50 s of the portal's refusals, with the reason `room`. Another had only the lifeline for 70 s.
A refusal should move `carrying`, and so be no evidence. We did not find why that failed. The trial had passed at 8bc4d202.
By reading, `noteRefusal` misses three cases that a client takes for a lack of room: an idle session that is evicted, a relay whose seat is unconfirmed, and one that is not in service. None was tested.

**463: `with-the-portal` broke `recovery` 52 times.** No sibling knows the addresses of relays that die with their portal, so the council waits out the 4 minutes for a silent portal. That is Moving's design, and we found no run of this trial since it came.
The lifeline gave 99% of asks a first byte within 3.9 s, and nobody paid. `found-716777455` broke it 17 times with the same symptom: there a relay dies 3.6 s before a portal.

**464: seed 956665896 broke `recovery` 39 times.** One member of four was killed, and another lost its disk. That one signs nothing until it has heard all three others, so 18 of 26 newcomers never got in. Everyone who had a home connected.
It is probably a limit, since the dead member may hold a vote that the other has forgotten. Nobody has checked that argument.

**465: one lookup took 30.04 s,** against P1, in a valid run of `overload-late-then-stalled` on quiet cores. The next slowest took 23.2 s. It was a connected client's, and began 6 s before the portals stalled. Perhaps it waited in the tunnel; that was not traced.

## Checks that were wrong

| check | what was wrong | now |
|---|---|---|
| The scanner, on `tls` | It took a flight for answered once it had sent a copy. So seed 483595398 broke P8 three times: paused relays woke, and each took one of several waiting copies of a hello that nobody had had answered | It needs a reply, as on the other carriers. That seed passed, and `site-accepts-a-replay` is still caught |
| The broken build `sixth-seat` | Not caught. A silent relay now gets 5 s, so only four successors fitted in 45 s | It runs for 80 s, and is caught |
| `red-restore` | Its `Poll` lacked three new fields, so no member took it | It has them |
| `stale-portal` | It awaited the new era with both portals down, which the rule for witnesses forbids | The stale portal starts first |
| `TestAuditAGrownCouncilStops` | It missed an amendment that a member was given by its peers | It sees both messages |
| Random schedules | On slow lines, people online were late for the start, which voided two runs | Slow lines have none online |

The first five changes were checked independently, by reading.

Seed 720171032 was void on three full cores, and broke P8 12 times. In the cases that were read, the *ordinary* site had not answered in 5 s, since it runs in a starved process. The checker was left as it is.
`offers` failed once on those three cores too: no member answered two of its last check-ins within 4 s, just as three more networks started. None denied an identity. It passed in the runs above.
