# A gateway sheds by processor lag, and its front refuses the rest

**Problem.** The first gateway bounded the posts in hand at 4,096 and gave a hint beyond that. At twice its peak rate its
goodput was nil. The queue was in the scheduler and the sockets, ahead of any handler that could count it, so every post was
served, and too late. Memory was bounded; time was not.

**Measured** with `cd bench && go run . overload` and `go run . nginx`: a gateway on one core, 70 node processes, an open-loop
sender, 4 s at each rate, on a quiet 32-core machine. Goodput is lookups answered within 1 s, as a share of the peak.

| gateway | callers | peak, a second | at 2x | at 10x | no answer or hint at 10x |
|---|---|---|---|---|---|
| a bound on posts (0f1ce0d, one run) | a handshake each | 976 | 0% | 0% | 100% |
| | kept connections | 3,761 | 1% | 0% | 99% |
| the governor (1d442d4, three runs) | a handshake each | 1,178–1,220 | 68–93% | **30–45%** | 0% |
| | kept connections | 3,253–3,496 | 75–77% | **51–56%** | 0.2% |
| the governor behind nginx with a rate limit (ea1d47a, three runs) | kept connections | 3,000–3,051 | 98–100% | 83–100% | 0% |

One run with kept connections is left out: its ramp stopped early at 2,139, which made its 109% meaningless. The ramp now
goes on past one slow second. On a busy machine the last row gave 49%. Afterwards, at half the peak, every run of the governor
served everything; the first gateway still lost 30% with kept connections.

**The governor** asks every 50 ms how long a ready goroutine waits. Over 25 ms it lowers the rate of new connections, and only
at that rate's floor the rate of posts: those already connected are half way to a relay. A hint over HTTP needs the handshake
that is being saved, so a connection turned away gets a seven-byte TLS alert, which clients read as "retry in 2 s".

**By itself it misses the target of 80%.** Accepting, alerting and closing took 24 µs or more in a profile, against 830 µs to
serve, and there are nine of those for each one served. Not accepting at all would save that, but gives no hint. So the last
word is the front's, which has other cores: `deploy/nginx.conf` limits the rate to what its gateway can serve. That limit must
be set by hand, and the governor remains for when it is wrong.

## One hot region
`go run . hot` (1d442d4, two runs) has 100,000 clients ask for one region, through a gateway on eight cores, while others ask
400 times a second. The p99s are on loopback, in ms; a real lookup adds about 190.

| the 100,000 come within | served, the rest hinted | p99 of other rows | other regions of its row |
|---|---|---|---|
| (none come) | | 2.6 | p99 2.6–2.7 |
| 60 s | all | 2.8–2.9 | p99 3.0–3.4 |
| 20 s | 45% | 3.7–3.8 | p99 4.0–4.3 |
| 5 s | 5% | 13.2–13.4 | **60–62% hinted**; the rest p99 69 |

None was lost. Other rows move by under 6% of a real lookup, though by more than 20% of the bare figure from the third line on. A node sheds a region only when it has over 2,000 lookups a
second in all, or one Sybil could use up its home's share. The last line is a miss: a node must open a parcel to learn its
region, and that is most of the cost, so past what one core can open it sheds blindly. A region tag outside the parcel would
cure that, and would let a gateway tell homes apart, against P6.

## Junk
`go run . flood` (1d442d4, one run) sends 3,333 junk messages a second for 15 s at one member, while 333 honest lookups a second go on.

| target | resident before, and at most | honest lookups |
|---|---|---|
| a node | 27.9 MiB, **33.2 MiB** | all served, p99 11 ms |
| a gateway on two cores | 34 MiB, 243 MiB | 94% served, 6% hinted, none lost |

A node is within 30 MiB at rest but not when flooded or hot (31.3 MiB). 21 MiB of that is pages of the one binary, which
holds every role and which all nodes on a machine share.

A full listener closes its oldest connection that has never made a sensible request, rather than refuse a new one. A limit
for each address would not do: the flood has a thousand addresses, and thousands of honest clients share one.
