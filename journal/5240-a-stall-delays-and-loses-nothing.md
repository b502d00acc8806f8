# 5240: A stall delays an answer, and loses none

**Problem.** [2963](bugs/2963-a-starved-client-has-no-evidence.md)'s fix began a fault's 5 s again after every stall. `wave` paid 2 s for that ([5121](5121-what-the-fixes-cost-in-a-wave.md)). A fifteenth of `surge` on real machines fell from 96.4% with a relay in 15 s to 82.8%.

## Who the last were

These are the payments' own records from that fifteenth, at 8d042435. Seconds are from the wave, p50; p90; p99.

| those whose first relay was blocked | people | decided |
|---|---|---|
| never starved | 4,198 | 6.5; 6.7; 6.9 |
| starved at some time | 1,110 | 14.7; 16.2; 23.3 |

| machine | decided, p50 | its meter had lost | last starved at | late controls | usual round trip | drops |
|---|---|---|---|---|---|---|
| the best | 6.5 | 0.0 | | 0 | 0.2 | 0 |
| the worst | 14.7 | 3.5 | 8.8 | 2 | 0.2 | 0 |

A machine of phones has two bursts of work: the handshakes at 1 to 3 s, and the moves at 7 to 9 s. The first put the decision off until the second, which began the 5 s once more. So 3.5 s of stalls cost 8.2 s, while controls were answered and no counter showed a drop.

## The floor

With a round trip of 160 ms, and 250 ms more assumed of a relay that has not been met:

| seconds | first round | second |
|---|---|---|
| the tunnel is late | 0.72 | |
| the first dial is overdue, and the line is first shown to work | 0.17 | 0.41 |
| the fault's time | 5 | 5 |
| the last trial's wait: two round trips and 0.4 s | 0.72 | 1.22 |
| **the floor,** on `tcp`, `tls` and `udp` | **6.6** | **6.6** |

The client is at that in calm, and on real machines with processors to spare (6.5 and 6.8 s). Two of its timers come after the 5 s, and one before, so the floor with late timers is up to three times their lateness more. Behind NAT a dial counts from its receipt, which adds 0.6 s.
**So two rounds take 13.2 s, and leave 1.8 for two moves and a connection.** Those took 2.4 s in the fifteenth.

Every term is needed by a promise. We considered three cuts, and made none:

| cut | gain | why not |
|---|---|---|
| Do not double the 250 ms that are assumed of a new relay | 0.25 s | A distant relay that is slow after a fault of nearly 5 s would cost a voucher |
| Count from the first unanswered byte | 0.3 s | Nothing shows the line to work then, so an outage would count towards a fault |
| Open a gateway as soon as the tunnel is late | 0.17 s | Every hiccup would show the client to a gateway |

## The rule

A process that stands still reads its answers late. Its kernel still receives them, and repeats a SYN. If the whole machine stands still, the controls show that as a lapse of the line, which is left out of the 5 s already. So the stall itself need not be.
What it does threaten is the end: the answer to the last trial may lie unread. A starved client therefore sends one more control once that is due, and pays only when it has read the answer.

UDP is another matter, since controls go over TCP. Time in which the machine counted a drop, or was starved and cannot count them (any system but Linux, and recent Android), is left out, and the rest is added up.
The 96 mistakes of [3341](3341-the-country-again.md) were on UDP and on starved machines, and are still unexplained. So 2 s of the 5 must also be free of starvation, even if the counters show nothing.

**What is given up.** A Linux machine that is starved, loses its datagrams uncounted while its TCP is prompt, and has a passing fault of 2 s or more just before or after that, now pays. Limit 324 says so. We knew of no machine that loses them so. **The whole country's run had one, and [the trade was taken back](bugs/5143-starvation-counted-against-udp.md).** The figures below for `udp` with stalls are from before that.

| option | verdict |
|---|---|
| Leave out only the time that the meter lost | With timers 0.3 s late it loses 86%, so the 5 s would take 35. It measures a queue, and not time that went unobserved |
| Leave out all starved time, and add up the rest | Kept for relays that answer a little, whose handshakes may fail for the client's slowness. For silent ones it costs the whole of each burst |
| Let STUN's answer show that UDP works | Most of the 96 lost their way to only 17 hosts of 168. STUN would have answered |

## What else grew with lateness

- **Slack was carried to the next relay,** and put off its questions. It is now at most half of the time for which the newest relay has been tried, and none in the first second.
- **Slack spaced out controls and questions** until each gap was a lapse. For a silent relay's first 10 s it now adds 0.5 s at most. With timers 0.3 s late and a gateway that stalls, p90 fell from 9.1 s to 7.6. With a council that is also 2 s slow it gained in some cases and lost in others, by up to 1.4 s.
- **A new relay behind NAT went 2 s without a control,** which did not count. They now begin a round trip after its receipt, by when a sound one has answered. That second round fell from 8.3 s to 7.2. With the cap on slack, and timers 0.3 s late, it fell from 10.8 to 7.2.
- **A timer 0.25 s late lost a whole second.** Controls left 1 s apart, and a gap of over 1.25 s is left out whole. While timers are late they now leave twice as often, which costs two requests.
- **A gateway that kept stalling spoiled one trial after another,** while the lifeline was prompt. After a late control the client now turns from one to the other. Each control is judged by the round trip of its own way.

## Each change

On the fake clock, 100 worlds each: seconds to the decision, p50 of the first round; of the second. *Never* is over 40 s.

