# 492: Varnia's trials while the last fixes came in

`varnia promises` was run on 12 cores of a shared machine, up to seven trials at once, while fixes were still landing. So **no one commit had them all.**
Of its 130 fixed trials 125 were run, and six fresh random schedules. Seven repeats make 138 runs, and one more is under `trapped` below.

| trials | verdict |
|---|---|
| 82 scenarios | passed. `hostile-nodes-10` and `-20` needed a second start. In `found-773356548` the checker put 44 failures of P1 down to open bug 100 |
| 4 scenarios | **failed or were void once:** see below |
| 3 scenarios | showed open bugs 31 and 50, as marked |
| 18 broken builds | all caught, and their 18 controls passed |
| seeds 147382835, 337114880, 420640596, 658752112, 712190206, 838464721 | passed |

Runs by commit, oldest first: 9aebe5a9 11, 09d36eff 36 (with the broken builds and the seeds), e4abb749 36, 31666fe1 18, f9363777 15, da485501 6, 538ce037 2, 22dc57e5 3, e9887965 6, 4a1a120c 5.
`cheap-attacks` passed at 9aebe5a9 and 22dc57e5. `fake-relays`, `restore-last-seats`, `slow-line`, `wrong-clocks-online` and `frozen-lines-small` ran only at 9aebe5a9.

## Failures and void runs

No limit was changed. A later pass does not undo a failure.

- **`trapped` collapsed at 4a1a120c, in a void run.** We had put four other trials beside it, and the cores were full. It violated `recovery` 341 times, which counts even so: about 1% never connected, and 1,144 moves were mistaken. P1 to P7 held.
  This looks like the [collapse under overload](../docs/performance.md#where-it-is-slow) that is already known, and is not fixed. It had passed at 9aebe5a9 and 538ce037. Run alone at 4a1a120c, to tell load from a new fault, it passed as before: p99 7.8 s, and no mistaken move. Whether recent fixes make the collapse come sooner was not measured.
- **`lost-carrier-small` failed at e4abb749,** with a p99 of 5.2 s against 5 s, beside five other trials. Load only tipped it over: side by side on quiet cores, 534239a7 took 2.3 s and 31666fe1 took **4.8 s**. It took 4.7 s at 22dc57e5.
  The phases point to the recorded costs of [bug 299](bugs/799-a-busy-relay-on-udp.md) and [bug 306](bugs/806-an-old-handshake.md). That was not bisected. The fixes stay, so this trial has almost no margin.
- **`overload-tight-portal` failed at 09d36eff, in its control,** `overload-wave`: those online had a p99 of 11.9 s against 10 s. One home's relay died at 5 s, its successor came at 9.4 s, the censor read that at 9.7 s, and the wave blocked it at 10 s.
  So five users recovered twice in one wait, and the rest took under 5.7 s. In four other runs of that control no such successor was blocked. It can happen again. The trial passed at 538ce037.
- **`online` was void at e4abb749,** on full cores. One person waited 31 s, and 21 s of that is unexplained. Alone, at 31666fe1, it passed.

**Not run:** `poisoned`, `rough-crowd` and `slow-council`, which need more cores; `floods` and `mute-site`, for lack of time; the other 14 random schedules; and `--council 7`.
