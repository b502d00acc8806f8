# A restore takes away the seats that were never used

**Problem.** [197](197-what-the-trials-found-next.md) left `seat-from-the-backup` unfixed. A copy can hold a successor that died before it registered. The lost
history replaced it, so the home never saw it. After the restore it was shown all the same: one relay more than P5 allows.

**Options.** Only the last was built.

| option | why not |
|---|---|
| give up the seats of the copy's last seconds | no number of seconds is enough, since a paused relay or a silent portal delays the news without limit. And it unseats sound relays |
| portals keep what grants they have for young seats, and get no more | every home made just before the copy loses its relay after three days |
| the restore command looks each home up on the nodes | exact, but it puts a second lookup client in the command |
| **the state knows which seats have been used** | chosen |

Members already get a copy of each registration. One that sees the first for a seat says so in its tick, and a restore clears the seats for which nobody had.
One member's word is enough: a lie brings back only the old fault. It costs a tick from each member for each new seat, and about 60 lines.

**Evidence.** The schedule breaks the old code only at times, and passed at 96af294 in the one run that we made. So the test is
`TestARestoreTakesAwayASeatThatWasNeverUsed`. The schedule is now among the trials.

**Left.** A seat that was first used in the copy's last moments, before the tick was decided, is lost like any later one. The cost of the extra ticks was not measured.
