# 1100: More tests that failed once

Two tests failed in CI after two clean runs. Those runs had been in a network namespace, which hid the first.

| test | cause | change |
|---|---|---|
| `TestASiteIsReachedWithNoNeedlessWait` | It gave a site 192.0.2.2, which was the machine's own address. The exit rightly hid that | The test's exit has no machine |
| `TestAPortalsLostDiskListsNoReplacedRelay` | By the logs' times, a successor that came late in an epoch had registered for the next. Its lease ran out there, so the former relay was [rightly listed](960-notices-at-the-replicas.md) | The relay wakes after that epoch |

## Looking for the next

| search | runs | found |
|---|---|---|
| the stages `e2e`, `quick`, `race` and `slow`, on eight busy cores | 1 | A write took the reset that a test awaited from a read. One crowd in a hundred draws a retry hint over a test's bound. A real data race, on a connection to a front |
| each quick test that takes under 0.6 s, for 4 s or 400 times | 242,880 | Only the same hint |
| 47 newer tests of real processes, with epochs shifted by up to 7 s | 188 | A stopped client had vanished, with nothing in its log. **Not explained.** A failed test now says how its processes ended |
| 30 of those again | 150 | A newcomer on a frozen line paid to move |
| the 46 newest tests in one process | 8 to 100 each | Nothing |
| all of CI | 2 | A test had a lagging member await a further block, and one block in twenty takes longer than a member waits. It now gets its own block, at a known time |
| each quick test that takes 0.3 to 6 s, for 25 s | 42,344 | The two below |
| slow tests that take under 25 s, for up to 25 s | 5,508 | Nothing |

**Two tests still fail now and then,** and their limits were left as they are. In `TestUsersOfARelayAtItsCapDoNotPay`, a trickle was left after 25.04 and 25.48 s, against 25 s, in 2 of 402 further runs.
`TestAnAnswerBesideDownloadsWaitsInNoLongQueue` once waited 1.201 s against 1.2, and passed 435 further runs. Neither was traced.

**The frozen line.** The kernel passes a burst to the test's border as one packet, which is dropped whole. So a connection could freeze at under 13 KB, where the client does not try a braid.
In 30 runs the first connection carried 12.3 to 17.0 KB. With packets sent one by one, as on a wire, it carried 15.0 to 16.9 KB. A real line that freezes under 13 KB would still cost that voucher.

## The model, again

One seed each at 074cb389, at full size. The threat model's figures are in brackets.

| censor | known: peak, mean |
|---|---|
| 5,000 identities | 11.5%, 2.0% (11.6%, 2.1%) |
| with `knock_out` | 23.2%, 4.0% (23.3%, 4.1%) |
| `follow` | 37.2%, 28.4% (37.0%, 28.3%) |
