# 1912: A line that drops bursts costs vouchers on `udp`

**Found by** an independent model's test of the client on rough lines. It is fixed but for the slowest lines.

**How it showed.** Lines passed 8 packets a second in bursts of 2, or 16 KB/s with a queue of 60 ms. All of 12 people paid to leave sound `udp` relays. None did on `tcp`, or with 35% lost at random.

**Cause.** The carrier cuts a QUIC packet into datagrams that leave back to back, and needs them all. Such a line drops the last of them at every repeat. A control is one packet, and passes.

**Fix.** From its third dial, three in four of a client's are *uncut*: each packet is one datagram, both ways. Relays need no update.

| on real processes, 18 people launching the client again and again | people who decided to pay |
|---|---|
| before, for 50 s | 13 |
| spacing QUIC's second and later repeats by 80 to 320 ms, for 50 s, twice | 11 and 12 |
| every other dial uncut, for 50 s; for 90 s on busy cores | 1; 8 |
| three in four uncut, for 90 s on those cores | 3, in 307 launches; no move was made |

**What failed.** Spacing connected on the fake clock, but the connections then stalled, and 12 runs of 12 paid. Giving a `udp` relay 15 s once it has answered broke the transcript in which one that swallows dials is left within seconds.

**Cost.** An uncut connection has a frugal shape for life: it hides its handshakes' lengths less well, and is sent a packet at a time. A censor can bring that about by dropping two dials, as it can a braid. Its datagrams of up to 1,330 bytes do not fit the narrowest paths.

## Spacing

That left dials crowding each other out, and connections that got a fifth of their datagrams through. These runs are on the fake clock, for two or three minutes, with a page of 8 KB each way every second. The line passes so many datagrams a second, one at a time, both ways.

| paid, of runs | 8 a second | 5 | 4 | 3 | 8, in bursts of two |
|---|---|---|---|---|---|
| before | 3 of 6 | 2 of 2 | | 4 of 4 | |
| uncut flows space their packets until a pair has passed | 0 of 3 | | | 3 of 3 | |
| and a lock, by which the first dial to be answered silences the rest | 0 of 3 | | 0 of 3 | 3 of 3 | |
| in place of that lock, each answer counts as getting further | 0 of 14 | 0 of 11 | 0 of 3 | 1 of 3 | 2 of 11 |
| any flow spaces, until a run of four has passed | 0 of 13 | 1 of 13 | | | 0 of 13; in bursts of five, 1 of 13 |
| **a run of 16, or a datagram just after a lost one; and answers keep a connection from being late** | 0 of 5 | 0 of 30 | | | 0 of 5 each, in bursts of 2, 5, 10 and 30 |

At 8 a second, spacing alone cut the longest wait from 16 to 25 s to 8 s, most of which is the first dial. A page then takes 3 s.

**The hard part is to tell this line from one that loses at random.** Widening a gap at each loss would, by arithmetic, slow a line with 35% loss without end. But a policer passes no long run, and nothing more of a burst once it has dropped part. So the receiver says when it has seen either, and that ends spacing for good. With 5, 20 and 35% lost at random, the mean of the longest waits after a launch was 0.5, 1.8 and 3.9 s before, and 0.5, 1.6 and 3.9 s after (36 launches each).

**Wrong guesses.** That the dials needed a shared lock: a trace showed the dial going well, and the verdict coming 3.5 s after its first answer. Counting answers as progress puts off the verdict and the other dials too, so the lock was deleted. It lasts 30 s at most, as for a frozen relay, since a relay can pretend it.
And that only uncut flows needed spacing: with bursts of two the first dial wins, and it is a cut one.

A third was to try a run whenever a handshake was slow. On a line that freezes, at a round trip of 2 s, the runs used up every dial, and both of two people paid. A run now follows only a loss, and has 1.3 KB.

With only the relay's datagrams policed, one run in about 20 still paid. The listener went on cutting its first packets into parts, which are a burst, and an old connection's answers did not count. With both mended, none of 48 paid or stalled.

**Real processes then showed that none of this helped short visits.** Eight people each launched the client three or four times, for about 15 s, behind nftables' limit of 8 packets a second each way. Of those with bursts of one, 2 of 4 decided to pay, twice, against 3 and 1 of 4 before. No connection had served, so the relay was suspect, and a suspect's progress was ignored.

| then | decided to pay, on real processes | paid, at 5 a second on the fake clock |
|---|---|---|
| the code before any spacing | 5 of 8 | |
| a suspect's answers count too | 0 of 16 | 6 of 6 |
| a listener answers a cut dial's scraps, and the dialer spaces its parts | 0 of 8 | 12 of 12 |
| a closed connection does not linger on such a line | 0 of 8 | 1 of 20 |

A trace showed the last: the connection of the visit before took every place on the line for 5 s. A first guess was that floods cleared the line falsely. That rule was made stricter, which changed nothing. The real line had no delay, since this kernel has no `netem`. A later visit's first page still took up to 21 s there.

**Still open:** that one in 20, after over a minute of visits in which no connection served.

**Traced later,** when 8 of 60 seeded worlds paid. All of four that were traced paid in the last visit. In three the relay had answered within a third of a second, on a connection that had owed its page for 9 or 10 s. Such answers no longer counted, since the client had been unserved for 30 s over several visits, and a restart begins no new patience. Without that bound, 3 of the same 60 paid. But a relay can pretend to be thinned, so the bound stays. The fourth had no answer in the 7 s of its last visit, and still paid without the bound.

**One datagram a second** still costs a voucher, after about 35 s where it took 7. The marked test wanted none, but it policed only that relay's address. That is a block by throttling, at a quarter of the least that a sound relay gives, and the move cures it. The test now wants exactly that, and no payment if the whole line is so slow.

**Tests.** `TestALineThatDropsBurstsCostsNoVoucherOnUDP`, on eight lines. `TestShortVisitsOnALineThatDropsBurstsCostNoVoucher`, `TestOneDatagramASecondCostsAVoucherOnlyIfAMoveHelps`. `TestShortVisitsAtFiveDatagramsASecondCostNoVoucher` passes since [2840](2840-four-wasted-vouchers.md).
