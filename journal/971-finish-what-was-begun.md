# 971: An overloaded council finishes what it has begun

**Problem.** At ten times its capacity the council moved almost nobody, with every processor busy. A move takes two questions to every member, perhaps more to one, and then the move. Each was admitted by chance, so few people passed every step, and the work went on first questions.
Refusals also carried hints of 1 to 3 s whatever the crowd, so 600,000 people would have come back 300,000 times a second.

## Who goes first

Seven members shared two cores, under `bench`'s `wave`, where they move about 150 people a second. One run each. In the first, a move needed one question fewer, and there were four times as many relays.

| | offered a second | moved a second |
|---|---|---|
| one queue | 2,000 | 10 to 18 |
| questions and moves queue apart, and take equal turns (8bb26288) | | not measured: each person who is let in needs three more turns, so the second queue only grows |
| **first questions get one turn in eight** | 1,500 | 95 to 129 |

A member must tell a first question before it opens it, since opening is half of the cost. So a follow-up is one byte longer. Anyone can claim to follow up, which gains what any other request has always had. A flood of those leaves first questions an eighth of the turns.

Rejected: a rank that stays the same for all of one person's requests, drawn from their address. It needs no change to the protocol. But a flooder could search for a good rank, and nodes could link a person's lookups.

Refusing a request also searched and shifted its sender's whole queue, which took 14% of an overloaded member. That queue is now a heap.

## Hints

A server counts those whom it has refused, and spreads its hints so that they return at four times the rate at which it serves, up to 30 s. On a simulated clock, with 10,000 served a second:

| crowd | the last is served after | refusals for each person |
|---|---|---|
| 600,000, with hints of 1 to 3 s | 60 s | 15, by calculation |
| 600,000 | 65 s | 5.2 |
| 20,000 | under 6 s | |

At first hints grew at once. That gave 2.9 refusals each, but a server that had been idle took itself for slow, and 20,000 people needed 7.7 s. So hints now grow no faster than the overload has lasted.

**The price:** under a lasting flood of over four times capacity, an honest person who is refused also waits longer. Strangers, first questions and other requests are counted apart.
