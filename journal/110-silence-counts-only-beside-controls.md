# Silence counts only beside controls

**Problem.** `mute-site.toml` (`--council 7 --portals 3`) replaced sound relays: 5 times in one run of 9e95291, and 25 in a second
with each verdict logged.

**Cause.** We expected it at the recovery, and it was at the onset. The witness of [041](041-a-portal-doubts-itself-first.md)
asked only that *some* member answer, and two were on the portal's side of the cut. A threshold counted as present for 5 s more,
and the portal still heard over a tenth of its relays. In those seconds the first muted portal found 139 of its relays gone, and the
second about 200. We did not trace how each report then reached the ledger. Each of the three doubts looked at a different
stretch of time from the silence that it excused.

**Options.**
- *Shorten the 5 s.* It mends this case, and leaves five patiences and three doubts. Not built.
- *Drop the heartbeat, and ask only when a client complains.* An idle portal would be far cheaper. But the first client of each dead
  relay would wait for the whole verdict, and the first of each relay on a silent portal for its move. Not built, so that cost remains.
- *One rule:* gone after four good rounds in a row, where a round lasts until the council and most of eight other relays have
  answered the same question. Built, as `portal/liveness`.

A relay that speaks on its trunk is now never gone, and "alive" takes one ping. A closed port costs only a place in the reserve,
and the council enforces that, so no race can turn a flood into a successor.

**Measured.** One live run each, on a busy machine.

| `mute-site.toml` | sound relays replaced | refills | p50, p99 |
|---|---|---|---|
| 9e95291 | 5; 25 | 146; 163 | 0.79, 3.2 s; 0.81, 3.3 s |
| the rule (7d148cd) | 0 | 142 | 0.83, 3.5 s |
| with [111](111-a-portal-knows-only-its-own-relays.md) | 0 | 137 | 0.83, 3.6 s |

`TestPortalOnAMutedSiteLosesNoRelay` loses 12 of 12 under the old rule, and none now. `portals-cut`, `portals-crash`, `relays-cut` and
`council-down` broke no promise. In the simulation, with round trips of 20 to 280 ms, 13 kinds of fault cost no sound relay in 1,000
seeds each, and a fourteenth none in 300. From death to verdict, of which the first 0.6 to 1.2 s is the missed heartbeats:

| relays that die | median | worst |
|---|---|---|
| 5% to 80% | 2.5 s | 3.85 s |
| 95% | 67 s | 72 s |
| all | when another relay attaches | |

**What the simulation found.**
- A round that began before the portal seemed cut off could be finished after it: 2 seeds in 1,000. Seeming cut off now fails the round.
- Controls drawn from those heard within a whole beat included the newly dead. It is half a beat.
- A relay suspected in mid-round waited for the next. It is now asked at once.
- Its own first version lacked relays that open a new trunk, and forgot a link's lag too abruptly. One planted flaw went unnoticed
  until a link that queues was added to the faults.

**Left.**
- A second seed of `mute-site`, and `brief/spike.toml` before and after, were all void on a saturated machine. So the crowd's waits are
  not compared. That spike had 4 violations of `recovery`, and the three that it printed were sound relays replaced. A starved process
  of relays looks like a paused one, but we did not confirm that this was the cause.
- In `relays-cut`, 13 clients paid to leave relays whose links had 400 ms and 5% loss added, and one such relay was retired. A ping
  comes back sooner than a probe did, so a client gives up sooner. We have no figure from before.
- The portal's code is no shorter.
