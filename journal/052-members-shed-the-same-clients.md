# Members shed the same clients

**Problem.** A redemption needs answers from 5 of 7 members. With only a bound on requests in progress, each member turned
away different clients, and a claim that any one of them took still had to be verified and decided by all. Offered 6,000
re-hops a second, the council did most of the work and served a tenth of them.

**Options.** `go test ./internal/council -run - -bench 'Rehop/down=1/rate=6000' -benchtime 1x`: 2,000,000 identities, six
of seven members up and 40 ms apart, in one process with the load generator, which together saturate 32 cores. Three runs
each, in turn, on a machine doing nothing else.

| | served a second | p99 of those served |
|---|---|---|
| a bound at each member (4a2afb2) | 203, 597, 758 | 9.2, 5.3, 5.5 s |
| shed by a rank that all members share (39141fe) | 50, 1,700, 2,012 | 6.1, 2.2, 1.7 s |

The first run of each lost much of its CPU to the host (26 s and 37 s of waiting, against under 9 s in the others). That
the second option then served only 50 shows its limit: it sheds after opening a parcel, so it does not help a member that
lacks the CPU even for that. The second commit also narrows the lane from 8,192 to 3,072; the two were not measured apart.

**Choice.** The rank is a hash of the identity, the time to 2 s and the council's secret, so outsiders cannot grind it. A
member starts to shed when a lane is a third full, lowest ranks first. It needs no feedback loop and no message.

**Below overload** (same command, one run each, before this change, with a load average of 30 to 60 from other work):
333 a second gave p50 0.15 s and p99 0.21 s, and with a member down 0.17 s and 0.60 s. 1,700 a second gave 1.6 s and 4.5 s,
and with a member down only 43% were served: the run that prompted this entry.
