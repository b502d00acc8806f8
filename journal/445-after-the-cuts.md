# After the cuts: sizes, speed, and what is still wrong

**Result.** The users' program meets its budget, and the whole does not. No trial broke a promise after the cuts and the new features.
**`frozen-lines` is three times slower than before the new client,** and its run reported three violations of P8, which are probably the test's own.

## Size

| | `hopscotch` | all shipped code | binaries (Linux, not stripped) |
|---|---|---|---|
| 3bf9b2c, before the cuts | 19,949 | 37,534 | 18.6 and 66.0 MB |
| d5d2833, after them and mixed versions | 18,023 of 18,500 | **36,508** of 33,000 | 18.7 and 65.9 MB |
| e2a59af, with invitations and the other features | 19,984 of 20,500 | **39,181** of 35,300 | |

The features added **2,673** lines, against 2,300. We had guessed that 4,500 lines could go if a cut might cost speed or comfort. About 1,200 did: [380](380-what-the-client-could-lose.md) and the three
entries like it list what stayed, and nearly all of that closes an attack that has a test. `.ci/budgets` therefore holds the whole near its present size, and not at the goal.

## Speed

The two builds ran alternately on one machine of 32 cores. All runs were valid, with about 14% of relays known and no mistaken move.

| p99, in seconds | 3bf9b2c | f64b459, after the cuts |
|---|---|---|
| `wave`, those online (all stranded) | 4.81, 4.25, 4.39 | 4.88, 4.53, 4.54 |
| `flash-crowd`, on 16 cores each; two pairs only | 1.36, 1.42 | 1.37, 1.44 |

`wave` was 0.1 to 0.3 s slower in every pair. That is less than the spread between runs, but it does not show that the cuts were free. We did not look for the cause.
Neither scenario has been run since idle clients began to hang up ([432](432-an-idle-client-hangs-up.md)).

**`flash-online`** ran once in full at d5d2833, on 14 machines of 8 cores, and was valid, with no violation. The 4,938 people online waited 4.07 s at the median and **4.72 s** at p99, against a target of 4 s.
All 477 interrupted downloads went on, and nobody moved by mistake. The crowd's p99 was 1.34 s, with 32% stranded. The censor knew 14.7% of relays.

Three earlier starts on 8 machines each were abandoned after 150 s, unchecked, because the four that held the clients had no idle time. Nine such machines were 25 to 55% busy.

## Promises

At 129a26d all 128 trials that fit a machine of 8 cores passed, with 20 fresh schedules and the broken builds among them. At e2a59af all 29 of `outsider`'s scenarios passed. The six large trials have not been run since 3bf9b2c.
Varnia's runs have no invitations or private relays.

## `frozen-lines`

One run at d5d2833, on three machines. Everyone connected, but the crowd's p99 was **590 s**, where [187](187-frozen-lines.md) had 182 s, and 1,553 moves were mistaken. Nothing has been tried against this yet.

| asks on `tcp` | how many | over 200 s |
|---|---|---|
| by clients that never paid | 863 | none |
| by clients that paid | 1,156 | 418 |

A page takes about 40 s on such a line, which is also the deadline at which a client pays anyway. The slow asks that we looked at had paid about 41 s after they began, and ended when the freeze did.
We suspect two faults: the deadline ignores bytes that are still arriving, and a session that was [handed over](295-a-session-outlives-a-move.md) cannot progress in 16 KB.

**P8.** Two `udp` relays appeared to answer three altered replays, of 129,256 probes. The datagrams came 2 to 4 s after the probe, where a relay's real answers took about 1 ms. On several machines the scanner shares
its address with the clients, and these abandoned connections all the time. So its socket probably inherited the port of one, and received that connection's retransmissions. This is inferred, and not shown.
Giving the scanner ports of its own would settle it.
