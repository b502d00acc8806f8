# 1011: A member's work that nobody awaits

**Problem.** Among real clients a member gave 2,300 moves a second ([1010](1010-the-whole-country.md)), and under `bench`'s `wave` 3,000 ([972](972-ten-thousand-moves-a-second.md)). The target is 10,000, and is **still missed**.

## The profile

Four members shared three cores with the generator, and 5,000 people came in 5 s. A move took 1.05 to 1.13 ms.

| | share |
|---|---|
| opening requests | 28% |
| signatures, in batches | 18% |
| sealing the part of the key | 9% |
| preempted, and not attributed | 9% |
| consensus and applying | 5% |
| system calls | 4% |
| allocating, and growing stacks, within those rows | 10%, 3% |

Nearly all of the first three is inside the libraries. So there was little to save in a request, and we looked at how many there are.

A client sends a late request again, through up to three more gateways: a question after 0.6 s, and a move after 0.9 s. A saturated member is later than that, so its load multiplies just when it is short.
And a question needs three answers, though all seven members worked through theirs. The benchmark showed neither: it sent one copy, and waited for five answers. It now hedges on a client's times, and waits for three.

## The changes

- **Withdrawal.** When a batch ends, the gateway tells the members that have yet to answer. They drop the request if it is still queued. One that has been begun is finished. Nothing is withdrawn from nodes, since a registration must reach the slow replicas too.
- **Shared replies.** A copy of a move or a question that is in progress waits for its reply, unopened. Only three may wait on one, since waiting is free. They do their own work if the first sender hangs up.

Seven members shared three cores, at a lower priority than the generator. 3,000 people came in one second. Three runs of each, in turn; everyone was moved, and no answer was wrong.

    go run . wave -blocked -identities 100000 -relays 1000 -gateways 8 -n 3000 -patience 30s

| | a member's ms for a move | p50, s | p99, s |
|---|---|---|---|
| before | 1.87, 1.80, 1.94 | 10.1, 8.5, 10.2 | 17.1, 16.0, 17.8 |
| withdrawal | 1.35, 1.57, 1.72 | 7.5, 9.2, 10.2 | 12.6, 14.2, 16.5 |
| and shared replies | 1.27, 1.29, 1.36 | 5.6, 8.6, 7.9 | 11.0, 11.7, 12.7 |

In one more run we counted at three members. Each dropped 3,800 to 7,200 requests, shared 1,900 to 2,500 replies, and still opened 300 to 3,500 copies of what it had answered.

These remove waste in overload. A member that keeps up gains nothing, and 972's 3,000 a second had no copies in it. Nothing was run on many machines.

Real clients ran once, on three cores: 432 online, a die-off and a block, and a pause and a restart in a council of four at the peak. All connected, none of 165 moves was mistaken, and no promise was broken.

**The price.** While members are saturated, a question may reach only three of them. If hostile ones are the quickest, and do not pass it on, the relay is watched only once more honest members have been asked, by anyone.
A member's counts of questions and of people cut off also miss what was withdrawn.

## A rig that hid the gain

At first the generator had only an equal share of the cores, and used more than any member. A move took 2.65 and 2.49 ms before, 2.43 and 2.37 with withdrawal, and 2.46 with both. The waits did not improve.
The generator was up to 1 s late, so its withdrawals probably were too. Expect the same of gateways that are themselves saturated.

## Not tried

| | what it might save, by the profile |
|---|---|
| one key exchange for all of a person's requests | a sixth, for a change to the sealing that needs review |
| keeping replies for copies that come after them | up to a third of the quickest member's requests. Such a reply would be stale |
| batches of 256 signatures | 3%, for 20 ms more on each request |
| fewer allocations of our own, and larger first stacks | 4% and 3% |
| batching the entries that other members send | 2 to 6% is spent on them |
