# 3120: trying to break the quicker verdicts

The aim was to make [2930](../2930-sites-that-have-worked.md) to [2933](../2933-a-portal-near-its-limit.md) replace a sound relay, or miss a dead one. Nearly all of it was found by reading, and then shown on the fake clock with 4 to 16 worlds for each case.

## What broke

| fault | before | cause and fix |
|---|---|---|
| A router forgets its connections and is down for 4.5 s, on a round trip of 0.6 s | 5 of 8 lost the seat, and none of 4 with the 20 s | Each knock was ended after 0.4 s, so none could get through, and the round that waited for it could not start again. Knocks now overlap. The portal allows four round trips, not two, since attaching takes four and a half. Now 0 of 16 |
| A relay of revision 3 is forgotten by its router | by reading: it may take 14 s to notice, and had 7 | `Attach` now says `prompt`, and any other relay keeps the 20 s. No old program was run |
| An open relay's line is down for 4.8 s, on a round trip of 0.6 s | 2 of 8 | The fault began as an answer was on its way back, so the last call fell inside it. That call now goes a round trip later. Now 0 of 32 |
| A relay 0.4 s away loses its uplink for 1 s, four times, 19 s apart, while someone asks | given up | [2265](2265-a-relay-that-keeps-changing-its-tricks.md)'s ragged run was any gap over 2 s, and a gap includes the handshake. It must now also exceed the slow beat and four round trips |
| A lone portal missed dead relays for 20 s | 26 of 125, in a traced `bench portal` | All that were read had a round trip of 1 s on record, the most that is kept. A refusal over UDP is heeded after four of those, and counted for 4 s from the dial. It now counts for that much longer |
| A server under `MemoryMax`, or beside others | by reading | Garbage was sized by the machine's total and the root control group. It now goes by what is free, in the machine and in every group above the process, after each collection. No process was killed to show it |
| An exit that has lost its controls and 15 of its 16 sites | `ok`, with a warning | That is a false `ok`: a provider's own sites and caches outlive its upstream. A quarter must now answer. A site that has since been denied acquitted it too |

## What is open

A relay behind NAT that loses its path for good needs seven round trips to a sibling, after up to 4.75 s to notice. So 0.3 s always fits, by computation.

| round trip to the sibling | lost, with the 20 s | with the 7 |
|---|---|---|
| 0.54 s | not run | 0 of 24 |
| 0.7 s | 0 of 12 | **5 of 12** |
| 0.84 s | 9 of 12 | 12 of 12 |

A sibling that is overloaded would do the same. It is no limit, since the sibling knows. But the two witnesses are chosen by key, and are seldom the one that the relay chose. A relay could leave out `prompt` when its siblings are far, but it has not measured them when it first attaches, and cannot know their load.

## What held

- Behind NAT: a lost path, also with 5% loss; a line that loses 20%; outages of 4.8 s; outages of 3 s and 4 s, 1 s apart; a relay's restart of 4.5 s; a portal's restart, and its outage just before the relay's. Open relays, on `tcp` and `udp`, bore the same outages.
- `behind-nat`, before these fixes, and `nat-short-lives`, after most of them, ran whole on real processes with no violation. The second counted one sound relay retired. By their statuses it was none of those that stayed up, so it had come back from a shift off.
- **A wrong guess.** Dropping only what a relay sends cost it the seat in 8 of 8 worlds, and in 2 of 4 before. But the fake network has no acknowledgements, so the relay went on hearing its portal. Linux stops delivering after 0.3 s, which makes it a plain lost path.
- **`portal-flaps`** is 5 s later because of the 0.9 s before suspicion: with the old rule its time returns. Its client asks every 5 s, so that is one step.
- **2463 is a limit** for an exit that has never reached anything. Where the line lies for the others is a choice. It was "one site of 16", and is now a quarter, so a lone user needs three quarters of all offers to empty such a portal.

## Changed tests that were read

| test | finding |
|---|---|
| `TestEachUserHasOneVoteOnTheExit`, `TestDeathsAfterRegisteringCostOnlyTime`, five transcripts of liveness | They follow the new rules |
| `TestHostileControlsCannotStopADecision` | One round trip looser, as the rule is. **The later last call changed it again:** its two rows of 5 s allow a second trip, less a tick, which is the new floor. The others, and every worst case, are the same |
| `minority-answers` | As strict. But `nodes-cut` has a partition of 25 s, and nothing shows that the flaw is caught in that |
| `TestAuditIdleClients` | Sound: the address left out is the audit's own |
| the test for 2443 | The same as 1447's first. But that network has no relay that such a client could take, as [1447](1447-stun-and-udp-both-lost.md) says, so it would fail after a fix too |
| `Unsettled`, for empty homes | Sound: a relay with people is judged as before |

## Not tried

Real processes with loss, a router that forgets or a one-way cut; witnesses that are unsure, but by reading; more than two portals; the budget for pings; a portal's memory at `max-buffered`.
