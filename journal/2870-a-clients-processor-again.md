# 2870: A client's processor time, again

**Problem.** A move cost a client 31 to 47 ms, against a target of 15 and a roofline of 7 ([2532](2532-a-clients-processor.md)).

**Result: the target is missed.** The changes take off about 2 ms, which is less than the host's drift. What mattered was [that a starved client did not know it](2871-a-starved-client.md).

| 303 cut off among 629, on four cores of a full host, in turn | | | |
|---|---|---|---|
| ms for each, before | 38.7 | 43.1 | 29.9 |
| after | 39.2 | 35.8 | 26.0 |
| gateway requests for each, before; after | 14.6; 11.7 | 16.1; 11.8 | 8.8; 9.9 |
| p99 by any path in s, before; after | 8.8; 5.0 | 10.0; 4.5 | 4.0; 3.8 |

## Where it goes

One profile of the 14 s after the wave, calm included, came to 51 ms for each person.

| share | what | its floor |
|---|---|---|
| 22% | dials. A silent relay gets nine before the move, and over UDP each is a whole QUIC connection that repeats itself | a third of that, with one dial for each trial |
| 12% | BLS: opening the contact, and verifying the home's key | 4.9 ms on an idle core, with these libraries |
| 11% | HTTP/2, for about 20 requests to gateways and the lifeline | |
| 9% | two fronts' handshakes | three X25519 products and an ML-KEM each, as in Chromium |
| 9% | collecting garbage, for 629 clients in one heap | |
| 7% | the machine's steps | |
| 7% | Varnia's own border | |

Growing goroutines' stacks is 6%, spread over those rows.

## Each change

From the three pairs' profiles, in ms for each person.

| change | before | after |
|---|---|---|
| **The open dials of a silent UDP relay share one hello to the portal.** Its keys serve the first that is answered, and any other that is dials again | 2.6, 3.0, 1.9 | 1.7, 1.9, 1.3 |
| **The decoy key of a front's ECH is one product by the base point.** uTLS ran a whole HPKE set-up for it. The first two pairs also had fewer handshakes | 4.3, 5.5, 3.1 | 3.1, 3.4, 2.5 |
| A request's watch for progress is a timer, and no goroutine. Padding uses no reflection | not seen alone | |

Dials that begin within a second of the hello's making do not share it: a sound relay would answer them all, and all but one would have to begin again.

## What was not done

| option | why not |
|---|---|
| gnark-crypto for BLS | On one core it verifies in 1.16 ms against 1.55, and combines no faster. That is 1% of a move for a third library on this curve. We had expected three times the speed |
| Its pairing, to open the contact: 0.7 ms against about 1.6 | It is not constant-time ([1458](bugs/1458-secrets-in-variable-time.md)), and blinding it would be our own invention |
| Verify the home's key later, in calm | It moves 1.5 ms, and adds a state in which the wallet has a key that may be false |
| Make hellos in calm | About 1 ms, for keys that every client would keep for hours |
| Leave the portal's hello out of later dials | Trials would then be smaller than the dials that they speak for |
| Resume the session inside the lifeline's call | One round trip of a stall that is set by [queues at the lifeline](2872-a-wave-at-the-doors.md) |
| Grow each dial's and request's stack to 32 KiB at its start | Built, and reverted: growing stacks took 1.12 s of one profile, against 0.76 to 1.22. The commit is "Grow the stacks of dials and requests at once" |

**The floor with these libraries** is about 12 ms, computed: BLS 4.9, four handshakes 3, four unanswered dials 2, and twenty requests 2. The rest is goroutines, garbage and system calls, of which no part is over a tenth.

**Next.** Dials are the largest part, and their number belongs to the rule for paying. Of the nine, the two trials need four.
