# 3220: Dials that never left

This was meant to close the phones' part of bug 2963, but [a later run](../3341-the-country-again.md#bug-2963-is-not-closed) had 99 more. In [the whole country](../2962-all-of-surge.md#the-violations), 281 people on starved hosts paid to leave sound `udp` relays.

## Bringing it on

Stopping and continuing the clients had not done it, since that holds up controls and dials alike. It takes a process with more to do than it has time for, and not so much more that controls fail too.
We ran `overload/short-phones.toml` with smaller waves, and logged each step of each client's machine.

| the cores of 600 people | paid by mistake, of all moves |
|---|---|
| 0.12 | 0 of 141: hardly anyone heard the council |
| 0.4 | **1 of 182** |

That person made ten dials in 10 s, and none was answered. Their controls took 0.5 to 1 s, which was prompt for them. All ten dials ended within 0.1 s of each other, the first of them 10 s after it had been cancelled.

**Cause.** The machine counted a dial from when it asked for one. In a starved process most goroutines are run within a second, and some wait 15 s and more. Dials were taken to be independent, so that all would have to be that unlucky.
But the commit "Let the dials of a silent UDP relay share one hello, and make a front's cheaper" made the first hello under a lock that every later dial needs. One unlucky goroutine then held them all.

That explains why all 281 left `udp` relays, and why the run before that commit had none. It is an inference: we have no stack of the goroutine that was stuck. Our first suspects, the shorter wait over UDP and real loss, are not needed to explain the case that we saw.

## The fix

1. **A dial is evidence only once its first packet has left.** The fault's 5 s begin no sooner than the first does. A dial that took some time to leave is given as long again, since its answer may be read as late. On a sound machine that is a few milliseconds.
2. The hello is made without the lock.

| one run each, at 0.4 cores | paid by mistake | seconds until a dial over UDP was reported sent: p50; p90; p99 | over TCP |
|---|---|---|---|
| the first alone | 0 of 159 | 0.08; 3.3; 15 | 0.02; 4.0; 17 |
| both | 0 of 147 | 0.17; 4.8; 12 | 0.12; 6.4; 16 |

Three more runs on the final code had none in 725 moves. One of them ended with two sound relays that had had users and were in reserve. Its record was not kept, and the same seed did not repeat that.

Against one in 182 these runs prove little, and they show no gain from the second change. They do show that dials of either kind can wait that long, which is why the first change covers both.
The tests are the proof. `TestDialsThatHaveNotLeftAreNoEvidence` fails in 246 of 250 worlds without it. In `TestDialsThatWaitForAProcessorCostNoVoucher`, on real carriers, 15 s of waiting cost two vouchers.

## Not built

| idea | why not |
|---|---|
| the socket's count of drops | Each dial has a socket of its own, with room for a hundred answers, and one datagram is enough |
| a last look at the sockets before paying | It does not reach through a proxy, or the sockets that an app supplies |
| add the machine's slack to every wait | It up to doubles the wait of everyone whose timers are 0.1 s late. TCP has the same risk of an unread answer, with a shorter wait, and had none of the 281 |
| count no dial whose write failed | A firewall that forbids UDP would then keep people for 5 minutes |

**Left.** Every dial may have left, and every answer lie unread for seconds while controls are prompt. Each has a reader of its own, and we have not seen it.

**A host that loses all UDP for 4 to 20 s** can know that cheaply: the survey before a move asks STUN, and hears nothing. But a border that has begun to drop UDP looks just the same, and its people are promised a relay in the same 15 s. Only a longer wait tells them apart, so that is limit 324.

Behind NAT a frugal flight leaves only after its receipt, so the receipt does not make it count. A blind dial has left once it has asked STUN.

The five people of [2961](../2961-ten-thousand-nodes-on-failing-machines.md) left relays whose own machine was starved. This does not explain them, and they stay listed.
