# 1121: The trials of overload, and of bad relays

Each had one valid run, on seven threads, or 15 for `cheap-attacks`. No valid run broke a promise.

| | the worst p99 | its term |
|---|---|---|
| `cheap-attacks` | 1.4 s | 10 s |
| `overload-wave` | 8.3 s | 10 s |
| `overload-tight-portal`; `-briefly` | 10.8 s; 19.9 s | 30 s |
| `overload-short-portal`; `-briefly` (bug 50) | 29.3 s; **40.3 s** | 30 s |
| `starved-wave`, with no mistaken move | 130 s | |

`blips`, `overload-full-portal`, `overload-late-then-stalled`, `online`, `quick-restarts`, `portals-stall`, `restore-unseats`, `frozen-default-mix`, `few-leave-many-leave`, `two-eras` and `disks-in-turn` passed too. All these ran at 8bc4d202 or just after.
`fake-relays` passed just before [1120](1120-slow-is-not-broken.md). `trapped` and the other `overload-` trials ran with its first design, and passed, but for `overload-slow-council` (bug 31, 96 s).

**Bug 50 stays open.** The four throttled runs shared one control, made while the host was busier, so their portals may have had more than their share. One run 0.7 s inside its term is no reason to remove a mark.
The tail is now people whose relay is blocked: in that run, those of dead relays were back within about 18 s.

**A full machine does not recover.** Beside other trials on the same seven threads, `overload-wave`, `starved-wave`, `cheap-attacks`, `online`, `few-leave-many-leave` and `five-seats` were void, and violated `recovery`, mostly with P1.
The two tight trials were void too, with a p99 of 86 and 69 s. Alone, `overload-wave` uses two or three threads and `starved-wave` up to six. People online now count in a trial's size. `five-seats` was not run again.
