# A portal doubts itself before its relays

**Problem.** A client waits while the portal tells a dead relay from a blocked one, so the verdict must take about a second.
But each false "gone" may expose a successor, and a portal that is paused or cut off sees all its relays fail at once,
just as in a true die-off.

**Options.**
- *A limit on the share reported at once.* It slows exactly the die-off that matters. Not built.
- *Trust the trunks:* report only while others are heard. A portal that can hear but not send passes that test. Not built.
- *A witness.* The portal pings the council from its egress, and a failing probe counts only while those round trips go on
  without a gap. One mechanism covers a restart, a pause, and a partition in either direction.

**Choice.** The witness, with a limit kept for the one case that it misses: a portal that reaches the council but under a tenth of
its relays waits a minute. Reports are not queued or retried. The portal keeps comparing what it sees with what the council
says, so no verdict from before a partition arrives after it.

**Measured** on a simulated clock and network, 40 ms between any two parties, with no time for computing, disks or consensus
(`go test -v ./internal/portal`).

| from | to | |
|---|---|---|
| a member asks for a probe of a live relay | the answer | 0.20 s |
| the same, of one silent for a second | gone | 1.04 s |
| 10 of 20 relays fall silent, and nobody asks | all reported | 2.65 s |
| a seat is granted | every member has the registration | 0.13 to 0.17 s |
| a portal is killed; falls silent | the relay is reported at a sibling | 0.47 s; 2.09 s |

In 150 random schedules of crashes, empty disks and one-way cuts (`-run Random -schedules 150`), no relay that stayed up was
reported gone at first. A later run failed schedule 138: a sibling reported a relay that took over 8 s to leave a portal which could
send but not hear.

**The council keeps each relay's ticket,** sealed under the operator's key. Without that, a relay that died with its portal could
never be probed, and its home would never be refilled.

**Wrong guesses.**
- We cached "alive" for two seconds. A relay that died in that time was called blocked, which costs its client a voucher. Now 0.4 s.
- We thought that the portal's own trouble ends for all its relays at once. When the first trunk came back, probes of the others had
  been failing for 40 s, and all were reported. They now start again.
- A trunk that is quiet now and then is slow, not silent. A relay 1.8 s away was reported gone, and dialed 37 times in 50 s; now
  it is not, and dials twice.
- A sibling is not as good as a relay's own portal: with the council down it has none of its grants.
- A fixed second of patience suits only good links. With 400 ms and 5% loss added, live relays were reported gone in each of ten
  runs. Patience now grows with the lag lately seen on the path. The first version of that still failed 3 runs in 100, and the second
  5 in 460; the third passed 320 of 320 (`-run PoorLinks -count 160`).
