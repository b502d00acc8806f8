# 1031: The first bursts of tls

**Problem.** Rules on sizes found 98 to 100 of 100 flows ([190](190-two-sizes-for-each-relay.md)). The target for the default carrier is under 20, with at most 5 false matches in 723.

**The test had to change.** On `tls` one byte found all 100: the length of a ServerHello with a post-quantum key, which Debian's nginx and Caddy lack. The same rule finds 100 of 100 flows of Chromium to the real Traefik and Caddy. So beside the old traffic alone **the figure is still 100**, and no padding can lower it.
`rules` now also tries a wider class, with 600 of Chromium's WebSockets to those two programs. They take 3 to 40 turns, with the old chat's sizes, some pages, and tokens of varied length. The learner is unchanged.

Each cell is the best of twenty rules: exact / within 16 bytes / any range. One run a row. A star marks a fresh capture of the other traffic.

| design | of 100, in the wider class | bytes up | what the best rule saw |
|---|---|---|---|
| two sizes, as in 190 | 84 / 84 / 95 | 7,450 | the portal's hello as the first answer |
| first bytes wait for the answer; messages are cut, and padded by a factor* | 19 / 13 / 29 | 11,170 | an answer of 198 to 232 bytes, then a large one |
| the same, with openings spread evenly | 5 / 7 / 28 | 11,700 | a large request, and the portal's hello |
| part rides in the request, and half of dialers take one more turn | 5 / 9 / 18 | 10,470 | where the closing alert falls |
| small messages are cut too* | 18 / 19 / 13 | 10,390 | a pile of pieces at the least size |
| **pieces spread evenly** | 12 / 10 / 15 | 9,840 | |
| the same* | 8 / 11 / 20 | 9,950 | a small request, and a large third answer |
| a control: more of the real WebSockets | 2 to 7 | | |

So it sits at the target, with no margin. The rule that found 20 also matched 8 of 1,016 others, and that which found 15 matched 3.

**Cost,** by `first-byte` at 150 ms, 33 runs of each, before pieces were spread evenly:

| | before | after |
|---|---|---|
| first byte at 50 Mbit/s: least, median, worst | 712, 720, 817 ms | 862, 1,015, 1,040 ms |
| at 150 kbit/s: median | 1,282 ms | 1,802 ms |
| bytes up and down until then | 4,570, 5,920 | 5,930, 7,660 |

**Not built.** Empty frames on timers would shuffle the turns for no round trip. But one that is unread at a close resets the connection, and so can lose the other side's last bytes.

**How far to believe it.** The wider class and the padding have one author, and the padding was tuned against it. Every visit follows one script. The learner sees no timing, and the relay's answer to a hello is a portal's round trip late. A real border's traffic has not been seen.
One Traefik was at first too few: its certificate has one of two lengths, and the other found 40 relays. `tcp`, a third of default relays, is unchanged.
