# Every hash that a checker makes has cost someone a search

**Problem.** The sixteen parts were independent and verdicts were remembered by solution. Two nonces for each part gave 65,536
right solutions, each for the price of a SHA-256 stamp, and each cost every member 16 Argon2id hashes.
[091](091-a-stamp-makes-junk-dear.md) had compared the sender with one checker, not with seven, and had thought only of wrong
solutions. In `scenarios/brief/jam-vouchers.toml --real-puzzle` four processors kept the council's workers full.

| 8 newcomers, one run each, on a crowded machine | connected in 90 s | p50, p99 | of which solving, p50 | joining, p50 | busiest member |
|---|---|---|---|---|---|
| before, jammed | 5 | 82 s, never | 38 s | 10.7 s, and 17 s of hints | 4.0 cores |
| after, not jammed (32 KiB stamp) | 8 | 37 s, 59 s | 35 s | 0.50 s | 0.23 |
| after, jammed | 8 | 42 s, 52 s | 40 s | 0.50 s | 0.32 |
| the same, with the censor's garbage collector turned down | 8 | 50 s, 73 s | 48 s | 0.56 s | 0.45 |

The time to solve followed the machine's load, which was 60 to 120 on 32 cores. The censor was starved too: it made 67 and 174
solutions in the last two runs, where four free cores would have made about 350 and 450.

**The rule.** A *search* is the work of one part: 125 hashes. A checker makes at most one large hash for each search.

- The stamp is a search like the others, in Argon2id. So SHA-256 hardware is no help. It replaces the sixteenth part.
- Results are remembered by part: (puzzle, part, nonce). A right part is hashed once, however it is recombined. A check stops at a
  wrong part, and the stamp paid for that one.
- A puzzle that was solved stays solved, and is not hashed again for any solution. A wrong nonce says nothing of the puzzle, so
  nobody can spoil another's.
- Once its puzzle is paid, a node or relay has one call back at a time. Replays could otherwise have held them all.

**The attacker's processor time over that of seven checkers together.** After: `go test ./internal/puzzle -run - -bench Attack
-cpu 1 -benchtime 1x`, at the shipped price, with everything sent five times. The samples are small, so searches and hashes are given
too: one for one is a ratio of 125 / 7 = 18. Before: worked out from a measured 71 ms a stamp and 5.9 ms a hash.

| attack | before | after | searches | hashes |
|---|---|---|---|---|
| right solutions, recombined | 0.11 | 49 | 62 | 15 |
| recombined, with one wrong part | 0.20 | 25 | 60 | 51 |
| each part wrong in turn | 0.20 | 20 | 60 | 60 |
| wholly wrong, a new key each | 1.7, and next to 0 with SHA-256 hardware | 27 | 32 | 32 |
| one solution, stamped again and again | no hashes | 117 | 46 | 4 |
| the same nonces at other efforts | 1.7 | 81 | 17 | 2 |
| honest solutions for many keys | 18 | 14 | 32 | 30 |
| replays, once the memory has turned over | 0 | no hashes: see [140](140-the-best-stamp-goes-first.md) | | |

**How much memory for the stamp?** Processor time, interleaved, with the assembly and with `-tags purego`. An X25519, which opening any
request takes, was 83 and 95 µs. The old puzzle's mean comes to 11.8 and 12.5 s.

| KiB | refusing junk with no stamp | a stamp, in parts | the solver's mean, against the old |
|---|---|---|---|
| 8 | 42, 54 µs | 3.7, 4.5 | +16%, +19% |
| 32 (built first: 954b14a) | 74, 88 µs | 1.6, 1.8 | +3%, +3% |
| **64** | 111, 130 µs | 1.2, 1.4 | +1%, 0% |
| 128 | 190, 211 µs | 1.0, 1.1 | 0%, −2% |

We had guessed that time goes with memory, but the fixed cost of a hash is that of about 30 KiB. There are still sixteen searches of
the same length, so the p99 is the same multiple of the mean, and the solver can now resume within the stamp too.

**Not tried.**
- *Chaining the parts.* It stops recombination, but fifteen right parts can still take one wrong ending after another. That needs the
  memory of parts, and with that memory the chain adds nothing.
- *One check for each puzzle.* Simpler, but the request would have to be signed, or a hostile member could use up anyone's check.
- *Equi-X or Equihash*, which are checked in microseconds and would be the better stamp. We found no Go library, and would not write one.

**Limits.** Junk with no stamp now costs 111 µs to refuse, where it was 0.7: about as much again as opening it. No GPU was at hand.
A chip that did Argon2id at 64 KiB over 18 times more cheaply for each byte than at 4 MiB would undo the margin.
