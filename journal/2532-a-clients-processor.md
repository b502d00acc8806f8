# 2532: A client's processor time for one move

**Problem.** A move cost a client 59 ms, against a roofline of 7. That decides how many machines the whole country needs, and a phone is several times slower.

**The profile** of 144 people who were cut off among 466 online, at d667d37d, came to 43 to 48 ms each. It was flat.

| ms | where | what became of it |
|---|---|---|
| 7 | questions | [tickets](2590-tickets.md) |
| 8.5 | pings, and HTTP/2 | [fewer of them](2500-trials.md), and [fewer requests to the lifeline](2531-a-lifelines-cost.md) |
| 6 | the machine's steps, and hedging | fewer steps |
| 5 | dials of the dead relay, each with an ML-KEM key | **TCP connects first,** so they end before any key is made. Dials over UDP still need theirs |
| 4.7 | opening contacts | **A relay keeps one secret for each home** |
| 4 | two fronts' handshakes | unchanged: their key shares are part of the disguise |
| 3.5 | waking every waiter at each step, and reading the clock | **An update asks the waiters itself.** The clock asks the kernel only when the wall clock has jumped, and once a second |
| 5 | Varnia's own border | |

Each row is the most that its change can have gained. None was timed alone, since the host's drift was larger.

**Contacts.** 119 of 144 people opened their own relay's contact again, at their first question, with a pairing of 2.8 ms. The relay had sealed it afresh. To skip a registration whose commitment is known would miss a change of carrier or secret, and people would then pay to leave a sound relay. So the hidden secret now follows from the relay's seed and the home, and a client tries the last one first. Whoever has it already has the home's key.

**A near miss.** The first form of the waiters called a condition again after waking. One condition takes a voucher for an invitation, and would have taken two. A waiter is now done the first time that it holds.

## Result

Three runs each, in turn, on three cores of a host that was four times oversubscribed. The new side has all of the redesign's changes to that point.

| ms for each person cut off | | | |
|---|---|---|---|
| d667d37d | 37 | 46 | 53 |
| now | 36 | 27 | 39 |

**The target of 15 is missed.** What stands in the way:

- **BLS is 5.1 ms** on an idle core: combining 0.7, verifying the home's key 1.6, and opening 2.8. The opening must take constant time, and the only such library in pure Go has no assembly. The verification cannot be left to a successful opening: one hostile member and a hostile relay could then give a false key.
- **Five handshakes** are about 2 ms of arithmetic, and twice that with their allocations and stacks.
- Varnia's border is counted in, and is about a tenth.
