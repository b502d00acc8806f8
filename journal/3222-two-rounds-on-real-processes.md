# 3222: Two rounds, step by step

**Question.** Two rounds took 14.8 s at the median in a fifteenth of the country, against a floor of about 11.6. Does the client waste any of that?

**Answer.** Hardly: it decides within 0.15 s of what its rule allows. The rest is the rule's margins, which may not be cut, and the council's time. Nothing was changed.

We logged each step of each client's machine in one run of real processes: 197 people cut off, half of 140 relays blocked, and about 157 ms to everything. It was on four cores of a busy machine, before [homes were prepared](3250-homes-prepared-for-a-crowd.md). These are medians, in seconds.

| | `tcp`, then `udp` (48 people) | the rule gives | `udp`, then `tcp` (20) | the rule gives |
|---|---|---|---|---|
| from a late answer to the decision | 5.39 | 5.33 | 5.99 | 5.88 |
| the move | **1.40** | | **1.05** | |
| the second round, to its decision | 6.77 | 6.63 | 5.94 | 5.84 |
| the move | 0.64 | | 0.53 | |
| the connection | 0.37 | | 0.17 | |
| in all | 14.62 | | 13.68 | |

Noticing comes before that, and takes 0.6 to 0.75 s. The first byte comes 0.2 s after it.

| what is above the floor | seconds | what it would misjudge without |
|---|---|---|
| a new relay is taken to be 0.25 s further than a gateway | 0.5, or 0.75 over UDP | [a fault of just under 5 s](bugs/3200-trying-to-make-people-pay.md), at a distant relay |
| no kernel answers over UDP, so a trial waits a round trip and 0.4 s more | 0.55 in one round or the other | a relay that is slow for a moment after a fault |
| the line is first tested when a dial has failed | 0.17 | Nothing, but gateways would see everyone whose answer is late |
| the first move, into a home that is opened for it | 0.5 to 0.8 more than the second | Nothing. Prepared homes are meant to remove it |

So two rounds fit in 15 s only if both moves take about 0.5 s, and then with about 0.4 s to spare.
