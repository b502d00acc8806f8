# A stamp makes junk solutions dearer to send than to refuse

(The stamp is now Argon2id, and this comparison was wrong: see [139](139-every-hash-costs-a-search.md).)

**Problem.** Refusing a wrong solution takes at least one Argon2id hash, and random bytes cost their sender nothing. About
200 of them a second would fill a core, and real solutions would queue behind them.

**Options**, at the shipped price. `go test ./internal/puzzle -run - -bench . -cpu 1 -count 2`, on a shared machine.

| junk | to send | to refuse |
|---|---|---|
| with no stamp in the design | nothing | 5.1 ms |
| unstamped, now | nothing | 0.74 µs |
| stamped (512,000 SHA-256 tries expected) | 61 ms; 96 ms in the other run, of only 15 samples | 5.1 ms |
| stamped, and replayed | nothing | no Argon2id hash: the queue remembers verdicts |

**Choice.** The stamp. It adds under 1% to an honest solver's 2,000 hashes. Parts are checked in secret random order, so
even junk with 15 of 16 parts right costs the verifier 8.5 hashes on average, still less than its stamp.

**Limit.** Mining hardware makes SHA-256 nearly free, and then only the queue's bound is left: memory stays flat, but real
solutions get retry hints too.

**Sixteen parts.** Simulated, 100,000 draws of 2,000 expected hashes at 15 ms:

| parts | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| p50 / p99 | 21 / 139 s | 27 / 75 s | 29 / 50 s | 30 / 39 s |

Sixteen is the fewest of these that keeps a newcomer under a minute, and 64 would make every full check four times dearer.

**Not measured.** No phone was at hand. The 15 ms is five times the 3.0 ms that the portable Go code took here
(`-tags purego`). The assembly version was the slower on this processor, at 5.1 ms; we did not find out why.
