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

## Less work while starved

[The country's run](../5440-what-the-country-left-untraced.md) showed starved phones using twice what they did in calm. Counting on the fake clock found two causes.

- **Dials piled up behind one that had not left.** Each is a key exchange once it does. Now none begins until the last has left, and has had as long again for its answer, or for 10 s.
- **Trials went on that could not count.** On UDP a trial that meets starvation is void, and so is the time. The client kept making them, with controls between, and a new question for each. Now it stops after 5 s of unbroken starvation, and looks each second whether that is over. The search's own dials and a question every 10 s go on, so it still finds a relay that works, or a successor.

| on the fake clock | before | after |
|---|---|---|
| dials of a sound relay while none can leave for 8 s: `tcp`; `udp` | 13; 10 | only the first round |
| requests in a starved minute, with a blocked relay on `udp` | 64 to 105 | 8 or 9 |
| the same, behind NAT | 77 to 124 | 17 to 24 |
| from the end of that to paying, ten worlds each: `udp`; NAT | 5.7 to 6.2 s; 5.3 to 6.3 | 5.8 to 7.0 s; 6.3 to 7.4 |

**Cost.** The last row. A calm client does as before.

**Not shown** is the processor time that this saves. The one run of `short-phones.toml` that we began for it was void: other work had filled its cores. The bug stays open, since starved phones still wait.

**A lead,** by reading. The tunnel's timer runs ahead of its reader, as the machine's did in [2871](../2871-a-starved-client.md). So a starved client may call a sound connection late, and dial again.

**Tests.** `TestNoDialBeginsWhileTheLastHasNotLeft` and `TestAStarvedClientAsksLittleUntilTrialsCanCount`. Both fail without the change.
