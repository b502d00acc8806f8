# 3461: Starved phones drain late

The trial `overload-short-phones` failed at d18abeba, in its first run in the timed suite. The host did not stall.

| 251 people cut off, whose phones share 0.6 of a core | this run | [when it was written](../2871-a-starved-client.md) | its term |
|---|---|---|---|
| a relay: p50; p99 | 45.9 s; never | p99 33.8 s | p99 38 s |
| with no relay when their 60 s ran out | 3 | none | none |
| any path, p99 | 44.5 s | | |

No promise was violated, and nobody paid by mistake. The throttle lasts until 44 s after the wave, so half of them had a relay only once it had ended.

**Our first guess, which was wrong,** was the fix of [2963](3220-dials-that-never-left.md), by which a dial is evidence only once it has left. A starved phone then decides later, by about twice its dials' wait for a processor, and goes on dialling meanwhile.
Twelve runs on quiet cores then refuted that: p99 was 28 to 39 s before that fix, 27 to 42 with it, and 26 to 32 at d18abeba. So the cause is unknown. The trial's terms are unchanged and excuse nothing. Its failed verdict in the timed suite names this bug.

**Next.** A phone whose last dial has not left need not begin another.