| | 8d042435, `tcp` | `udp` | now, `tcp` | `udp` | without the change that is named, `udp` |
|---|---|---|---|---|---|
| calm | 6.6; 6.6 | 6.6; 6.6 | 6.6; 6.6 | 6.6; 6.6 | |
| timers 0.3 s late | 8.8; 17.3 | 10.1; 17.3 | 7.3; 7.0 | 7.3; 7.0 | slack: 7.3; 10.8. Controls: 10.1; 9.8 |
| timers 0.5 s late | 8.1; 35.1 | 22.9; 35.2 | 8.1; 7.6 | 8.0; 7.6 | slack: 8.0; 14.3. Controls: 22.9; 10.7 |
| the same, and starved throughout | never | never | 8.3; 7.8 | **never** | |
| two bursts of 2.5 s, with stalls of up to 0.3 s | 15.4; 6.6 | 15.4; 6.6 | 6.9; 6.6 | 6.9; 6.6 | |
| with stalls of up to 0.7 s | 15.4; 6.6 | 15.5; 6.6 | 10.5; 6.6 | 10.5; 6.6 | |
| one stall of up to 0.6 s in every 3 | never | never | 6.8; 6.8 | 6.8; 6.8 | |
| one unsent datagram | 6.6; 6.6 | 8.7; 6.6 | 6.6; 6.6 | 7.8; 6.6 | |
| a gateway that keeps stalling for up to 1 s | 7.7; 7.9 | 7.7; 8.1 | 6.8; 6.6 | 6.7; 6.6 | the turn: 7.7; 8.1 |
| for up to 2 s | 10.2; 10.3 | 10.3; 11.7 | 6.9; 6.6 | 6.7; 6.6 | the turn: 10.3; 11.7 |

The rows that are starved, or drop, owe their gain to the rule.

## On real processes

`wave`, in turn on 32 virtual cores, by [2750](2750-the-wait-after-the-redesign.md#method)'s method. These are all six runs, and the changes were timed together. None was void, or had a violation or a mistaken move. Seconds are p50; p99. The host was busy in the first two pairs, and more so for the old code, so the last pair is the fairest.

| seed | | online: a relay | those who moved | their decision, `tcp`; `udp`, p50 | those whose relay died | the crowd | held up, s |
|---|---|---|---|---|---|---|---|
| 52401 | 8d042435 | 10.1; 18.6 | 12.1; 18.8 | 11.1; 10.5 | 9.7; 10.7 | 1.4; 11.8 | 1,070 |
| | now | 8.4; **9.6** | 7.9; 10.0 | 6.8; 6.5 | 8.7; 9.2 | 1.3; 7.5 | 606 |
| 52402 | 8d042435 | 8.7; 11.1 | 10.5; 11.4 | 9.0; 9.0 | 8.4; 9.1 | 1.3; 8.7 | 538 |
| | now | 8.2; **9.4** | 7.9; 9.5 | 6.7; 6.5 | 8.3; 8.9 | 1.3; 7.3 | 80 |
| 52403 | 8d042435 | 8.5; 10.9 | 10.0; 11.0 | 8.8; 8.8 | 8.3; 9.0 | 1.3; 8.6 | 4 |
| | now | 8.0; **9.0** | 7.9; 9.2 | 6.8; 6.6 | 8.1; 8.9 | 1.3; 7.2 | 8 |

So 5121's guess was right: about nine in ten of those who moved had been starved at some time. **The target of 8 s is missed.** The floor, a move and a connection make 7.8 s, and those whose relay died take 8.9. The last who moved had one to three late controls, which cost about 1.5 s.

A second fifteenth ran on worse machines, with the rule and other changes to the servers. On nine of its ten machines of phones the first decision came at 6.5 to 6.9 s at the median. The tenth lost half of its time to its host, and took 25 s. So 87.3% had a relay in 15 s.

| tried for that machine, on the fake clock | result | kept |
|---|---|---|
| Put off trials and questions while a relay on UDP cannot be judged | 31 requests for 32, and p90 up to 2 s later | no |
| No rest after a control that the client's own stall made late, and less slack between trials | With stalls of up to 2 s, p90 26 s for 33. With 1.2 s, 14.6 for 15.3 | no: it adds work to a machine that has none to spare |

## Tests

Two new promises of the random worlds each catch a planted flaw: "nor for a fault whose end it is slow to read", and "nor for a fault on both sides of its own drops". "Nor on a machine that is starved" is unchanged. `TestLatenessIsNeitherMultipliedNorCarriedToTheNextRelay` holds the times.

Two tests demanded that a starved client keep a relay on TCP that really is blocked, and were replaced. "A starved machine is held no longer than the bound" now demands that it give that fault its 5 s and then leave, and is as before for all other relays. `TestAStarvedClientPaysOnlyOnceItRunsProperlyAndSaysWhy` now has a relay that answers a little, and a new test has the silent one.

## What stands in the way

- **A machine that is starved without a break keeps a blocked relay on UDP,** on the lifeline, for up to 5 minutes: bug 3461. On that tenth machine some of them decided only after 30 s. Only a control over UDP, along the relay's own way, could tell the block from what befell the 96.
- **Its people on TCP took about 19 s.** They had lost 13 to 16 s of that, and managed one control in 2 s, so nearly every gap could have hidden an outage.
- **A council that takes 2 s over every answer adds 3.8 s.** Each answer replaces the client's span of the time with one that wide, and the portal's fact must then be so much later. Keeping the tighter span would also change how leases are judged, so it was not tried.
- **A control that the client reads late proves nothing,** since a lost packet looks the same. So stalls of 0.7 s with hardly a break still cost about as long as they last.
